package dev.troupe.state;

import dev.troupe.process.Pid;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * What can be read and subscribed to. A key that was never written reads as empty, zero or false.
 *
 * <p>A subscriber gets a snapshot and then changes. While no home of the key is in reach it hears
 * nothing, and afterwards it gets the difference. The value is held in this node's memory, once for
 * all its subscribers.
 *
 * @param <V> the whole value
 * @param <C> what a subscriber is told
 */
public interface Shared<V, C> {
  /** The whole value, from one replica. */
  CompletableFuture<V> read();

  /**
   * The whole value, once the key's homes agree on it. Use it where acting on a replica that is
   * behind would do harm. It costs a read of each home, and suits keys that are seldom written.
   *
   * <p>Other nodes may have taken a write in place of the homes. It asks them too, and waits until
   * the homes have what they hold of this value.
   *
   * <p>Homes that are out of reach are left out, and so is one that is slow if the other two agree.
   * But for 3 s after a heal it takes all three, and while they may be {@linkplain
   * State#isConverging converging} it takes all in reach.
   *
   * @return fails with {@link StateUnavailableException} if they have not agreed after 4 s, or at
   *     once while a loss of the key's shard is on record that no operator has accepted
   */
  CompletableFuture<Agreed<V>> readAgreed();

  /**
   * Subscribes a process of this node, until it dies or the subscription is closed.
   *
   * @param toMessage makes the process's message; it runs outside the process, for one change at a
   *     time
   */
  <M> Subscription subscribe(Pid<M> subscriber, Function<? super C, ? extends M> toMessage);

  /**
   * Subscribes plain Java. The listener is called one change at a time, and may block. If it throws
   * or falls a whole mailbox behind, the subscription ends and {@link Subscription#ended} says so.
   */
  Subscription subscribe(Consumer<? super C> listener);
}
