package dev.troupe.verify.faults.check;

import dev.troupe.topics.Position;
import dev.troupe.verify.faults.history.Entry;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.History;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the topics of a run have published, by the word of entities, receipts and subscribers. */
final class Publications {
  /**
   * One published post.
   *
   * @param evidence the first entry that shows it
   */
  record Publication(Entry<Fact.Submitting> request, Position position, Entry<?> evidence) {
    String topic() {
      return request.fact().topic();
    }
  }

  private final Verdict verdict;
  private final Map<Long, Entry<Fact.Submitting>> requests = new HashMap<>();
  private final Map<Long, Publication> byPost = new HashMap<>();
  private final Map<Long, TreeMap<Long, Publication>> byEpoch = new HashMap<>();
  private final Map<Long, Long> epochFirstSeenAt = new HashMap<>();
  private final Map<String, TreeMap<Long, Publication>> newestByTime = new HashMap<>();
  private final Map<Long, Entry<Fact.Publishing>> byEntities = new HashMap<>();

  /** Notes in the verdict if a position has two posts, or a post two positions. */
  Publications(History history, Verdict verdict) {
    this.verdict = verdict;
    history.all(Fact.Submitting.class).forEach(entry -> requests.put(entry.fact().post(), entry));
    history.all(Fact.Publishing.class).forEach(entry -> byEntities.put(entry.fact().post(), entry));
    for (Entry<Fact> entry : history.all(Fact.class)) {
      switch (entry.fact()) {
        case Fact.Publishing(long post, String position) -> learn(post, position, entry);
        case Fact.Receipted(long post, String receipt, String position)
            when receipt.equals("Accepted") ->
            learn(post, position, entry);
        case Fact.Told(_, _, String position, long post) when post != 0 ->
            learn(post, position, entry);
        case Fact.Told(_, _, String position, _) when !position.isEmpty() ->
            epochFirstSeenAt.putIfAbsent(Position.parse(position).epoch(), entry.time());
        default -> {}
      }
    }
    verdict.count("posts published", byPost.size());
    verdict.count("epochs", epochFirstSeenAt.size());
  }

  Iterable<Publication> all() {
    return byPost.values();
  }

  @Nullable Publication of(long post) {
    return byPost.get(post);
  }

  @Nullable Publication at(Position position) {
    return byEpoch.getOrDefault(position.epoch(), new TreeMap<>()).get(position.offset());
  }

  /** Where and when an entity published the post, if one recorded that. */
  @Nullable Entry<Fact.Publishing> byEntity(long post) {
    return byEntities.get(post);
  }

  /** The newest post of a topic that was known to be published by then. */
  @Nullable Publication newestAt(String topic, long time) {
    var newest = newestByTime.getOrDefault(topic, new TreeMap<>()).floorEntry(time);
    return newest == null ? null : newest.getValue();
  }

  /** A time at which the epoch was still in use, or at which it was first heard of. */
  long lastKnownAliveAt(long epoch) {
    var posts = byEpoch.get(epoch);
    return posts == null ? firstSeenAt(epoch) : posts.lastEntry().getValue().request.time();
  }

  /** Epochs come in the order in which they were first heard of. */
  Comparator<Position> order() {
    return Comparator.<Position>comparingLong(position -> firstSeenAt(position.epoch()))
        .thenComparingLong(Position::offset);
  }

  private long firstSeenAt(long epoch) {
    return epochFirstSeenAt.getOrDefault(epoch, 0L);
  }

  private void learn(long post, String text, Entry<?> evidence) {
    Position position = Position.parse(text);
    Publication known = byPost.get(post);
    if (known != null) {
      verdict.demand(
          known.position.equals(position), "a post has two positions", known.evidence, evidence);
      return;
    }
    var request = requests.get(post);
    if (request == null) {
      verdict.demand(false, "a post was published that nobody had sent", evidence);
      return;
    }
    var publication = new Publication(request, position, evidence);
    byPost.put(post, publication);
    epochFirstSeenAt.putIfAbsent(position.epoch(), evidence.time());
    Publication other =
        byEpoch
            .computeIfAbsent(position.epoch(), _ -> new TreeMap<>())
            .put(position.offset(), publication);
    verdict.demand(other == null, "a position has two posts", Objects.toString(other), evidence);
    Publication newest = newestAt(publication.topic(), evidence.time());
    if (newest == null || order().compare(newest.position, position) < 0) {
      newestByTime
          .computeIfAbsent(publication.topic(), _ -> new TreeMap<>())
          .put(evidence.time(), publication);
    }
  }
}
