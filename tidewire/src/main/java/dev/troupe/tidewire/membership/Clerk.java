package dev.troupe.tidewire.membership;

import dev.troupe.log.RecordCommit;
import dev.troupe.log.RecordPromise;
import dev.troupe.log.Saved;
import dev.troupe.log.SavedStateException;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.state.WriteOutcome;
import dev.troupe.tidewire.membership.ClerkMessage.Amend;
import dev.troupe.tidewire.membership.ClerkMessage.Due;
import dev.troupe.tidewire.membership.ClerkMessage.Errand;
import dev.troupe.tidewire.stays.Effect;
import dev.troupe.tidewire.stays.Stays;
import dev.troupe.tidewire.stays.Verdict.Denied;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the records of a share of the users. It runs once in the cluster, and only while it has
 * work. Each change takes a <i>pass</i>:
 *
 * <ol>
 *   <li>A majority of the record's replicas promises to take no earlier writer's commit.
 *   <li>The clerk saves its {@link Note}. That fails if it has a successor, so it must follow the
 *       promise: whatever an old clerk may still commit, its successor knows of, and fences.
 *   <li>It commits the record, even an unchanged one, since what was promised may not be committed.
 *   <li>It spreads the changes and writes the rooms' lists, and then answers.
 * </ol>
 *
 * <p>After a stale answer the user stays in the note for a moment, and the promise is kept. So the
 * next try begins at step 3. So does a change that was {@linkplain Memberships#expect expected},
 * whose pass is begun ahead and then waits for it.
 *
 * <p>Users go through these steps each at its own pace, so a record that is out of reach holds up
 * no other. All that reach a step while its last write is open share the next.
 *
 * <p>Invariant: a change is in the note from before it is committed until it is spread and listed.
 */
@SuppressWarnings("NullAway.Init") // The context comes with onStart.
final class Clerk implements Behavior<ClerkMessage> {
  /** It stops when it has had no work for so long. */
  static final Duration LINGER = Duration.ofSeconds(5);

  private static final Logger LOG = LoggerFactory.getLogger(Clerk.class);
  private static final Seldom WARNINGS = new Seldom();
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(250);
  private static final String RESUME = "resume";
  private static final Duration BETWEEN_REMINDERS = Duration.ofSeconds(10);

  /** The most errands and rounds of one user. */
  private static final int MAX_BACKLOG = 4096;

  /** So many of the oldest users are checked for delays. Some may be answered and unfinished. */
  private static final int LOOKED_AT = 32;

  private static final long FOR_A_RETRY = Duration.ofSeconds(2).toNanos();
  private static final int MOST_KEPT = 512;

  /** A crowd waits for its turns and not for its rounds, so no pass is begun ahead for it. */
  private static final int MOST_AHEAD = 128;

  private record Promised(Account account, RecordPromise<Stays> promise, Stays stays) {}

  private record Kept(Promised pass, long until) {}

  private final Office office;
  private final Saved<Note> note;
  private final RecentChanges recent;
  private final JoinLine joins;
  private final Map<String, Account> accounts = new LinkedHashMap<>();
  private final List<Promised> promised = new ArrayList<>();

  /** Oldest first. Each of these accounts stays open, and so in the note. */
  private final SequencedMap<Account, Kept> kept = new LinkedHashMap<>();

  /** The passes that were begun ahead, and wait for their change before step 3. Oldest first. */
  private final SequencedMap<Account, Kept> ahead = new LinkedHashMap<>();

  /** The steps that have failed. They are made again at the next look. */
  private final List<Runnable> failed = new ArrayList<>();

  private Context<ClerkMessage> self;
  private Listing listing;

  /** One save is due or open at most, and those who come meanwhile share the next. */
  private boolean isSaving;

  private boolean isFlushDue;
  private boolean isAdmitting;
  private long busyAt;

  Clerk(Office office, Saved<Note> note) {
    this.office = office;
    this.note = note;
    joins = new JoinLine(office::nanoTime, office::members);
    busyAt = office.nanoTime();
    recent = new RecentChanges(busyAt - (isClosed() ? LINGER.toNanos() : 0));
  }

  @Override
  public void onStart(Context<ClerkMessage> context) {
    self = context;
    listing = new Listing(self, office);
    new TreeMap<>(note.get().unfinished())
        .forEach((user, version) -> account(user).inherit(version));
    List.copyOf(accounts.values()).forEach(this::proceed);
    self.sendEvery(BETWEEN_LOOKS, Due.LOOK);
  }

  @Override
  public void onMessage(Context<ClerkMessage> context, ClerkMessage message) {
    switch (message) {
      // A move waits for the work in hand, which would never end. The sender repeats its change.
      case Amend change when office.isLeaving(change.user()) -> {}
      case Amend join when join.intent().effect() instanceof Effect.In -> {
        joins.add(join);
        admitJoins();
      }
      case Errand errand -> accept(errand);
      case ClerkMessage.Expect(var user, var reply) -> reply.send(expect(user));
      case ClerkMessage.Resume _ -> {} // Each run takes up the note as it starts.
      case Due.LOOK -> look();
    }
  }

  @Override
  public void onIdle(Context<ClerkMessage> context) {
    if (!mayStop()) {
      return;
    }
    if (isClosed()) {
      self.stop();
    } else {
      var _ = note.cancelReminder(RESUME);
      self.onComplete(note.clear(), _ -> self.stop());
    }
  }

  private void admitJoins() {
    if (isAdmitting || joins.firstUser().filter(office::isLeaving).isPresent()) {
      return;
    }
    isAdmitting = true;
    for (List<Amend> next = joins.next(); !next.isEmpty(); next = joins.next()) {
      next.forEach(this::accept);
      String user = next.getFirst().user();
      if (!(accounts.get(user) instanceof Account account) || account.hasAnsweredAll()) {
        var _ = joins.endTurn(user);
      }
    }
    isAdmitting = false;
  }

  private void accept(Errand errand) {
    busyAt = office.nanoTime();
    if (!hasRoomFor(errand) || isAJoinThatWouldOnlyWait(errand)) {
      deny(errand, Denied.OVERLOADED);
    } else if (errand instanceof Amend && !office.reachesThreeDisks()) {
      deny(errand, Denied.UNAVAILABLE); // It would take effect, and could not be answered.
    } else {
      Account account = account(errand.user());
      account.add(errand);
      if (ahead.remove(account) instanceof Kept(var pass, var _)) {
        commit(pass);
      } else {
        proceed(account);
      }
    }
  }

  /** Returns whether it has begun a pass. */
  private boolean expect(String user) {
    if (!joins.isEmpty()
        || accounts.size() >= MOST_AHEAD
        || accounts.containsKey(user)
        || office.isLeaving(user)) {
      return false;
    }
    Account account = account(user);
    account.beginPassAhead();
    beginPass(account);
    return true;
  }

  /** Joins are refused first and removals last, so that clients cannot keep a removal out. */
  private boolean hasRoomFor(Errand errand) {
    int sixths =
        switch (errand) {
          case Amend(var _, var intent, var _, var _)
              when intent.effect() instanceof Effect.Out out ->
              out.isRemoval() ? 6 : 5;
          case ClerkMessage.Settle _ -> 5;
          default -> 4;
        };
    return accounts.get(errand.user()) instanceof Account account
        ? account.backlog() < MAX_BACKLOG * sixths / 6
        : accounts.size() < Note.MAX_USERS * sixths / 6;
  }

  /** Its sender would give it up and repeat it, and each repeat costs as much as the first. */
  private boolean isAJoinThatWouldOnlyWait(Errand errand) {
    return errand instanceof Amend amend
        && amend.intent().effect() instanceof Effect.In
        && accounts.get(errand.user()) instanceof Account account
        && account.isOverdue();
  }

  private static void deny(Errand errand, Denied why) {
    if (errand instanceof Amend amend) {
      amend.reply().send(why);
    }
  }

  private Account account(String user) {
    return accounts.computeIfAbsent(user, _ -> new Account(user, recent, office::nanoTime));
  }

  /** Call it whenever the account may have come further. */
  private void proceed(Account account) {
    account.advance();
    if (account.beginPass()) {
      beginPass(account);
    } else if (account.isClosed()) {
      busyAt = office.nanoTime();
      dropIfClosed(account);
    }
    if (account.hasAnsweredAll() && accounts.getOrDefault(account.user(), account) == account) {
      joins.onAnswered(account.user());
      admitJoins();
    }
  }

  private void dropIfClosed(Account account) {
    if (account.isClosed() && !kept.containsKey(account)) {
      accounts.remove(account.user(), account);
    }
  }

  private void beginPass(Account account) {
    if (kept.remove(account) instanceof Kept(var pass, var _) && account.waitsOnlyForChanges()) {
      account.onPromised(pass.stays(), false);
      commit(pass);
    } else {
      self.onComplete(
          office.promise(account.user()),
          promise -> onPromise(account, promise),
          failure -> onNoPromise(account, failure));
    }
  }

  private void onPromise(Account account, RecordPromise<Stays> promise) {
    Stays stored = promise.value();
    boolean mayLackChanges = office.awaitsSpares(account.user());
    if (stored.version() == 0 ? !mayLackChanges : stored.era() == promise.era()) {
      enterInNote(account, promise, stored.inEra(promise.era()), false);
      return;
    }
    self.onComplete(
        office
            .sparesOf(account.user())
            .readAgreed()
            .thenApply(read -> mayLackChanges ? Spares.all(read) : read.value()),
        spares -> enterInNote(account, promise, Spares.replay(stored, spares, promise.era()), true),
        failure -> onNoPromise(account, failure));
  }

  private void onNoPromise(Account account, Throwable failure) {
    account.onNoPromise(
        failure instanceof RejectedExecutionException ? Denied.OVERLOADED : Denied.UNAVAILABLE);
    failed.add(() -> proceed(account));
  }

  private void enterInNote(
      Account account, RecordPromise<Stays> promise, Stays stays, boolean isRebuilt) {
    account.onPromised(stays, isRebuilt);
    promised.add(new Promised(account, promise, stays));
    saveNoteSoon();
  }

  private void saveNoteSoon() {
    if (!isSaving) {
      isSaving = true;
      afterTheMailbox(this::saveNote);
    }
  }

  private void saveNote() {
    List<Promised> batch = List.copyOf(promised);
    promised.clear();
    if (isClosed()) {
      var _ = note.remindEvery(self, RESUME, BETWEEN_REMINDERS, new ClerkMessage.Resume());
    }
    note.saveAside(
        self,
        presentNote(),
        _ -> {
          isSaving = false;
          if (!promised.isEmpty()) {
            saveNoteSoon();
          }
          batch.forEach(this::onNoted);
        });
  }

  private void onNoted(Promised pass) {
    if (pass.account().isAhead()) {
      ahead.put(pass.account(), new Kept(pass, office.nanoTime() + FOR_A_RETRY));
    } else {
      commit(pass);
    }
  }

  private Note presentNote() {
    var unfinished = HashMap.<String, Long>newHashMap(accounts.size());
    for (Account account : accounts.values()) {
      if (account.belongsInTheNote()) {
        unfinished.put(account.user(), account.finished());
      }
    }
    return new Note(Map.copyOf(unfinished));
  }

  private void commit(Promised pass) {
    Account account = pass.account();
    Round round = account.decide(pass.stays());
    CompletableFuture<RecordCommit> committed;
    try {
      committed = pass.promise().commit(round.stays.version() == 0 ? Stays.NONE : round.stays);
    } catch (SavedStateException refusal) { // One record must not stop the others.
      LOG.error("The record of '{}' cannot be stored", account.user(), refusal);
      onNoPromise(account, refusal);
      return;
    }
    self.onComplete(
        committed,
        commit -> {
          if (round.invitesARetry && kept.size() < MOST_KEPT) {
            var next = new Promised(account, pass.promise(), round.stays);
            kept.put(account, new Kept(next, office.nanoTime() + FOR_A_RETRY));
          }
          onCommit(account, round, commit);
        },
        failure -> {
          if (WARNINGS.admits(office.nanoTime())) {
            LOG.warn("A user's record has to be written again: {}", failure.getMessage());
          }
          account.onNoCommit();
          failed.add(() -> proceed(account));
        });
  }

  private void onCommit(Account account, Round round, RecordCommit commit) {
    account.onCommitted(round);
    round.unwritten = round.rooms.size();
    Runnable onWritten =
        () -> {
          round.unwritten--;
          proceed(account);
        };
    for (String room : round.rooms) {
      listing.set(room, account.user(), round.stays.open().containsKey(room), onWritten);
    }
    flushSoon();
    if (!commit.hasThreeCopies() && !round.revisions.isEmpty()) {
      round.unwritten++;
      keepSpares(account.user(), round, onWritten);
    }
    if (commit.hasThreeCopies() && !round.sweeps.isEmpty()) {
      self.onComplete(
          office.sparesOf(account.user()).clear().outcome(),
          _ -> round.sweeps.forEach(it -> it.send(true)));
    } else {
      round.sweeps.forEach(it -> it.send(false));
    }
    round.isSpread = round.revisions.isEmpty();
    if (!round.isSpread) {
      spread(account, round);
    }
    proceed(account);
  }

  private void spread(Account account, Round round) {
    self.onComplete(
        office.spread(round.revisions),
        isSpread -> {
          round.isSpread = isSpread;
          if (isSpread) {
            proceed(account);
          } else {
            failed.add(() -> spread(account, round));
          }
        });
  }

  private void keepSpares(String user, Round round, Runnable then) {
    self.onComplete(
        office.sparesOf(user).addAll(round.revisions).outcome(),
        outcome -> {
          if (outcome instanceof WriteOutcome.Acknowledged) {
            then.run();
          } else {
            failed.add(() -> keepSpares(user, round, then));
          }
        });
  }

  private void flushSoon() {
    if (!isFlushDue) {
      isFlushDue = true;
      afterTheMailbox(
          () -> {
            isFlushDue = false;
            listing.flush();
          });
    }
  }

  /** It is a callback, since a move waits for those and not for mail. */
  private void afterTheMailbox(Runnable step) {
    self.onComplete(CompletableFuture.completedFuture(true), _ -> step.run());
  }

  private void look() {
    List<Runnable> steps = List.copyOf(failed);
    failed.clear();
    steps.forEach(Runnable::run);
    while (!kept.isEmpty() && office.nanoTime() - kept.firstEntry().getValue().until() > 0) {
      dropIfClosed(kept.pollFirstEntry().getKey());
    }
    while (!ahead.isEmpty() && office.nanoTime() - ahead.firstEntry().getValue().until() > 0) {
      commit(ahead.pollFirstEntry().getValue().pass());
    }
    listing.retry();
    joins.expire();
    warnOfDelay();
    admitJoins();
    if (accounts.isEmpty() && !note.get().unfinished().isEmpty()) {
      saveNoteSoon();
    } else if (mayStop()) {
      self.idleTimeout(Duration.ZERO); // Only a stop in onIdle loses no message.
    }
  }

  private void warnOfDelay() {
    accounts.values().stream()
        .limit(LOOKED_AT)
        .flatMap(account -> account.obstacle().stream())
        .findFirst()
        .filter(_ -> WARNINGS.admits(office.nanoTime()))
        .ifPresent(it -> LOG.warn("A change of membership has waited for 2 s for {}", it));
  }

  private boolean mayStop() {
    return accounts.isEmpty()
        && joins.isEmpty()
        && !isSaving
        && office.nanoTime() - busyAt >= LINGER.toNanos();
  }

  /** Whether no run has saved a note since the last one that stopped for being idle. */
  private boolean isClosed() {
    return note.reminders().isEmpty();
  }
}
