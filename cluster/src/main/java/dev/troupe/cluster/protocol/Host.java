package dev.troupe.cluster.protocol;

import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Member;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * The world, as one protocol sees it. Only {@link #execute}, {@link #nanoTime}, {@link #replier}
 * and {@link #wakeRounds} are thread-safe.
 */
public interface Host<M> {
  /** A task that has not run yet. */
  interface Scheduled {
    /** The task will not run. */
    void cancel();
  }

  /** The way to one node, for a step or for {@link Rounds#onUrgent}. */
  interface Replier<M> {
    /** As {@link Host#send}. It may be refused once the stream that it was made for has ended. */
    void send(M message);

    /** As {@link Host#backlog}. */
    long backlog();
  }

  /** This node. */
  Member self();

  /** A monotonic clock, which goes on during a pause. Nodes' clocks differ in rate by up to 1%. */
  long nanoTime();

  /** The only source of chance. */
  RandomGenerator random();

  /**
   * Sends on the stream to {@code to}: once and in order, or else the stream ends. A message to
   * this node itself arrives as a later step.
   *
   * @return false if there is no stream, in which case nothing left this node
   */
  boolean send(NodeId to, Lane lane, M message);

  /**
   * As {@link #send}, for what goes to every peer again and again: it may wait up to 100 ms to
   * share a packet.
   */
  default boolean sendUnhurried(NodeId to, Lane lane, M message) {
    return send(to, lane, message);
  }

  /**
   * Busy streams flush whenever {@link #nanoTime} is a multiple of this. So whoever gathers
   * messages anyway should begin its batch then, and {@link #holdBeat}. It is 0 while most streams
   * flush at once. Thread-safe.
   */
  default long beatNanos() {
    return 0;
  }

  /**
   * Has the flushes that fall due from {@code beatAt} on wait until the result is run, or else
   * {@code until} then. Both calls are thread-safe.
   */
  default Runnable holdBeat(long beatAt, long until) {
    return () -> {};
  }

  /** For the answers to a message that has just come. */
  default Replier<M> replier(NodeId to, Lane lane) {
    return new Replier<>() {
      @Override
      public void send(M message) {
        Host.this.send(to, lane, message);
      }

      @Override
      public long backlog() {
        return Host.this.backlog(to, lane);
      }
    };
  }

  /** The bytes sent on a lane that the peer has not acknowledged, for pacing. */
  long backlog(NodeId to, Lane lane);

  /** Whether nothing at all has come on the peer's stream for two pings' time, as in a cut. */
  default boolean isSilent(NodeId peer) {
    return false;
  }

  /**
   * Tries once to open a stream to whoever listens there. Streams to the members of the view are
   * kept open without asking.
   */
  void dial(Address address);

  /** For membership: this node belongs, for good, to the cluster that was founded with this id. */
  default void bindTo(long founding) {}

  /** The cluster speaks this wire version, so a node that cannot is turned away. */
  default void speak(int version) {}

  /**
   * Those of that name, which all protocols of this node share, as its last start on this machine
   * has left them. It may block, so ask while the protocol is made.
   */
  default Marks marks(String name) {
    return Marks.inHeap();
  }

  /** Runs a task as a step of the protocol, after a delay. */
  Scheduled schedule(Duration delay, Runnable task);

  /**
   * Runs a task as a step of the protocol, after those already waiting. Callers bound their use.
   */
  void execute(Runnable task);

  /**
   * Does blocking work, such as a write to disk, on another thread; then runs one of the two
   * callbacks as a step. Pieces of work may overlap and finish in any order.
   */
  <T> void offload(Callable<T> work, Consumer<T> done, Consumer<Exception> failed);

  /** The {@link Rounds} that are running have more to do. */
  default void wakeRounds() {}

  /** Runs one round, and maybe more, until one finds nothing to do. */
  default <T> void offloadRounds(Rounds<T> rounds) {
    Consumer<Optional<T>> done =
        result -> {
          result.ifPresent(rounds::onUrgent);
          result.ifPresent(rounds::onDone);
          rounds.onEnded();
        };
    Duration pause = rounds.pause();
    if (pause.isPositive()) {
      schedule(pause, () -> offload(rounds::run, done, rounds::onFailed));
    } else {
      offload(rounds::run, done, rounds::onFailed);
    }
  }
}
