package dev.troupe.topics.simulation;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.topics.Event;
import dev.troupe.topics.Event.Cause;
import dev.troupe.topics.From;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One subscriber's events from one topic, held to the invariant: messages come once and in order,
 * with a gap before every hole; a gap has a cause, and skips nothing that is retained; and in time
 * the subscriber is live at the topic's head, or knows that it is suspended.
 */
final class Reading {
  private static final long FIVE_SECONDS = Duration.ofSeconds(5).toNanos();

  private enum State {
    CATCHING_UP,
    LIVE,
    SUSPENDED
  }

  final Publications topic;
  final SimulatedNode node;
  final From from;
  private final Simulation simulation;
  private final Excuses excuses;
  private final boolean forwarded;

  /** What had reached its node before it subscribed, and so cannot be new. */
  private final @Nullable Position reachedItsNode;

  private final Map<Long, Long> highestOffsetHad = new HashMap<>();
  private @Nullable Position position;
  private boolean positionIsForged;
  private State state = State.CATCHING_UP;
  private long notLiveSince;
  private boolean hasBeenAttachedThroughout;

  /** The node whose subscription or feed brings its messages. */
  private @Nullable SimulatedNode fedBy;

  /** The entity from which the last message came, if that came while it was live. */
  private @Nullable Room lastHeardFrom;

  private long ownerInReachAt;
  private long forwarderHeardAt;

  Reading(TopicCluster cluster, TopicName name, SimulatedNode node, From from, boolean forwarded) {
    simulation = cluster.simulation();
    excuses = cluster.excuses;
    topic = cluster.publications(name);
    this.node = node;
    this.from = from;
    this.forwarded = forwarded;
    position = from.position();
    positionIsForged = position != null && !topic.isGenuine(position);
    reachedItsNode = forwarded ? null : topic.newestHandledOn(node);
    fedBy = forwarded ? null : node;
    notLiveSince = simulation.now();
    ownerInReachAt = simulation.now();
  }

  /** What a subscriber that returns would ask for. */
  From resumption() {
    return new From(position, from.limit());
  }

  @Nullable Position position() {
    return position;
  }

  boolean isLive() {
    return state == State.LIVE;
  }

  void onNewForwarder(@Nullable SimulatedNode forwardersNode) {
    fedBy = forwardersNode;
    forwarderHeardAt = simulation.now();
    hasBeenAttachedThroughout = false;
    lastHeardFrom = null;
    notLiveSince = simulation.now();
    ownerInReachAt = simulation.now();
  }

  /** Whichever forwarder has spoken last owes it the news of a suspension. */
  void onHeardFromForwarderOn(SimulatedNode forwardersNode) {
    fedBy = forwardersNode;
    forwarderHeardAt = simulation.now();
  }

  void onEvent(Event<Post> event) {
    simulation.note("event", List.of(this, event));
    check(event.topic().equals(topic.name.id()), "%s has got %s", this, event);
    switch (event) {
      case Event.Published<Post> published -> onPublished(published);
      case Event.Live<Post> live -> onLive(live.position());
      case Event.Gap<Post> gap -> onGap(gap);
      case Event.Suspended<Post> _ -> {
        simulation.count("suspensions");
        check(forwarded || !excuses.isFaultless(), "%s is suspended without a fault", this);
        leaveLive(State.SUSPENDED);
      }
    }
  }

  /** The checks of time, for a subscriber that handles its messages at once. */
  void look() {
    checkItKeepsUp();
    checkItsForwarderIsInReach();
    if (state != State.LIVE || !isOwnerOutOfReach()) {
      ownerInReachAt = simulation.now();
    }
    ownerInReachAt = Math.max(ownerInReachAt, node.awakeSince());
    if (fedBy != null) {
      ownerInReachAt = Math.max(ownerInReachAt, fedBy.awakeSince());
    }
    check(
        simulation.now() - ownerInReachAt <= FIVE_SECONDS,
        "%s is not suspended, though the owner has been out of its reach since %d ms",
        this,
        ownerInReachAt / 1_000_000);
  }

  /** Throws unless it is live, and has had all that is known to be published. */
  void checkAtRest() {
    check(isLive() && position != null, "%s is %s", this, state);
    if (position != null) {
      check(
          topic.firstAfter(position) == null,
          "%s at %s lacks %s",
          this,
          position,
          topic.firstAfter(position));
    }
  }

  private void onPublished(Event.Published<Post> published) {
    simulation.count(isLive() ? "messages delivered live" : "messages delivered in a replay");
    Position at = published.position();
    Attempt attempt = topic.attemptOf(published.message());
    topic.onSeen(attempt, at);
    check(
        Objects.equals(published.key(), attempt.key),
        "%s has got %s for %s",
        this,
        published,
        attempt);
    check(
        position != null
            && !positionIsForged
            && at.equals(new Position(position.epoch(), position.offset() + 1)),
        "%s has got %s after %s, without a gap",
        this,
        at,
        position);
    Long had = highestOffsetHad.put(at.epoch(), at.offset());
    check(had == null || had < at.offset(), "%s has got %s again, or out of order", this, at);
    check(
        !isWithheld(at), "%s has got %s, which is not after its limit %s", this, at, from.limit());
    position = at;
    lastHeardFrom = isLive() ? attempt.publishedBy : null;
    if (!forwarded) {
      topic.onHandledOn(node, at);
    }
  }

  private void onLive(Position at) {
    check(!isLive(), "%s is told twice that it is live", this);
    check(!positionIsForged, "%s is live at the forged %s, without a gap", this, at);
    check(
        position == null || position.equals(at),
        "%s has gone from %s to %s without a gap",
        this,
        position,
        at);
    topic.onPositionGiven(at);
    check(
        reachedItsNode == null
            || reachedItsNode.epoch() != at.epoch()
            || reachedItsNode.offset() <= at.offset(),
        "%s is live at %s, though %s had reached its node before it subscribed",
        this,
        at,
        reachedItsNode);
    position = at;
    state = State.LIVE;
    hasBeenAttachedThroughout = true;
  }

  private void onGap(Event.Gap<Post> gap) {
    simulation.count("gaps: " + gap.cause());
    Position to = gap.position();
    topic.onPositionGiven(to);
    check(gap.cause() != Cause.UNREADABLE, "%s has got %s", this, gap);
    boolean mayBeInvalid =
        positionIsForged || (position == null ? from.limit() != null : to.equals(from.limit()));
    check(
        mayBeInvalid || hasACause(gap), "%s at %s has got %s without a cause", this, position, gap);
    Attempt skipped = topic.at(to);
    check(
        skipped == null || to.equals(from.limit()) || excuses.mayBeGone(skipped),
        "%s has got %s, which skips a message that must be retained: %s",
        this,
        gap,
        skipped);
    position = to;
    positionIsForged = false;
    leaveLive(State.CATCHING_UP);
  }

  private boolean hasACause(Event.Gap<Post> gap) {
    if (position == null || excuses.isDurable) {
      return false;
    }
    if (position.epoch() == gap.position().epoch()) {
      return gap.cause() == Cause.EVICTED && gap.position().offset() > position.offset();
    }
    long aliveAt = topic.lastKnownAliveAt(position.epoch());
    boolean mayHaveLapsed = !hasBeenAttachedThroughout && excuses.isTooOld(aliveAt);
    return gap.cause() == Cause.NEW_EPOCH
        && !topic.isEarlier(gap.position().epoch(), position.epoch())
        && (excuses.hasBeenDisturbedSince(aliveAt) || mayHaveLapsed);
  }

  private boolean isWithheld(Position message) {
    Position limit = from.limit();
    if (limit == null) {
      return false;
    }
    return limit.epoch() == message.epoch()
        ? message.offset() <= limit.offset()
        : topic.isEarlier(message.epoch(), limit.epoch());
  }

  private void leaveLive(State next) {
    if (isLive()) {
      notLiveSince = simulation.now();
    }
    state = next;
    lastHeardFrom = null;
  }

  private void checkItsForwarderIsInReach() {
    if (forwarded && fedBy != null && isLive()) {
      long connectedAt = simulation.network().connectedAt(fedBy.machine(), node.machine());
      long inReachAt = Math.max(forwarderHeardAt, Math.min(fedBy.awakeAt(), connectedAt));
      check(
          simulation.now() - Math.max(inReachAt, node.awakeSince()) <= FIVE_SECONDS,
          "%s is not suspended, though its forwarder has been out of reach since %d ms",
          this,
          inReachAt / 1_000_000);
    }
  }

  private void checkItKeepsUp() {
    if (simulation.now() - excuses.recoveredAt() <= FIVE_SECONDS) {
      return;
    }
    if (!isLive() || position == null) {
      check(
          simulation.now() - notLiveSince <= FIVE_SECONDS,
          "%s has been %s for 5 s without a fault",
          this,
          state);
      return;
    }
    Attempt next = topic.firstAfter(position);
    check(
        next == null || simulation.now() - Math.max(next.knownAt, notLiveSince) <= FIVE_SECONDS,
        "%s is live at %s, and has lacked %s for 5 s without a fault",
        this,
        position,
        next);
  }

  /**
   * The owner is known while the entity that spoke last still runs. Otherwise it is known to be out
   * of reach only from a node that reaches no other, since that cannot have a lease either.
   */
  private boolean isOwnerOutOfReach() {
    SimulatedNode subscribing = fedBy;
    if (subscribing == null
        || (forwarded && !simulation.network().isHealthy(subscribing.machine(), node.machine()))) {
      return false;
    }
    if (lastHeardFrom != null && lastHeardFrom.hasNotEnded() && lastHeardFrom.node != subscribing) {
      return isOutOfReach(lastHeardFrom.node, subscribing);
    }
    return simulation.nodes().stream()
        .allMatch(other -> other == subscribing || isOutOfReach(other, subscribing));
  }

  private boolean isOutOfReach(SimulatedNode other, SimulatedNode seenFrom) {
    return !other.isRunning()
        || other.isPaused()
        || simulation.network().connectedAt(other.machine(), seenFrom.machine()) < simulation.now();
  }

  @Override
  public String toString() {
    return "%s of %s on %s (%s)"
        .formatted(forwarded ? "a reader" : "a subscriber", topic.name, node, from);
  }
}
