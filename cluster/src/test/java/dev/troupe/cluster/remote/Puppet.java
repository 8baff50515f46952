package dev.troupe.cluster.remote;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Exit;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.message.Opaque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/** A process that does as the test says, traps exits, and notes all that reaches it. */
final class Puppet implements Behavior<Object> {
  record SawDown(long number, Reason reason) {}

  record SawExit(long number, Reason reason) {}

  private record Order(Consumer<Context<Object>> action) implements Opaque {}

  final TestNode node;
  final Pid<Object> pid;

  private final List<Object> seen = new ArrayList<>();

  Puppet(TestNode node) {
    this.node = node;
    this.pid = node.engine.spawn(this);
    run(self -> self.trapExits(true));
  }

  /** Another puppet's pid, as this one would get it in a message. */
  Pid<Object> see(Puppet other) {
    return node.see(other.pid);
  }

  SawDown down(Reason reason) {
    return new SawDown(pid.number(), reason);
  }

  SawExit exit(Reason reason) {
    return new SawExit(pid.number(), reason);
  }

  <T> CompletableFuture<T> submit(Function<Context<Object>, T> action) {
    var result = new CompletableFuture<T>();
    pid.send(
        new Order(
            self -> {
              try {
                result.complete(action.apply(self));
              } catch (RuntimeException thrown) {
                result.completeExceptionally(thrown);
              }
            }));
    return result.orTimeout(FakeNetwork.PATIENCE.toSeconds(), TimeUnit.SECONDS);
  }

  CompletableFuture<?> begin(Consumer<Context<Object>> action) {
    return submit(
        self -> {
          action.accept(self);
          return true;
        });
  }

  void run(Consumer<Context<Object>> action) {
    begin(action).join();
  }

  /** What has arrived since the last time. */
  synchronized List<Object> take() {
    List<Object> taken = List.copyOf(seen);
    seen.clear();
    return taken;
  }

  @Override
  public void onMessage(Context<Object> self, Object message) {
    if (message instanceof Order order) {
      order.action.accept(self);
    } else {
      note(message);
    }
  }

  @Override
  public void onDown(Context<Object> self, Down down) {
    note(new SawDown(down.pid().number(), down.reason()));
  }

  @Override
  public void onExit(Context<Object> self, Exit exit) {
    note(new SawExit(exit.pid().number(), exit.reason()));
  }

  private synchronized void note(Object arrival) {
    seen.add(arrival);
  }
}
