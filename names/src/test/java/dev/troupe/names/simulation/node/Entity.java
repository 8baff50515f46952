package dev.troupe.names.simulation.node;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.processes.Correspondent;
import dev.troupe.cluster.simulation.processes.History;
import dev.troupe.cluster.simulation.processes.Message;
import dev.troupe.names.simulation.node.SlowCode.Part;
import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A kept process. Now and then it waits for a future, as it would for a database, and postpones its
 * messages meanwhile. When it stops in an orderly way, none of that work may be left. It greets a
 * friend as it starts and as it stops, and any of its code may be {@linkplain SlowCode slow}.
 */
final class Entity extends Correspondent {
  private final String name;
  private final @Nullable Duration idleTimeout;
  private final String friend;
  private final SlowCode slowCode;
  private boolean waiting;

  /** With an {@code idleTimeout}, it passivates itself. */
  Entity(
      History history,
      SimulatedNode node,
      String name,
      String friend,
      SlowCode slowCode,
      @Nullable Duration pace,
      @Nullable Duration idleTimeout) {
    super(history, node, pace);
    this.name = name;
    this.friend = friend;
    this.slowCode = slowCode;
    this.idleTimeout = idleTimeout;
  }

  @Override
  protected void onStarted(Context<Message> self) {
    holdsKept(name);
    simulation.count("kept processes started");
    sendTo(friend);
    awaitIdleness(self);
  }

  @Override
  protected boolean postpones(Context<Message> self) {
    if (waiting) {
      simulation.count("messages postponed");
      self.postpone();
    }
    return waiting;
  }

  @Override
  protected void afterNote(Context<Message> self) {
    awaitIdleness(self);
    block(self, Part.HANDLER);
    if (simulation.random().nextInt(10) == 0) {
      waiting = true;
      save(self, Part.SAVE, () -> resume(self));
    }
  }

  @Override
  public void onIdle(Context<Message> self) {
    handle(
        () -> {
          if (simulation.random().nextBoolean()) {
            block(self, Part.IDLE);
            self.stop();
          } else {
            save(self, Part.IDLE, self::stop);
          }
        });
  }

  @Override
  protected void onStopping(Context<Message> self, Reason reason) {
    simulation.count("kept processes stopped: " + reason);
    check(
        !reason.isOrderly() || (!waiting && unfinishedWork() == 0),
        "P1: %s stops with %s, and drops postponed messages or callbacks",
        participant(),
        reason);
    int choice = simulation.random().nextInt(100);
    if (choice == 0) {
      simulation.count("slow stop hooks");
      self.processes().sleep(Duration.ofMillis(simulation.random().nextInt(1_000, 2_000)));
    } else if (choice < 3) {
      self.processes().sleep(upTo(Duration.ofMillis(600)));
    } else if (choice < 25) {
      self.processes().sleep(upTo(Duration.ofMillis(20)));
    } else {
      block(self, Part.STOP_HOOK);
    }
    sendTo(friend);
  }

  private void block(Context<Message> self, Part part) {
    Duration time = slowness(part);
    if (time.isPositive()) {
      self.processes().sleep(time);
    }
  }

  private Duration slowness(Part part) {
    Duration time = slowCode.draw(name, part);
    if (time.isPositive()) {
      holdsUpMail(time);
    }
    return time;
  }

  private void save(Context<Message> self, Part part, Runnable then) {
    var saved = new CompletableFuture<Boolean>();
    Duration time = upTo(Duration.ofMillis(50)).plus(slowness(part));
    simulation.after(time, () -> node.execute(() -> saved.complete(true)));
    self.onComplete(saved, _ -> handle(then));
  }

  private void resume(Context<Message> self) {
    waiting = false;
    self.become(this);
    awaitIdleness(self);
  }

  private void awaitIdleness(Context<Message> self) {
    if (idleTimeout != null) {
      self.idleTimeout(idleTimeout);
    }
  }

  private Duration upTo(Duration most) {
    return Duration.ofNanos(simulation.between(Duration.ofNanos(100_000), most));
  }
}
