package dev.troupe.tidewire.membership;

import dev.troupe.tidewire.membership.ClerkMessage.Adopt;
import dev.troupe.tidewire.membership.ClerkMessage.Amend;
import dev.troupe.tidewire.membership.ClerkMessage.DropSpares;
import dev.troupe.tidewire.membership.ClerkMessage.Errand;
import dev.troupe.tidewire.membership.ClerkMessage.Relist;
import dev.troupe.tidewire.membership.ClerkMessage.Settle;
import dev.troupe.tidewire.stays.Draft;
import dev.troupe.tidewire.stays.Effect;
import dev.troupe.tidewire.stays.Intent;
import dev.troupe.tidewire.stays.Revision;
import dev.troupe.tidewire.stays.Stays;
import dev.troupe.tidewire.stays.Verdict;
import dev.troupe.tidewire.stays.Verdict.Denied;
import dev.troupe.tidewire.stays.Version;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * A clerk's work for one user: the errands that wait for a pass, and the rounds that are committed
 * and unfinished. A user has one pass at a time, and its next may begin as soon as that has
 * committed.
 *
 * <p>Invariant: an answer waits for its own round and all earlier ones. So whoever is told a
 * version knows that every end up to it has been spread.
 */
final class Account {
  /** Stands for a version until the first promise has brought one. */
  private static final long UNKNOWN = Long.MAX_VALUE;

  /** By then its sender has given it up, or has sent it again. */
  private static final long LONGEST_WAIT = Duration.ofSeconds(5).toNanos();

  private static final long OVERDUE = Duration.ofSeconds(2).toNanos();

  private static final class Waiting {
    final Errand errand;
    final long since;

    /** Whether a commit that has failed may have carried it out all the same. */
    boolean mayHaveEffect;

    Waiting(Errand errand, long since) {
      this.errand = errand;
      this.since = since;
    }

    /** Anything but {@link Verdict.Done} says that it has had no effect. */
    void refuse(Verdict verdict) {
      if (errand instanceof Amend amend && !mayHaveEffect) {
        amend.reply().send(verdict);
      }
    }
  }

  private final String user;
  private final RecentChanges recent;
  private final LongSupplier clock;

  /** The first {@link #taken} of them are in the present pass. */
  private final List<Waiting> waiting = new ArrayList<>(1);

  /** Oldest first. The first {@link #answered} of them have given their answers. */
  private final Queue<Round> rounds = new ArrayDeque<>(1);

  private int taken;
  private int answered;
  private long era;

  /** Every change up to this version is spread and listed. */
  private long finished = UNKNOWN;

  /** Every change up to this version is finished, or has its round. */
  private long followed = UNKNOWN;

  /** Whether a write may be on some replica that no round stands for. */
  private boolean isInDoubt;

  private boolean isInPass;
  private boolean isAhead;

  Account(String user, RecentChanges recent, LongSupplier clock) {
    this.user = user;
    this.recent = recent;
    this.clock = clock;
  }

  /** An earlier run may have left changes above that version unfinished. */
  void inherit(long version) {
    finished = version;
    followed = version;
    isInDoubt = true;
  }

  String user() {
    return user;
  }

  boolean belongsInTheNote() {
    return finished != UNKNOWN;
  }

  long finished() {
    return finished;
  }

  int backlog() {
    return waiting.size() + rounds.size();
  }

  /** Whether every further answer would wait behind a write that has been open for seconds. */
  boolean isOverdue() {
    long now = clock.getAsLong();
    return rounds.stream().anyMatch(it -> it.unwritten > 0 && now - it.committedAt > OVERDUE);
  }

  /** What has kept an answer back for seconds, if anything has. */
  Optional<String> obstacle() {
    long now = clock.getAsLong();
    Optional<Round> late =
        rounds.stream().skip(answered).findFirst().filter(it -> now - it.committedAt > OVERDUE);
    if (late.isPresent()) {
      return late.map(it -> it.unwritten > 0 ? "a list or a spare" : "a node's lease");
    }
    return waiting.isEmpty() || now - waiting.getFirst().since <= OVERDUE
        ? Optional.empty()
        : Optional.of(isInDoubt ? "the note or the commit of a record" : "a record's promise");
  }

  boolean waitsOnlyForChanges() {
    return waiting.stream().allMatch(it -> it.errand instanceof Amend);
  }

  boolean hasAnsweredAll() {
    return waiting.isEmpty() && answered == rounds.size();
  }

  boolean isClosed() {
    return !isInPass && !isInDoubt && backlog() == 0;
  }

  void add(Errand errand) {
    waiting.add(new Waiting(errand, clock.getAsLong()));
    isAhead = false;
  }

  /** For a new account. The caller must make the pass. */
  void beginPassAhead() {
    isInPass = true;
    isAhead = true;
  }

  /** Whether its pass was begun for an errand that has yet to come. */
  boolean isAhead() {
    return isAhead;
  }

  /** Returns whether a pass is due and none is under way. The caller must then make one. */
  boolean beginPass() {
    if (isInPass || (waiting.isEmpty() && !isInDoubt)) {
      return false;
    }
    isInPass = true;
    isAhead = false;
    return true;
  }

  /**
   * The next note must name the user.
   *
   * @param isRebuilt whether the record has gone back, so that any of its rooms may differ
   */
  void onPromised(Stays stays, boolean isRebuilt) {
    era = stays.era();
    followed = isRebuilt ? 0 : Math.min(followed, stays.version());
    finished = Math.min(finished, followed);
    isInDoubt = true;
  }

  void onNoPromise(Denied why) {
    waiting.forEach(it -> it.refuse(why));
    waiting.clear();
    isInPass = false;
  }

  /** Takes up all waiting errands. Call it only once the note is saved. */
  Round decide(Stays promised) {
    long now = clock.getAsLong();
    waiting.removeIf(it -> now - it.since > LONGEST_WAIT);
    taken = waiting.size();
    var round = new Round(adopted(promised));
    if (round.stays.version() > followed) {
      round.revisions.add(new Revision(user, era, round.stays.version(), null));
      round.rooms.addAll(round.stays.touchedAfter(followed));
    }
    var draft = new Draft(round.stays);
    for (Waiting next : waiting) {
      switch (next.errand) {
        case Amend amend -> amend(next, amend, draft, round);
        case Settle(var _, var reply) -> round.earlyAnswers.add(() -> reply.send(round.stays));
        case Adopt(var _, var _, var reply) -> round.answers.add(() -> reply.send(true));
        case Relist(var _, var rooms, var reply) -> {
          round.rooms.addAll(rooms);
          round.answers.add(() -> reply.send(true));
        }
        case DropSpares(var _, var reply) -> round.sweeps.add(reply);
      }
    }
    round.stays = draft.toStays();
    return round;
  }

  /** Its errands stay for the next pass. */
  void onNoCommit() {
    isInPass = false;
  }

  /** The caller must spread and list the round, and call {@link #advance} as that goes on. */
  void onCommitted(Round round) {
    waiting.subList(0, taken).clear();
    followed = round.stays.version();
    isInDoubt = false;
    isInPass = false;
    round.committedAt = clock.getAsLong();
    rounds.add(round);
    round.earlyAnswers.forEach(Runnable::run);
  }

  /** Gives the answers that are due, and drops the rounds that are finished. */
  void advance() {
    int index = 0;
    for (Round round : rounds) {
      if (index++ < answered) {
        continue;
      }
      if (!round.allowsAnswers()) {
        break;
      }
      round.answers.forEach(Runnable::run);
      answered++;
    }
    while (rounds.peek() instanceof Round round && round.isFinished()) {
      rounds.remove();
      answered--;
      if (round.stays.era() == era) {
        finished = Math.min(round.stays.version(), followed);
      }
    }
  }

  private Stays adopted(Stays promised) {
    for (Waiting next : waiting) {
      if (promised.version() == 0 && next.errand instanceof Adopt adopt) {
        return adopt.stays().inEra(era);
      }
    }
    return promised;
  }

  private void amend(Waiting request, Amend amend, Draft draft, Round round) {
    Intent intent = amend.intent();
    Effect effect = intent.effect();
    long now = clock.getAsLong();
    if (recent.isBarred(user, intent, now)) {
      round.earlyAnswers.add(() -> request.refuse(Denied.UNAVAILABLE));
    } else if (draft.lacksRoomFor(effect)) {
      round.earlyAnswers.add(() -> request.refuse(Denied.TOO_MANY_ROOMS));
    } else if (draft.isStale(intent)) {
      Version touched = draft.touched(effect.room());
      boolean isRemoved = draft.isRemoved(effect.room());
      recent.onStale(user, effect, now);
      round.invitesARetry = true;
      round.answers.add(() -> request.refuse(stale(effect, touched, isRemoved)));
    } else if (draft.dropsMarkAfter(finished, effect)) { // A successor would miss that room.
      round.earlyAnswers.add(() -> request.refuse(Denied.OVERLOADED));
    } else {
      var revision = new Revision(user, era, draft.apply(effect), effect);
      request.mayHaveEffect = true;
      recent.onChanged(user, effect, now);
      round.revisions.add(revision);
      round.rooms.add(effect.room());
      round.answers.add(() -> amend.reply().send(new Verdict.Done(revision)));
    }
  }

  private Verdict stale(Effect effect, Version touched, boolean isRemoved) {
    long now = clock.getAsLong();
    recent.onStale(user, effect, now); // Its time for the next try begins only now.
    return new Verdict.Stale(touched, isRemoved, recent.unopposedFor(user, effect, now));
  }
}
