package dev.troupe.topics;

import dev.troupe.process.Pid;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What subscribers see of a topic. None of it starts the topic's entity. Thread-safe. */
public interface Subscribable<E> {
  /** The id that was passed to {@link TopicKind#get}. */
  String id();

  /**
   * Sends a process of this node the topic's {@linkplain Event events}, until it dies or cancels.
   * It is attached again by itself after any crash, move or cut. A subscriber that falls behind
   * does not overflow: it is served from the retained messages, at its own pace.
   *
   * @param toMessage runs in the subscriber. Where subscribers share the function object, they may
   *     share its result.
   */
  <M> Subscription subscribe(
      Pid<M> subscriber, From from, Function<Event<E>, ? extends M> toMessage);

  /**
   * Sends a process of this node the topic's unchecked {@linkplain Update updates}, for it to pass
   * on to other processes, on any node. Each of those puts them through a {@link Reader}, which
   * holds the position and fetches what is missing. So the forwarder keeps nothing, and may crash
   * or move.
   */
  <M> Feed feed(Pid<M> forwarder, Function<Update<E>, ? extends M> toMessage);

  /**
   * The position of the newest message, as the owner gives it after this call. Store it when
   * somebody is allowed in, and pass it to {@link From#notBefore}.
   *
   * @return fails with {@link TopicUnavailableException} within 5 s if the owner is out of reach
   */
  CompletableFuture<Position> head();

  /**
   * The newest of the retained messages before a position.
   *
   * @param before null for the newest of all
   * @param count the most to return, up to {@link History#MAX_MESSAGES}
   * @param joinedAt if not null, nothing is returned that was published up to it; see {@link
   *     From#notBefore}
   * @return fails with {@link TopicUnavailableException} within 10 s if the owner or the disks are
   *     out of reach or too busy, or the topic is moving, or this node cannot decode the newest of
   *     those messages. See also {@link HistoryWithheldException}
   */
  CompletableFuture<History<E>> history(
      @Nullable Position before, int count, @Nullable Position joinedAt);

  /**
   * The newest message of a durable topic, and how many follow a position. {@linkplain Revision
   * Notices} and withdrawn messages count for neither. That has every message that was accepted
   * before this call. It is read from the disks, and gives the topic an owner only if those cannot
   * tell by themselves where it ends.
   *
   * @param readThrough the last position that does not count, or null if all messages do
   * @param joinedAt as for {@link #history}
   * @return fails with {@link TopicUnavailableException} if the disks, or an owner that is needed,
   *     are out of reach, and with {@link IllegalStateException} if the kind is not durable
   */
  CompletableFuture<Summary<E>> summary(
      @Nullable Position readThrough, @Nullable Position joinedAt);

  /**
   * The next messages and notices that a durable topic keeps above an offset. It is read as a
   * {@link #summary} is, and fails as that does, or if this node cannot decode one.
   *
   * <p>It is meant for erasures, so it passes over nothing that a higher limit could show again. It
   * has expired messages until the disks have deleted them. If it passes over some that no earlier
   * scan has, it starts the topic's owner, which puts them on record as gone.
   *
   * @param enoughBytes the page ends soon after so many, and after half a MiB in any case
   */
  CompletableFuture<ScanPage<E>> scan(long after, int enoughBytes);

  /**
   * What a durable topic was {@linkplain Reviser#keep told to keep}. It is read as a {@link
   * #summary} is, and may show a request that was unconfirmed and is yet to be undone.
   */
  CompletableFuture<TopicLimits> ownLimits();

  /**
   * Asks the subscribing nodes who has a subscription or a feed just now. Nothing is stored for
   * this. Equal requests of one node share their questions, and may wait 0.25 s for that.
   *
   * @param limit the most names to list, up to 10,000
   * @return fails with {@link TopicUnavailableException} if the owner or one of those nodes is out
   *     of reach, or owes more lists than it can send. A node that the owner has lost as well is
   *     given up after 10 s.
   */
  CompletableFuture<Subscribers> subscribers(int limit);
}
