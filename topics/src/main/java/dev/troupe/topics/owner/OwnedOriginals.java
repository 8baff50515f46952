package dev.troupe.topics.owner;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.troupe.process.Bytes;
import dev.troupe.topics.Event.Published;
import dev.troupe.topics.Originals;
import dev.troupe.topics.TopicUnavailableException;
import dev.troupe.topics.log.TopicLog;
import dev.troupe.topics.wire.TopicEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The originals of what this node exports as their owner. Only a valid lease vouches for them. */
final class OwnedOriginals extends Rereading {
  private static final int BYTES_A_READ = 256 << 10;

  private final OwnedKind.Parts parts;
  private final Class<?> type;
  private final Function<String, @Nullable OwnedTopic> owned;

  /** The batch's topics, less those that have been left out. Null for earlier batches. */
  private final @Nullable Map<String, OwnedTopic> batch;

  private OwnedOriginals(
      OwnedKind.Parts parts,
      Class<?> type,
      Function<String, @Nullable OwnedTopic> owned,
      Map<String, Long> readAt,
      @Nullable Map<String, OwnedTopic> batch) {
    super(parts.engine(), readAt);
    this.parts = parts;
    this.type = type;
    this.owned = owned;
    this.batch = batch;
  }

  /** {@code heads} has the offsets that the batch's topics had reached when they were read. */
  static OwnedOriginals of(
      OwnedKind.Parts parts,
      Class<?> type,
      Function<String, @Nullable OwnedTopic> owned,
      Map<OwnedTopic, Long> heads) {
    var readAt = new HashMap<String, Long>();
    var batch = new ConcurrentHashMap<String, OwnedTopic>();
    heads.forEach(
        (topic, head) -> {
          readAt.put(topic.id(), head);
          batch.put(topic.id(), topic);
        });
    return new OwnedOriginals(parts, type, owned, readAt, batch);
  }

  /** If so, the exporter may not have had all that the batch had of it. */
  boolean hasLeftOut(OwnedTopic topic) {
    return batch != null && !batch.containsKey(topic.id());
  }

  @Override
  public Originals<Object> ofEarlierBatches() {
    return new OwnedOriginals(parts, type, owned, Map.of(), null);
  }

  @Override
  protected CompletableFuture<Map<String, Look>> lookAt(Set<String> ids) {
    var looks = new HashMap<String, Look>();
    for (String id : ids) {
      if (!((batch != null ? batch.get(id) : owned.apply(id)) instanceof OwnedTopic topic)) {
        continue;
      }
      if (topic.span() instanceof OwnedTopic.Span span) {
        Pages pages =
            (after, through) ->
                topic
                    .readRevealing(after, through, BYTES_A_READ)
                    .thenApply(it -> open(id, span, it));
        looks.put(id, new Look(topic.lastNotice(), span.head().offset(), pages));
      } else if (batch != null) {
        batch.remove(id);
      } else { // Its lease may come back, and those messages would then be called safe.
        throw new TopicUnavailableException("This node may have lost " + topic.name());
      }
    }
    return completedFuture(looks);
  }

  private Page open(String id, OwnedTopic.Span span, TopicLog.Slice slice) {
    var page = new ArrayList<Published<Object>>();
    for (Bytes message : slice.messages()) {
      var entry = new TopicEntry(span.at(slice.after() + page.size() + 1), message.toArray());
      if (!(entry.open(id, type, parts.codec()) instanceof Published<Object> published)) {
        throw new TopicUnavailableException("This node cannot decode a new form in " + id);
      }
      page.add(published);
    }
    return new Page(page, slice.after() + page.size());
  }
}
