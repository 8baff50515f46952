package dev.troupe.names.route;

import dev.troupe.process.runtime.AnyPid;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One sender's waiting sends to one name or to one pid, oldest first. Its lock guards this. */
final class SendQueue {
  private static final int SENDS_PER_OVERDRAFT = 64;

  /** An overdraft that is not used lapses after 5 s, of which the messages may need most. */
  private static final long TO_USE_AN_OVERDRAFT = Duration.ofSeconds(1).toNanos();

  /** Enough to find a holder that is running, and so little that a fate still comes in 15 s. */
  private static final long AFTER_A_PLACE = Duration.ofSeconds(3).toNanos();

  private final SequencedSet<Send> sends = new LinkedHashSet<>(2);

  /** The queues whose first send waits for an older one here, by the number of that first send. */
  private final NavigableMap<Long, SendQueue> followers = new TreeMap<>();

  private @Nullable Binding reserved;

  /** The number of the last send for which an overdraft has been asked, of whom, and when. */
  private long overdrawnUpTo;

  private @Nullable AnyPid<?> overdrawn;
  private long overdrawnAt;

  /** What has gone into a congested stream since its last turn. */
  private long bytesInTurn;

  private boolean awaitsTurn;

  /**
   * Stays inside a binding until {@link #release}, so that its recall waits. Otherwise a holder
   * that is recalled as soon as it is found would never get a send that must wait for an older one.
   */
  void reserve(Binding binding) {
    if (reserved != binding && binding.enter()) {
      release();
      reserved = binding;
    }
  }

  /** The holder that has been reserved, unless it has been lost since. */
  @Nullable Binding reserved() {
    if (reserved != null && reserved.isLost()) {
      release();
    }
    return reserved;
  }

  void release() {
    if (reserved instanceof Binding entered) {
      reserved = null;
      entered.leave();
    }
  }

  /**
   * Call this before the first send leaves. What has gathered here leaves in one burst, which must
   * not overflow a receiver that keeps up with its sender. To wait for its room instead would hold
   * up the replies and signals behind it, for which that receiver may be waiting.
   */
  void announceBurst(AnyPid<?> receiver, long now) {
    boolean isCovered =
        first().number() <= overdrawnUpTo
            && receiver.equals(overdrawn)
            && now - overdrawnAt < TO_USE_AN_OVERDRAFT;
    if (isCovered || now - first().lateAt() < 0) {
      return;
    }
    List<Send> next =
        sends.stream().limit(SENDS_PER_OVERDRAFT).takeWhile(send -> !send.isInLobby()).toList();
    receiver.overdraw(next.size(), next.stream().mapToLong(Send::weight).sum());
    overdrawnUpTo = next.getLast().number();
    overdrawn = receiver;
    overdrawnAt = now;
  }

  /**
   * Whether the stream takes the first send now. A congested one takes a slice for each turn.
   *
   * @param askForTurn has {@link #onTurn} called in the next one
   */
  boolean fitsLink(AnyPid<?> receiver, Runnable askForTurn) {
    if (!receiver.isLinkCongested()) {
      return true;
    }
    if (bytesInTurn < Ration.SLICE_BYTES) {
      bytesInTurn += first().weight();
      return true;
    }
    if (!awaitsTurn) {
      awaitsTurn = true;
      askForTurn.run();
    }
    return false;
  }

  void onTurn() {
    awaitsTurn = false;
    bytesInTurn = 0;
  }

  boolean awaitsTurn() {
    return awaitsTurn && !sends.isEmpty();
  }

  /** The sends behind it may have outwaited their deadlines, and their holder may have moved. */
  void onPlaceGone(long now) {
    if (!sends.isEmpty() && first() instanceof SendByName next && next.isPlace()) {
      return;
    }
    for (Send each : sends) {
      if (each instanceof SendByName send && !send.inLobby) {
        send.waitAtLeastUntil(now + AFTER_A_PLACE);
      }
    }
  }

  void add(Send send) {
    sends.add(send);
  }

  /** Passes on the followers that have nothing left to wait for here. */
  void remove(Send send, Consumer<SendQueue> released) {
    sends.remove(send);
    if (sends.isEmpty()) {
      release();
    }
    while (!followers.isEmpty() && !hasOlderThan(followers.firstKey())) {
      released.accept(followers.pollFirstEntry().getValue());
    }
  }

  void addFollower(SendQueue follower) {
    followers.put(follower.first().number(), follower);
  }

  boolean isFirstOutOfLobby() {
    return !isEmpty() && !first().isInLobby();
  }

  boolean isEmpty() {
    return sends.isEmpty();
  }

  Send first() {
    return sends.getFirst();
  }

  Send last() {
    return sends.getLast();
  }

  List<Send> all() {
    return List.copyOf(sends);
  }

  boolean hasOlderThan(long number) {
    return !sends.isEmpty() && sends.getFirst().number() < number;
  }
}
