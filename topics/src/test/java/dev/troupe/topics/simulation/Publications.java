package dev.troupe.topics.simulation;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.topics.Key;
import dev.troupe.topics.Position;
import dev.troupe.topics.Receipt;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one topic has published, and the checks of publishing: a position has one message, a request
 * is published at most once, a key once while it is retained, and each request gets one true
 * receipt in time.
 *
 * <p>An entity reports each message as it publishes it. What a plain or a durable topic has
 * published is learnt from its receipts and its subscribers.
 */
final class Publications {
  /** The API says "about 3 s". */
  private static final long RECEIPT_WITHIN = Duration.ofSeconds(4).toNanos();

  /** A send by name waits at most 10 s for its holder. */
  private static final long FATE_WITHIN = Duration.ofSeconds(11).toNanos();

  /** The known messages of one epoch. */
  private static final class Epoch {
    final TreeMap<Long, Attempt> messages = new TreeMap<>();
    final Map<Object, TreeMap<Long, Attempt>> byAuthor = new HashMap<>();
    final Map<Key, Attempt> byKey = new HashMap<>();

    /** The keys that receipts have placed at offsets whose messages are not known yet. */
    final Map<Long, Key> promisedKeys = new HashMap<>();

    final long firstSeenAt;

    Epoch(long firstSeenAt) {
      this.firstSeenAt = firstSeenAt;
    }
  }

  final TopicName name;
  private final Simulation simulation;
  private final Excuses excuses;
  private final List<Attempt> attempts = new ArrayList<>();
  private final Set<Attempt> awaitingReceipts = new LinkedHashSet<>();
  private final Map<Long, Epoch> epochs = new LinkedHashMap<>();
  private final Set<Position> given = new HashSet<>();
  private final Map<SimulatedNode, Position> handledOn = new HashMap<>();
  private @Nullable Attempt newestOfTheEntity;
  private @Nullable Position firstNamed;

  Publications(Simulation simulation, Excuses excuses, TopicName name) {
    this.simulation = simulation;
    this.excuses = excuses;
    this.name = name;
  }

  Attempt begin(SimulatedNode node, Object author, @Nullable Key key, String text) {
    var post = new Post(name.toString(), attempts.size(), text);
    var attempt = new Attempt(post, key, node, author, simulation.now());
    attempts.add(attempt);
    awaitingReceipts.add(attempt);
    return attempt;
  }

  /** The request that a message came from, which must be the same in every way. */
  Attempt attemptOf(Post post) {
    check(
        post.topic().equals(name.toString()) && attempts.get(post.attempt()).post.equals(post),
        "%s has published %s, which nobody sent to it",
        name,
        post);
    return attempts.get(post.attempt());
  }

  /** The entity has just given a message its position. */
  void onPublishedBy(Room entity, Attempt attempt, Position position) {
    Position before = newestOfTheEntity == null ? null : newestOfTheEntity.position;
    if (before != null && before.epoch() == position.epoch()) {
      check(
          position.offset() == before.offset() + 1,
          "%s went from %s to %s",
          name,
          before,
          position);
    } else {
      check(
          position.offset() == 1 && head(position.epoch()) == 0,
          "%s went from %s to %s, which does not begin an epoch",
          name,
          before,
          position);
      if (before != null) {
        long lastUsed = lastKnownAliveAt(before.epoch());
        check(
            excuses.hasBeenDisturbedSince(lastUsed) || excuses.isTooOld(lastUsed),
            "%s went from %s to %s, though no node or lease was lost",
            name,
            before,
            position);
      }
    }
    newestOfTheEntity = attempt;
    attempt.publishedBy = entity;
    learn(attempt, position);
  }

  /** A subscriber or a receipt says that the request has this position. */
  void onSeen(Attempt attempt, Position position) {
    check(
        !isReported() || attempt.position != null,
        "%s is said to be at %s, but its entity never published it",
        attempt,
        position);
    if (!position.equals(attempt.position)) {
      learn(attempt, position);
    }
  }

  void onReceipt(Attempt attempt, Receipt receipt) {
    simulation.note("receipt", List.of(attempt, receipt));
    check(attempt.receipt == null, "%s has got %s after %s", attempt, receipt, attempt.receipt);
    attempt.receipt = receipt;
    awaitingReceipts.remove(attempt);
    simulation.count("receipts: " + receipt.getClass().getSimpleName());
    switch (receipt) {
      case Receipt.Accepted(Position position, boolean repeat) when repeat ->
          onRepeat(attempt, position);
      case Receipt.Accepted(Position position, _) -> onSeen(attempt, position);
      case Receipt.Rejected(String why) ->
          check(why.equals(attempt.post.text()), "%s was rejected for '%s'", attempt, why);
      case Receipt.Unconfirmed _ ->
          check(
              name.hasEntity() || !excuses.isFaultless(),
              "%s is unconfirmed without a fault",
              attempt);
      case Receipt.Overloaded _ -> {}
    }
    checkReceiptIsTrue(attempt);
  }

  /** The entity will publish it as its own, so no receipt is due. */
  void expectNoReceipt(Attempt attempt) {
    awaitingReceipts.remove(attempt);
  }

  void look() {
    awaitingReceipts.removeIf(attempt -> !attempt.node.isRunning());
    for (Attempt attempt : awaitingReceipts) {
      long since = Math.max(attempt.madeAt, attempt.node.awakeSince());
      check(simulation.now() - since <= RECEIPT_WITHIN, "%s has had no receipt", attempt);
    }
  }

  boolean awaitsReceipts() {
    return !awaitingReceipts.isEmpty();
  }

  /** Whether a message may still be on its way to the entity, though no receipt is due for it. */
  boolean mayYetPublish() {
    return attempts.reversed().stream()
        .takeWhile(attempt -> simulation.now() - attempt.madeAt < FATE_WITHIN)
        .filter(attempt -> attempt.position == null)
        .anyMatch(it -> it.receipt == null || it.receipt instanceof Receipt.Unconfirmed);
  }

  /** The message at a position, if it is known. */
  @Nullable Attempt at(Position position) {
    Epoch epoch = epochs.get(position.epoch());
    return epoch == null ? null : epoch.messages.get(position.offset());
  }

  /** Whether the topic has been at this position. */
  boolean isGenuine(Position position) {
    return at(position) != null || given.contains(position);
  }

  /** The highest known offset of an epoch. */
  long head(long epoch) {
    Epoch known = epochs.get(epoch);
    return known == null || known.messages.isEmpty() ? 0 : known.messages.lastKey();
  }

  /** The oldest message that somebody at {@code position} is known to lack, if there is any. */
  @Nullable Attempt firstAfter(Position position) {
    var next = epoch(position.epoch()).messages.higherEntry(position.offset());
    if (next != null) {
      return next.getValue();
    }
    return epochs.entrySet().stream()
        .filter(other -> isEarlier(position.epoch(), other.getKey()))
        .map(other -> other.getValue().messages.firstEntry().getValue())
        .findFirst()
        .orElse(null);
  }

  /** Whether the first epoch is known to have begun before the second. */
  boolean isEarlier(long first, long second) {
    if (first == second || head(second) == 0) {
      return false;
    }
    Attempt oldest = epoch(second).messages.firstEntry().getValue();
    // Two epochs never overlap, so the one that was seen before the other published is over.
    return epoch(first).firstSeenAt < oldest.publishedAtOrAfter();
  }

  /** A time at which the epoch is known to have been in use, or to have been heard of first. */
  long lastKnownAliveAt(long epoch) {
    Epoch known = epoch(epoch);
    return known.messages.isEmpty()
        ? known.firstSeenAt
        : known.messages.lastEntry().getValue().publishedAtOrAfter();
  }

  /** The topic has named a position, which must exist. */
  void onPositionGiven(Position position) {
    checkEpochLasts(position);
    epoch(position.epoch());
    given.add(position);
    check(
        !isReported() || position.offset() <= head(position.epoch()),
        "%s has never been at %s",
        name,
        position);
  }

  /** A subscriber without a forwarder has handled a message, so that has reached its node. */
  void onHandledOn(SimulatedNode node, Position position) {
    handledOn.merge(
        node,
        position,
        (old, now) -> old.epoch() == now.epoch() && old.offset() > now.offset() ? old : now);
  }

  @Nullable Position newestHandledOn(SimulatedNode node) {
    return handledOn.get(node);
  }

  /** The position of some known message, mostly of a recent one. */
  @Nullable Position anyPosition() {
    if (attempts.isEmpty()) {
      return null;
    }
    int back = (int) (simulation.random().nextExponential() * simulation.pick(List.of(3, 30, 300)));
    return attempts.get(Math.max(0, attempts.size() - 1 - back)).position;
  }

  /** The highest known offset of a durable topic. */
  long newestOffset() {
    return firstNamed == null ? 0 : head(firstNamed.epoch());
  }

  private boolean isReported() {
    return name.hasEntity() && !excuses.isDurable;
  }

  private void checkEpochLasts(Position position) {
    firstNamed = firstNamed != null ? firstNamed : position;
    check(
        !excuses.isDurable || firstNamed.epoch() == position.epoch(),
        "the durable %s has gone from %s to %s",
        name,
        firstNamed,
        position);
  }

  private Epoch epoch(long number) {
    return epochs.computeIfAbsent(number, _ -> new Epoch(simulation.now()));
  }

  private void learn(Attempt attempt, Position position) {
    simulation.count("messages published");
    check(attempt.position == null, "%s is at %s and at %s", attempt, attempt.position, position);
    checkEpochLasts(position);
    attempt.position = position;
    attempt.knownAt = simulation.now();
    Epoch epoch = epoch(position.epoch());
    Attempt other = epoch.messages.put(position.offset(), attempt);
    check(other == null, "%s has both %s and %s at %s", name, other, attempt, position);
    checkReceiptIsTrue(attempt);
    checkKey(epoch, attempt, position.offset());
    if (!name.hasEntity()) {
      checkOrderOfItsAuthor(epoch, attempt, position.offset());
    }
  }

  private void onRepeat(Attempt attempt, Position position) {
    simulation.count("retries recognised by their keys");
    check(attempt.key != null, "%s has no key, but is called a repeat", attempt);
    onPositionGiven(position);
    Attempt first = at(position);
    if (first == null) {
      epoch(position.epoch())
          .promisedKeys
          .put(position.offset(), Objects.requireNonNull(attempt.key));
    } else {
      check(Objects.equals(first.key, attempt.key), "%s is called a repeat of %s", attempt, first);
    }
  }

  private static void checkReceiptIsTrue(Attempt attempt) {
    boolean mayBePublished =
        switch (attempt.receipt) {
          case null -> true;
          case Receipt.Unconfirmed _ -> true;
          case Receipt.Accepted accepted -> !accepted.repeat();
          case Receipt.Overloaded _, Receipt.Rejected _ -> false;
        };
    check(
        mayBePublished || attempt.position == null,
        "%s is at %s, though its receipt is %s",
        attempt,
        attempt.position,
        attempt.receipt);
  }

  private void checkKey(Epoch epoch, Attempt attempt, long offset) {
    Key promised = epoch.promisedKeys.remove(offset);
    check(
        promised == null || promised.equals(attempt.key),
        "a receipt put %s where %s is",
        promised,
        attempt);
    Attempt other = attempt.key == null ? null : epoch.byKey.put(attempt.key, attempt);
    if (other != null) {
      simulation.count("keys published again after an eviction");
      Attempt first = Objects.requireNonNull(other.position).offset() < offset ? other : attempt;
      check(
          excuses.mayHaveLostItsKey(first),
          "one key was published twice while it had to be known: %s and %s",
          other,
          attempt);
    }
  }

  private void checkOrderOfItsAuthor(Epoch epoch, Attempt attempt, long offset) {
    var own = epoch.byAuthor.computeIfAbsent(attempt.author, _ -> new TreeMap<>());
    own.put(offset, attempt);
    var before = own.lowerEntry(offset);
    var after = own.higherEntry(offset);
    int number = attempt.post.attempt();
    check(
        (before == null || before.getValue().post.attempt() < number)
            && (after == null || after.getValue().post.attempt() > number),
        "the posts of one process changed their order: %s is between %s and %s",
        attempt,
        before,
        after);
  }
}
