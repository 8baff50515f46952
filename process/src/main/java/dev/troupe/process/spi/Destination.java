package dev.troupe.process.spi;

import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.Recipient;
import dev.troupe.process.message.Opaque;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes a whole {@link Recipient} out of a way to deliver and a way to watch.
 *
 * <p>{@link #deliver}, {@link #watch} and {@link #unwatch} come from any thread and must not block,
 * since the calling process cannot be buried until they return.
 */
public abstract class Destination<M> implements Recipient<M>, Opaque {

  /** The runtime's view of a recipient. */
  public static <M> Destination<M> of(Recipient<M> recipient) {
    if (recipient instanceof Destination<M> destination) {
      return destination;
    }
    throw new IllegalArgumentException(recipient + " is not a pid or a name that Troupe made");
  }

  /** The engine of the node that this object lives on. */
  public abstract MessagingEngine engine();

  /** What timers and spans call it. There are few of these, however many processes there are. */
  public String kindName() {
    return "other";
  }

  /** Takes a message that has been checked, and whose estimated size is {@code bytes}. */
  public abstract void deliver(M message, int bytes);

  /** Like {@link #deliver}, for a sender that has older entries in its outbox. */
  public void deliverBehind(SenderOutbox outbox, M message, int bytes) {
    if (!(receiver() instanceof AnyPid<M> pid && outbox.takes(pid, message, bytes))) {
      deliver(message, bytes);
    }
  }

  /** Like {@link #deliver}, after {@link #admit}. Returns false if it would now have to wait. */
  public boolean deliverOffered(M message, int bytes) {
    deliver(message, bytes);
    return true;
  }

  /** Whether a message would now have to wait in this outbox. */
  public boolean waitsIn(SenderOutbox outbox) {
    return receiver() instanceof AnyPid<M> pid && outbox.holds(pid);
  }

  /** Arranges for {@link Watch#fire}, which may happen before this returns. */
  public abstract void watch(Watch watch);

  /** Forgets a watch. It may have fired or been forgotten already. */
  public abstract void unwatch(Watch watch);

  /** What a monitor should hold on to: for a name, its holder if that is known now. */
  public Destination<M> bind() {
    return this;
  }

  /** For what {@link #bind} has returned: the process that it stands for, if that is known. */
  public @Nullable AnyPid<?> boundPid() {
    return null;
  }

  /** Like {@link #bind}, for one watch and then one message, which must meet the same process. */
  public Destination<M> bindForCall() {
    return bind();
  }

  /** Whether this is a name of the running process, which so cannot wait for its reply. */
  public boolean isCaller() {
    return false;
  }

  /**
   * For a name, how many nanoseconds ago the search for its holder began. If there is no need for
   * one, {@link Long#MAX_VALUE}.
   */
  public long unresolvedFor() {
    return Long.MAX_VALUE;
  }

  /** For a name, begins that search unless the holder is known. */
  public void resolve() {}

  /**
   * A destination for one {@link #trySend}. For a name whose holder is not known here, it tries the
   * likely node before it searches. Order and signals are those of any other send.
   *
   * @param likely gives null if there is none
   */
  public Destination<M> byWayOf(Supplier<@Nullable NodeId> likely) {
    return this;
  }

  /** For a result of {@link #byWayOf}: the node that a message would go to, if that is known. */
  public @Nullable NodeId likelyNode() {
    return null;
  }

  /** Whether senders who care should hold back. */
  public boolean isCongested() {
    return false;
  }

  /**
   * Whether an offered message of this weight may be sent now. Unlike {@link #isCongested} this
   * takes up room, and may wait a round trip to learn how much there is.
   */
  public boolean admit(int bytes) {
    return !isCongested();
  }

  /**
   * Runs on the sender's thread before {@link #deliver}, and may block until a stream has room for
   * a message of this weight.
   */
  public void awaitRoom(int bytes) {}

  /** Runs on the sender's thread after {@link #deliver}, and may block to hold it back. */
  public void pace() {}

  /** Whether the caller has sent so much that {@link #pace} would make it wait for room. */
  public boolean holdsCallerBack() {
    return false;
  }

  /**
   * Sends without ever blocking. Where {@link #send} would wait for room, this sends nothing and
   * returns false. It may overfill the caller's outbox, so the caller must bound what it has open.
   *
   * @param bytes from {@link dev.troupe.process.message.Messages#weigh}, which has checked it
   */
  public final boolean trySend(M message, int bytes) {
    return engine().trySend(this, message, bytes);
  }

  @Override
  public final void send(M message) {
    engine().send(this, message);
  }

  @Override
  public final boolean offer(M message, Duration patience) {
    return engine().offer(this, message, patience);
  }

  @Override
  public final <R> R call(Function<Pid<R>, ? extends M> request, Duration timeout) {
    return engine().call(this, request, timeout);
  }

  @Override
  public final <R> CompletableFuture<R> ask(
      Function<Pid<R>, ? extends M> request, Duration timeout) {
    return engine().ask(this, request, timeout);
  }

  /** The process that a message would go to now, if there is one. */
  private @Nullable AnyPid<M> receiver() {
    return bind() instanceof AnyPid<M> pid && pid.number() != 0 ? pid : null;
  }
}
