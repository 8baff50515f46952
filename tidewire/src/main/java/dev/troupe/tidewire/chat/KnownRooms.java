package dev.troupe.tidewire.chat;

import dev.troupe.process.Context;
import dev.troupe.process.Outcome;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Timer;
import dev.troupe.process.WorkClass;
import dev.troupe.process.supervision.Backoff;
import dev.troupe.state.Subscription;
import dev.troupe.tidewire.chat.PastMemberships.Span;
import dev.troupe.tidewire.lease.Lease;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * What a forwarder knows of its user's rooms. It runs inside the forwarder.
 *
 * <p><b>Invariant: it believes only what the {@link User} does, or would if it were started.</b> A
 * user without notes would believe any one home. So a <em>check</em> reads a home and looks for
 * notes, both at once, and asks the user only if there are notes or the list has changed.
 *
 * <p>Every change prompts a check: through the subscription if all homes have it, and else by one
 * of the {@link Announcements}. Where neither can be counted on, or the user does not answer, the
 * rooms are <em>unknown</em> until a check succeeds.
 */
final class KnownRooms {
  /** A user clears its notes only {@link User#LINGER} after all homes have its last change. */
  private static final long A_READ_HOLDS = User.LINGER.minusSeconds(1).toNanos();

  /** A user whose node has died runs again within this, and P2 allows 5 s. */
  private static final Duration PATIENCE = Duration.ofSeconds(4);

  /** Noticing a cut has taken 3 s. */
  private static final Duration PATIENCE_IN_A_CUT = Duration.ofMillis(750);

  private static final Backoff RETRIES =
      Backoff.between(Duration.ofMillis(10), Duration.ofSeconds(1));

  /** What the forwarder does with it. */
  interface Listener {
    void onKnown(Context<ForwarderMessage> self, Map<String, Position> rooms, List<Span> ended);

    void onUnknown(Context<ForwarderMessage> self, Reason reason);
  }

  /** A reason to think again. */
  sealed interface Prompt extends ForwarderMessage
      permits Stored, Read, Announced, Distrusted, CutOff, ReachChanged, Retry, Overdue {}

  /** It comes behind the subscription's news. If it {@code holds}, those need no user. */
  record Read(long began, boolean holds) implements Prompt {}

  record Announced() implements Prompt {}

  /** A session waits for a list that it can {@link Trust}. */
  record Distrusted() implements Prompt {}

  /** The user could now run beyond a cut. */
  record CutOff() implements Prompt {}

  record ReachChanged() implements Prompt {}

  record Retry() implements Prompt {}

  record Overdue() implements Prompt {}

  private static final class Check {
    final List<Runnable> then = new ArrayList<>(2);

    /** Rooms that sessions read. The user must account for those that it does not list. */
    Set<String> reading = Set.of();

    boolean asksUser;
    long began;

    void add(Set<String> rooms) {
      if (!rooms.isEmpty()) {
        reading = new HashSet<>(reading);
        reading.addAll(rooms);
      }
    }
  }

  private final Context<ForwarderMessage> self;
  private final Chat chat;
  private final String user;
  private final Listener listener;
  private Subscription subscription;

  private @Nullable Map<String, Position> believed;

  /** As the subscription has them. Unless that has just caught up, it is only a hint. */
  private @Nullable Map<String, Position> heard;

  /** When the last check that has succeeded began. */
  private long checkedAt;

  private @Nullable Check open;
  private @Nullable Check next;
  private @Nullable Timer retry;

  /** It runs while there may be a change that the sessions lack. */
  private @Nullable Timer deadline;

  private int retries;
  private boolean isDistrusted;

  /** Since the last check that has succeeded. */
  private boolean hasAwaitedItsLease;

  KnownRooms(Context<ForwarderMessage> self, Chat chat, String user, Listener listener) {
    this.self = self;
    this.chat = chat;
    this.user = user;
    this.listener = listener;
    subscription = subscribe();
  }

  private Subscription subscribe() {
    return chat.storedRoomsOf(user).subscribe(self.pid(), Stored::of);
  }

  /** Runs {@code then} once the listener has every change that was done before {@code since}. */
  void check(long since, Set<String> reading, Runnable then) {
    if (reading.isEmpty() && open != null && open.began - since > 0) {
      open.then.add(then);
    } else if (reading.isEmpty() && isAtRest() && checkedAt - since > 0) {
      then.run();
    } else {
      next().add(reading);
      next().then.add(then);
      beginNext();
    }
  }

  /** Runs {@code then} once the listener has all that the user believes now. */
  void askUser(Runnable then) {
    next().then.add(then);
    doubt(PATIENCE);
  }

  boolean wereEverKnown() {
    return believed != null;
  }

  long checkedAt() {
    return checkedAt;
  }

  void onPrompt(Prompt prompt) {
    switch (prompt) {
      case Stored news -> {
        heard = news.applyTo(heard == null ? Map.of() : heard);
        if (isContradicted()) {
          doubt(PATIENCE);
        }
      }
      case Read read -> onRead(read);
      case Announced _ -> doubt(PATIENCE);
      case Distrusted _ -> urgency().run(this::restoreTrust);
      case CutOff _ -> {
        abandonOpen();
        next();
        listener.onUnknown(self, Reason.NO_CONNECTION);
        beginNext();
      }
      case ReachChanged _ -> resume();
      case Retry _ -> {
        retry = null;
        urgency().run(this::resume);
      }
      case Overdue _ -> {
        deadline = null;
        listener.onUnknown(self, Reason.TIMEOUT);
      }
    }
  }

  /**
   * A lease runs out for a crowd at once. Their checks, and the replays that follow, would fill the
   * live queue, where the timers of all signals wait.
   */
  private WorkClass urgency() {
    return hasAwaitedItsLease || (believed != null && !chat.leases().of(user).covers(checkedAt))
        ? WorkClass.RECOVERY
        : WorkClass.current();
  }

  private void resume() {
    if (!chat.forwarders().reach().includesNameOf(user)) {
      return;
    }
    if (!chat.forwarders().reach().includesRoomsOf(user)) {
      doubt(PATIENCE_IN_A_CUT);
    } else if (isContradicted()) {
      doubt(PATIENCE);
    } else if (isDistrusted) {
      restoreTrust();
    } else {
      beginNext();
    }
  }

  /** A lease that was only late needs no check, which would add to the load that made it so. */
  private void restoreTrust() {
    Lease lease = chat.leases().of(user);
    isDistrusted = !lease.isHeldAt(chat.nanoTime());
    setDeadline(PATIENCE);
    if (isDistrusted) {
      awaitLease();
    } else if (!isAtRest()) {
      beginNext();
    } else if (lease.covers(checkedAt)
        && chat.forwarders().endsOf(user) instanceof HeardEnds ends
        && ends.areAllBefore(checkedAt)) {
      var last = new Check();
      last.began = checkedAt;
      believe(last, Objects.requireNonNull(believed), List.of());
    } else {
      next();
      beginNext();
    }
  }

  private void setDeadline(Duration patience) {
    if (deadline == null && believed != null) {
      deadline = self.sendAfter(patience, new Overdue());
    }
  }

  private void doubt(Duration patience) {
    setDeadline(patience);
    if (open != null && !open.asksUser) {
      abandonOpen(); // It may stand in line behind a crowd's.
    }
    next().asksUser = true;
    beginNext();
  }

  private void beginNext() {
    if (open != null || next == null || !chat.forwarders().reach().includesNameOf(user)) {
      return;
    }
    if (!chat.leases().of(user).isHeldAt(chat.nanoTime())) {
      awaitLease(); // The next lease might not cover it.
      return;
    }
    Check check = next;
    next = null;
    open = check;
    check.began = chat.nanoTime();
    if (check.asksUser) {
      ask(check);
    } else {
      read(check.began);
    }
  }

  private void read(long began) {
    Pid<ForwarderMessage> forwarder = self.pid();
    CompletableFuture<?> early = subscription.catchUp();
    var _ =
        chat.hasNoNotes(user)
            .thenCompose(
                hasNone ->
                    hasNone
                        ? (chat.nanoTime() - began < A_READ_HOLDS ? early : subscription.catchUp())
                            .thenApply(_ -> true)
                        : CompletableFuture.completedFuture(false))
            .whenComplete(
                (holds, failure) -> forwarder.send(new Read(began, failure == null && holds)));
  }

  private void onRead(Read read) {
    if (open instanceof Check check && check.began == read.began() && !check.asksUser) {
      if (read.holds()
          && heard instanceof Map<String, Position> rooms
          && (believed == null || believed.equals(rooms))
          && rooms.keySet().containsAll(check.reading)) {
        believe(check, rooms, List.of());
      } else if (!read.holds() && chat.nanoTime() - check.began >= A_READ_HOLDS) {
        abandonOpen(); // A node is behind, and a crowd of users that start would not help it.
        retryLater();
      } else {
        ask(check);
      }
    }
  }

  private void ask(Check check) {
    check.add(believed == null ? Set.of() : believed.keySet());
    Set<String> reading = Set.copyOf(check.reading);
    self.<UserMessage, FromUser.Rooms>ask(
        chat.users().get(user),
        reply -> new UserMessage.ListRooms(reading, reply),
        PATIENCE,
        outcome -> {
          if (open != check) {
            return;
          }
          if (outcome instanceof Outcome.Replied<FromUser.Rooms>(var rooms)) {
            believe(check, Joins.shared(rooms.joinedAt()), rooms.ended());
          } else {
            abandonOpen();
            retryLater();
          }
        });
  }

  private void believe(Check check, Map<String, Position> rooms, List<Span> ended) {
    isDistrusted = false;
    hasAwaitedItsLease = false;
    open = null;
    checkedAt = check.began;
    if (believed == null && heard == null) { // It may have met the set of EarlyMemberships.
      self.onComplete(subscription.ended(), _ -> {}, _ -> subscription = subscribe());
    }
    Map<String, Position> known = believed != null && believed.equals(rooms) ? believed : rooms;
    believed = known;
    if (deadline != null) {
      deadline.cancel();
      deadline = null;
    }
    listener.onKnown(self, known, ended);
    check.then.forEach(Runnable::run);
    if (next != null && next.asksUser) {
      doubt(PATIENCE);
    } else if (next != null) {
      beginNext();
    } else if (isContradicted() || !chat.forwarders().reach().includesRoomsOf(user)) {
      retryLater(); // The user may yet change its mind, and the subscription would not say so.
    } else {
      retries = 0;
    }
  }

  private boolean isContradicted() {
    if (heard == null || believed == null) {
      return false;
    }
    heard = heard.equals(believed) ? believed : heard; // One copy serves as both.
    return heard != believed;
  }

  private boolean isAtRest() {
    return believed != null && open == null && next == null;
  }

  /** Those who wait for it are served by the next, in their order. */
  private void abandonOpen() {
    if (open instanceof Check check) {
      open = null;
      next().then.addAll(0, check.then);
      next().add(check.reading);
      next().asksUser |= check.asksUser;
    }
  }

  private void awaitLease() {
    hasAwaitedItsLease = true;
    retryLater();
  }

  private void retryLater() {
    if (retry == null) {
      retry = self.sendAfter(RETRIES.delay(++retries, ThreadLocalRandom.current()), new Retry());
    }
  }

  private Check next() {
    next = next == null ? new Check() : next;
    return next;
  }
}
