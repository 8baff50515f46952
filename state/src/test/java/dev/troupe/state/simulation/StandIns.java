package dev.troupe.state.simulation;

import static java.util.Objects.requireNonNull;

import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.message.Opaque;
import dev.troupe.state.author.Author;
import dev.troupe.state.crdt.PresenceOwner;
import dev.troupe.state.gateway.ProcessPort;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Stands in for one node's processes: a message is handled at once, in the sender's step. */
final class StandIns implements ProcessPort {
  private final NodeId node;
  private final Map<Long, Consumer<Object>> handlers = new HashMap<>();
  private final Map<Long, List<Consumer<Pid<?>>>> watchers = new HashMap<>();
  private long lastNumber;
  private @Nullable Author caller;

  StandIns(NodeId node) {
    this.node = node;
  }

  private final class StandIn<M> implements Pid<M>, Opaque {
    private final PresenceOwner address;

    StandIn(NodeId at, long number) {
      address = new PresenceOwner(at, number);
    }

    @Override
    public NodeId node() {
      return address.node();
    }

    @Override
    public long number() {
      return address.number();
    }

    @Override
    public void send(M message) {
      if (node().equals(node)) {
        handlers.getOrDefault(number(), _ -> {}).accept(message);
      }
    }

    @Override
    public boolean offer(M message, Duration patience) {
      send(message);
      return true;
    }

    @Override
    public <R> R call(Function<Pid<R>, ? extends M> request, Duration timeout) {
      throw new UnsupportedOperationException();
    }

    @Override
    public <R> CompletableFuture<R> ask(Function<Pid<R>, ? extends M> request, Duration timeout) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof StandIn<?> that && address.equals(that.address);
    }

    @Override
    public int hashCode() {
      return address.hashCode();
    }

    @Override
    public String toString() {
      return node() + "/" + number();
    }
  }

  @Override
  public NodeId node() {
    return node;
  }

  @Override
  public Pid<?> pid(NodeId at, long number) {
    return new StandIn<>(at, number);
  }

  @Override
  public Runnable watch(Pid<?> process, Consumer<Pid<?>> then) {
    List<Consumer<Pid<?>>> own = watchers.get(process.number());
    if (own == null) {
      then.accept(process);
      return () -> {};
    }
    own.add(then);
    return () -> own.remove(then);
  }

  @Override
  @SuppressWarnings("unchecked") // Its pid takes only M.
  public <M> Pid<M> spawn(Consumer<M> handler) {
    handlers.put(++lastNumber, (Consumer<Object>) handler);
    watchers.put(lastNumber, new ArrayList<>());
    return new StandIn<>(node, lastNumber);
  }

  @Override
  public void stop(Pid<?> process) {
    if (handlers.remove(process.number()) != null) {
      List.copyOf(requireNonNull(watchers.remove(process.number())))
          .forEach(watcher -> watcher.accept(process));
    }
  }

  @Override
  public <M> void sendAll(List<Pid<M>> receivers, M message) {
    receivers.forEach(receiver -> receiver.send(message));
  }

  @Override
  public <T> T asCaller(Function<@Nullable Author, T> write) {
    return write.apply(caller);
  }

  /** Makes a write as an entity would, or else as any other process. */
  <T> T as(@Nullable Author author, Supplier<T> write) {
    caller = author;
    T made = write.get();
    caller = null;
    return made;
  }

  @Override
  public void execute(Runnable task) {
    task.run();
  }
}
