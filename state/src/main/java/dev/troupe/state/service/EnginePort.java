package dev.troupe.state.service;

import dev.troupe.cluster.codec.PidMapping;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.Caller;
import dev.troupe.process.spi.DeliveryEngine;
import dev.troupe.process.spi.Watch;
import dev.troupe.state.author.Author;
import dev.troupe.state.gateway.ProcessPort;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The processes of a real node.
 *
 * @param afterClose runs the application's code once the engine has closed. A node that was removed
 *     hands over after that, so this code must still keep off the protocol's thread
 */
record EnginePort(DeliveryEngine engine, PidMapping pids, Executor afterClose)
    implements ProcessPort {

  /** One of these is kept for every process that is present, so it is as small as can be. */
  private static final class Death extends Watch implements Runnable {
    private final AnyPid<?> target;
    private final Consumer<Pid<?>> then;

    Death(AnyPid<?> target, Consumer<Pid<?>> then) {
      this.target = target;
      this.then = then;
    }

    @Override
    public void fire(Pid<?> pid, Reason reason) {
      then.accept(pid);
    }

    /** Takes the watch back. */
    @Override
    public void run() {
      target.unwatch(this);
    }
  }

  @Override
  public NodeId node() {
    return engine.id();
  }

  @Override
  public Pid<?> pid(NodeId node, long number) {
    return pids.resolve(node, number);
  }

  @Override
  public Runnable watch(Pid<?> process, Consumer<Pid<?>> then) {
    AnyPid<?> target = AnyPid.of(process);
    var death = new Death(target, then);
    target.watch(death);
    return death;
  }

  @Override
  public <M> Pid<M> spawn(Consumer<M> handler) {
    return engine.spawn((_, message) -> handler.accept(message));
  }

  @Override
  public void stop(Pid<?> process) {
    engine.stopAfterBacklog(process, Reason.NORMAL);
  }

  @Override
  public <M> void sendAll(List<Pid<M>> receivers, M message) {
    engine.sendAll(receivers, message);
  }

  @Override
  public <M> CompletableFuture<Integer> sendAllLater(
      CompletableFuture<List<Pid<M>>> receivers,
      M message,
      boolean isOutOfReach,
      Supplier<? extends RuntimeException> unsent) {
    return engine.sendLater(receivers, message, isOutOfReach, unsent);
  }

  @Override
  public <T> T asCaller(Function<@Nullable Author, T> write) {
    return Caller.actWith(Author.class, write);
  }

  @Override
  public void execute(Runnable task) {
    // A closed engine runs a task in the caller, and it may close at any moment.
    engine.execute(
        () -> {
          if (engine.isClosed()) {
            afterClose.execute(task);
          } else {
            task.run();
          }
        });
  }
}
