package dev.troupe.names.simulation.node;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.processes.Correspondent;
import dev.troupe.cluster.simulation.processes.History;
import dev.troupe.cluster.simulation.processes.Message;
import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A kept process. Now and then it waits for a future, as it would for a database, and postpones its
 * messages meanwhile. When it stops in an orderly way, none of that work may be left.
 */
final class Entity extends Correspondent {
  private final String name;
  private final @Nullable Duration idleTimeout;
  private boolean waiting;

  /** With an {@code idleTimeout}, it passivates itself. */
  Entity(
      History history,
      SimulatedNode node,
      String name,
      @Nullable Duration pace,
      @Nullable Duration idleTimeout) {
    super(history, node, pace);
    this.name = name;
    this.idleTimeout = idleTimeout;
  }

  @Override
  protected void onStarted(Context<Message> self) {
    holdsKept(name);
    simulation.count("kept processes started");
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
    if (simulation.random().nextInt(10) == 0) {
      waiting = true;
      save(self, () -> resume(self));
    }
  }

  @Override
  public void onIdle(Context<Message> self) {
    handle(simulation.random().nextBoolean() ? self::stop : () -> save(self, self::stop));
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
    } else if (choice < 25) {
      self.processes().sleep(upTo(Duration.ofMillis(20)));
    }
  }

  private void save(Context<Message> self, Runnable then) {
    var saved = new CompletableFuture<Boolean>();
    simulation.after(upTo(Duration.ofMillis(50)), () -> node.execute(() -> saved.complete(true)));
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
