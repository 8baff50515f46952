package dev.troupe.topics.runtime;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.process.Bytes;
import dev.troupe.process.Pid;
import dev.troupe.topics.EntityTopic;
import dev.troupe.topics.EntityTopics;
import dev.troupe.topics.Event;
import dev.troupe.topics.Exporter;
import dev.troupe.topics.Feed;
import dev.troupe.topics.From;
import dev.troupe.topics.History;
import dev.troupe.topics.Key;
import dev.troupe.topics.Position;
import dev.troupe.topics.Reader;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.ScanPage;
import dev.troupe.topics.Subscribers;
import dev.troupe.topics.Subscription;
import dev.troupe.topics.Summary;
import dev.troupe.topics.Topic;
import dev.troupe.topics.TopicLimits;
import dev.troupe.topics.Topics;
import dev.troupe.topics.Update;
import dev.troupe.topics.wire.Frame;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A kind of topic to which anybody may publish, made of {@linkplain PlainEntity entities} that let
 * them.
 */
record PlainTopics<E>(
    EntityTopics<PlainEntity.Publish, E> topics, Class<E> type, Codec codec, boolean isDurable)
    implements Topics<E> {
  @Override
  public Topic<E> get(String id) {
    return new Handle<>(topics.get(id), type, codec, isDurable);
  }

  @Override
  public <M> Reader<E> reader(Pid<M> process, Function<Update<E>, ? extends M> toMessage) {
    return topics.reader(process, toMessage);
  }

  @Override
  public Subscription expect(Pid<?> process) {
    return topics.expect(process);
  }

  @Override
  public void export(Exporter<E> exporter) {
    topics.export(exporter);
  }

  @Override
  public void exportAgain(List<String> ids) {
    topics.exportAgain(ids);
  }

  @Override
  public void holdForExport(boolean holds) {
    topics.holdForExport(holds);
  }

  @Override
  public CompletableFuture<Map<String, Long>> latestTimes(Collection<String> ids) {
    return topics.latestTimes(ids);
  }

  @Override
  public int shards() {
    return topics.shards();
  }

  @Override
  public CompletableFuture<List<String>> ids(int shard) {
    return topics.ids(shard);
  }

  private record Handle<E>(
      EntityTopic<PlainEntity.Publish, E> topic, Class<E> type, Codec codec, boolean isDurable)
      implements Topic<E> {
    @Override
    public String id() {
      return topic.id();
    }

    @Override
    public <M> Subscription subscribe(
        Pid<M> subscriber, From from, Function<Event<E>, ? extends M> toMessage) {
      return topic.subscribe(subscriber, from, toMessage);
    }

    @Override
    public <M> Feed feed(Pid<M> forwarder, Function<Update<E>, ? extends M> toMessage) {
      return topic.feed(forwarder, toMessage);
    }

    @Override
    public CompletableFuture<Position> head() {
      return topic.head();
    }

    @Override
    public CompletableFuture<History<E>> history(
        @Nullable Position before, int count, @Nullable Position joinedAt) {
      return topic.history(before, count, joinedAt);
    }

    @Override
    public CompletableFuture<Summary<E>> summary(
        @Nullable Position readThrough, @Nullable Position joinedAt) {
      return topic.summary(readThrough, joinedAt);
    }

    @Override
    public CompletableFuture<ScanPage<E>> scan(long after, int enoughBytes) {
      return topic.scan(after, enoughBytes);
    }

    @Override
    public CompletableFuture<TopicLimits> ownLimits() {
      return topic.ownLimits();
    }

    @Override
    public CompletableFuture<Subscribers> subscribers(int limit) {
      return topic.subscribers(limit);
    }

    @Override
    public CompletableFuture<Receipt> publish(E message) {
      return submit(null, null, message);
    }

    @Override
    public CompletableFuture<Receipt> publish(Key key, E message) {
      return submit(Objects.requireNonNull(key, "key"), null, message);
    }

    @Override
    public CompletableFuture<Receipt> publish(Key key, Position after, E message) {
      return submit(
          Objects.requireNonNull(key, "key"), Objects.requireNonNull(after, "after"), message);
    }

    @Override
    public String toString() {
      return topic.toString();
    }

    /** It is encoded here, so a bad message fails in its sender, and the owner cannot change it. */
    private CompletableFuture<Receipt> submit(
        @Nullable Key key, @Nullable Position after, E message) {
      Bytes encoded = new Frame(key, type.cast(message), codec, isDurable).encodedMessage();
      return topic.submit(key, after, ticket -> new PlainEntity.Publish(encoded, ticket));
    }
  }
}
