package dev.troupe.names;

import dev.troupe.process.Pid;
import dev.troupe.process.Recipient;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Whichever process holds a cluster-wide name.
 *
 * <p>The holder is looked up once and cached until it lets go. Meanwhile messages wait with their
 * sender, in order, for up to 10 s, or 3.5 s after the last handler of a process that is watched,
 * linked or named. If too many wait, {@link #send} holds its caller back, and at last throws {@link
 * NameUnavailableException}. An {@link #offer} waits for the look-up, or is refused. If a plain
 * send is dropped, a process hears of it in {@link dev.troupe.process.Behavior#onUndelivered}; a
 * thread or a script, which has no callbacks, monitors the name or uses {@link #sendTracked}. The
 * messages of one process or thread keep their order whether it sends them by name or to the
 * holder's pid.
 *
 * <p>A monitor binds to the holder of the moment, and fires if none is found within 4 s. It also
 * fires when a later send by this name is dropped, if that came from the monitoring process or from
 * a plain thread of its node. So whoever monitors a name hears of every loss of what it sends
 * there, until the holder {@linkplain Name#unregister unregisters} and another takes the name.
 *
 * <p>A monitor covers only what its own node sends afterwards. A message that is itself a
 * collection, an {@code Optional} or a generic record is refused, since its type arguments could
 * not be checked. A call whose request is nothing but its pid fails at such a reply.
 */
public interface Named<M> extends Recipient<M> {
  /**
   * Sends, and tells to whom. Like any send, it does not prove that the message was handled.
   *
   * @return fails with {@link NameUnavailableException} if the message never left this node
   */
  CompletableFuture<Pid<M>> sendTracked(M message);

  /**
   * Asks who holds the name now, bypassing the cache. It starts nothing, but waits for an entity's
   * next run if that has a pid already.
   *
   * @return fails with {@link NameUnavailableException} if that takes 5 s, or if neither a majority
   *     of the replica group nor the holder's node answers
   */
  CompletableFuture<Optional<Pid<M>>> whereIs();

  /**
   * A number greater than any that an earlier holder of the name was given. A holder can be paused
   * right after its last check, so it passes this to outside systems, which refuse lower numbers.
   *
   * @return fails with {@link NameUnavailableException} unless {@code holder} is on this node and
   *     holds the name
   */
  CompletableFuture<Long> fencingToken(Pid<?> holder);

  /** The names of the nodes of which a majority must grant this name. */
  List<String> replicaGroup();
}
