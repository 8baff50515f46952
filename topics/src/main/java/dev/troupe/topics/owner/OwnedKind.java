package dev.troupe.topics.owner;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.names.resource.Ownership;
import dev.troupe.names.resource.Release;
import dev.troupe.names.resource.Resource;
import dev.troupe.process.NodeId;
import dev.troupe.process.runtime.Engine;
import dev.troupe.process.time.Clock;
import dev.troupe.topics.Numbering;
import dev.troupe.topics.Position;
import dev.troupe.topics.Publisher;
import dev.troupe.topics.log.LogStore;
import dev.troupe.topics.log.TopicLog;
import dev.troupe.topics.submit.Submissions;
import dev.troupe.topics.wire.Answer;
import dev.troupe.topics.wire.Link;
import dev.troupe.topics.wire.Links;
import dev.troupe.topics.wire.TopicMessage;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The topics of one kind that this node owns, or has owned a moment ago. Thread-safe. */
public final class OwnedKind implements Resource.Factory<OwnedTopic>, OwnedTopic.Surroundings {
  /**
   * What all kinds of a node share.
   *
   * @param random makes epochs and seeds
   */
  public record Parts(
      Engine engine,
      Codec codec,
      Links links,
      LogStore store,
      Submissions submissions,
      LongSupplier random) {}

  private static final int TOPICS_A_STEP = 256;

  private final String kind;
  private final Numbering numbering;
  private final Parts parts;
  private final Map<String, OwnedTopic> byId = new ConcurrentHashMap<>();
  private final SealedLogs sealedLogs;
  private final Heirs heirs;

  public OwnedKind(String kind, Numbering numbering, Parts parts) {
    this.kind = kind;
    this.numbering = numbering;
    this.parts = parts;
    sealedLogs = new SealedLogs(clock());
    heirs = new Heirs(clock());
    if (numbering == Numbering.FROM_TIME_OF_DAY) {
      parts.links().time().share();
    }
  }

  /** For a new run of a topic's entity. */
  public <E> Publisher<E> publisher(OwnedTopic topic) {
    return new EntityPublisher<>(topic, parts.codec(), parts.submissions(), clock());
  }

  @Override
  public OwnedTopic onHeld(Ownership ownership, @Nullable NodeId previous) {
    var topic = new OwnedTopic(this, ownership);
    byId.put(ownership.id(), topic);
    heirs.forget(ownership.id());
    TopicLog own = sealedLogs.takeBack(ownership.id());
    if (parts.engine().id().equals(previous)) {
      topic.open(own != null ? own : newEpoch());
    } else if (previous != null && parts.links().to(previous) instanceof Link predecessor) {
      new Adoption(topic, predecessor, parts, this::newEpoch).start();
    } else {
      topic.open(newEpoch());
    }
    return topic;
  }

  @Override
  public void onReleased(OwnedTopic topic, @Nullable TopicLog log, Release release) {
    if (release instanceof Release.Moved(NodeId heir)) {
      heirs.put(topic.id(), heir);
    }
    byId.remove(topic.id(), topic);
    if (log != null && !(release instanceof Release.Unused)) {
      sealedLogs.add(topic.id(), log, topic.subscribingNodes(), release instanceof Release.Moved);
    }
  }

  @Override
  public boolean isDrained() {
    return !sealedLogs.isAwaited() && parts.links().isDrainKnown();
  }

  public void onMessage(Link from, TopicMessage.ToOwner message) {
    String id = message.topic().id();
    if (byId.get(id) instanceof OwnedTopic topic) {
      topic.onMessage(from, message);
    } else {
      from.send(new TopicMessage.Ended(message.attachment(), heirs.of(id), false));
    }
  }

  public void handOver(String id, Link.Reply reply) {
    sealedLogs.handOver(id, reply);
  }

  public void readBackFrom(String id, Position newest, Link.Reply reply) {
    sealedLogs.readBackFrom(id, newest, reply);
  }

  public void onCopied(String id, long epoch) {
    sealedLogs.onCopied(id, epoch);
  }

  public Answer attachedNodes(String id) {
    return byId.get(id) instanceof OwnedTopic topic ? topic.attachedNodes() : new Answer.Unknown();
  }

  /** Frees what is needed no longer, a few topics at a time. */
  public void sweep() {
    sealedLogs.dropExpired();
    heirs.dropExpired();
    sweep(byId.values().iterator());
  }

  public int ownedCount() {
    return byId.size();
  }

  public int sealedCount() {
    return sealedLogs.size();
  }

  @Override
  public String kind() {
    return kind;
  }

  @Override
  public Clock clock() {
    return parts.engine().clock();
  }

  @Override
  public Links links() {
    return parts.links();
  }

  @Override
  public long retention() {
    return parts.store().age();
  }

  private void sweep(Iterator<OwnedTopic> rest) {
    for (int count = 0; count < TOPICS_A_STEP && rest.hasNext(); count++) {
      rest.next().sweep();
    }
    if (rest.hasNext() && !parts.engine().isClosed()) {
      parts.engine().execute(() -> sweep(rest));
    }
  }

  private TopicLog newEpoch() {
    long start =
        switch (numbering) {
          case FROM_ONE -> 0;
          case FROM_TIME_OF_DAY -> parts.links().time().micros();
        };
    return new TopicLog(
        parts.store(), new Position(parts.random().getAsLong(), start), parts.random().getAsLong());
  }
}
