package dev.troupe.topics;

import dev.troupe.names.Names;
import dev.troupe.process.Pid;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The topics of one kind, whose messages are of type {@code E}. */
public interface TopicKind<E> {
  /**
   * The topic for an id. This starts nothing.
   *
   * @throws IllegalArgumentException if the id is empty or longer than {@link Names#MAX_LENGTH}
   */
  Subscribable<E> get(String id);

  /**
   * Makes a reader for a process of this node that is sent another's {@linkplain Subscribable#feed
   * feeds}.
   *
   * @param toMessage wraps what the reader fetches, as the feeds' function does
   */
  <M> Reader<E> reader(Pid<M> process, Function<Update<E>, ? extends M> toMessage);

  /**
   * Says that a process of this node is about to subscribe, but has yet to find out to what. From
   * about a second later no list of subscribers is called {@linkplain Subscribers#complete
   * complete}, until the result is cancelled or the process ends.
   */
  Subscription expect(Pid<?> process);

  /**
   * When each of these durable topics last published, as the {@linkplain Event.Published#timeMillis
   * time} of that message, even if it has expired. It is read from the disks in a few large
   * questions, and gives no topic an owner. It has every message that was accepted before this
   * call, and maybe one that is not accepted yet.
   *
   * @return has no entry for a topic without messages. It fails with {@link
   *     TopicUnavailableException} within 5 s if the disks of any are out of reach, and with {@link
   *     IllegalStateException} if the kind is not durable
   */
  CompletableFuture<Map<String, Long>> latestTimes(Collection<String> ids);

  /** How many shards a durable kind's ids are dealt out to. It is 0 until the cluster has logs. */
  int shards();

  /**
   * The ids of a shard's durable topics, in the order of their UTF-8. It has each that had accepted
   * a message before this call and still keeps it. It fails as {@link #latestTimes} does.
   */
  CompletableFuture<List<String>> ids(int shard);

  /**
   * Passes every message of this kind's topics to an exporter, at least once. Call it on every node
   * that declares the kind: each exports the topics that it owns. How far a topic has been exported
   * is stored with it, so an exporter that is added later begins with all that is retained. While
   * any node has one, a message is kept until it is exported, whatever the limits say.
   *
   * @throws IllegalStateException if the kind is not {@linkplain PubSub#durableTopics durable}, or
   *     has an exporter on this node
   */
  void export(Exporter<E> exporter);

  /**
   * Passes all that these topics keep to {@link Exporter#exportAgain} on this node, as {@code
   * bin/troupe export} does. It blocks until that is done.
   *
   * @throws TopicUnavailableException if the disks or the exporter have failed for any of them
   * @throws IllegalStateException if the kind has no exporter on this node
   */
  default void exportAgain(List<String> ids) {
    throw new UnsupportedOperationException(getClass() + " does not implement exportAgain");
  }

  /**
   * While any node {@code holds}, the disks keep this kind's expired messages for {@link
   * #exportAgain}, and {@code bin/troupe status} names the topics for which that fails.
   *
   * @throws IllegalStateException if the kind has no exporter on this node
   */
  default void holdForExport(boolean holds) {
    throw new UnsupportedOperationException(getClass() + " does not implement holdForExport");
  }
}
