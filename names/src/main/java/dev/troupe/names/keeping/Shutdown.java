package dev.troupe.names.keeping;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.names.Kept;
import dev.troupe.names.site.Site;
import dev.troupe.process.NodeId;
import dev.troupe.process.Reason;
import dev.troupe.process.runtime.StopRequest;
import dev.troupe.process.time.Clock;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The graceful shutdown of one kept process. Its senders are recalled, so that new messages by name
 * wait for its successor, and it stops once it has finished its work.
 *
 * <p>Invariant: the process stops for the given reason only if it has handled every message that
 * was sent to it by name, and has run every callback. If {@linkplain Headway its time} runs out
 * first, it stops with {@link Kept#UNFINISHED}, or is killed.
 *
 * <p>The work may itself depend on a message that is waiting, as when two processes that have asked
 * each other are moved at once. So if the process gets no further, waiting messages are let in, and
 * a new round begins. But those may bring new work, so two times in three it lets in only the
 * senders that are finishing too, or have a reply stuck behind their messages. All are also let in
 * before they would have waited too long. Such a sender need not wait for the process to get stuck:
 * its node asks for a hurry, and it is let in at once.
 *
 * <p>A process that is behind would never catch up that way. So while it works off its mailbox, or
 * is getting on in overtime, the other senders are turned away, which gives them their time anew.
 * But if its work {@linkplain NeedForMail needs their messages}, all are let in as soon as it is
 * stuck again, and once that is certain, they may go on sending for a moment.
 *
 * <p>Nor may they wait too long for the process's own last sends, which can be for a name that is
 * out of reach. The process then {@linkplain Worker#makeWay makes way}.
 */
final class Shutdown {
  private static final long FIRST_CHECK = Duration.ofMillis(50).toNanos();
  private static final long SLOWEST_CHECKS = Duration.ofSeconds(3).toNanos();
  static final long LONGEST_WAIT = Seeker.PATIENCE.minusSeconds(3).toNanos();

  private static final Duration CHECKS_WHILE_ENDING = Duration.ofMillis(500);
  private static final Duration CHECKS_WHILE_NEEDED = Duration.ofMillis(5);
  private static final Duration OPEN_FOR_MAIL = Duration.ofMillis(300);
  private static final int STALLS_PER_FULL_ADMISSION = 3;

  /** With less than this left of its time, a process may well drop what it is given. */
  private static final long LAST_STRETCH = Duration.ofSeconds(1).toNanos();

  /** From the end of its time until it is killed. */
  static final Duration FOR_STOP_HOOK = Duration.ofSeconds(5);

  private final Ward ward;
  private final Site site;
  private final Reason reason;
  private final Runnable then;
  private final NeedForMail needForMail = new NeedForMail();
  private Runnable whenWaiting = () -> {};
  private @Nullable Runnable onCalledOff;

  private long began;
  private long allowance;
  private Headway headway = new Headway(0, 0);
  private long betweenChecks = FIRST_CHECK;

  /** No sender that is waiting now was waiting then. */
  private long noneWaitedAt;

  /** When the waiting senders were last let in or turned away. */
  private long answeredAt;

  /** Whether senders that were not let in may be on their way to ask again. */
  private boolean turnedAway;

  /** The nodes that have asked it to hurry since the last admission. */
  private final Set<NodeId> needing = new HashSet<>(0);

  private long neededSince;
  private long pauseForMail = FIRST_CHECK;

  /** Counted from {@link #began}. */
  private long nextTurnForMail;

  /** Null while the senders are being recalled. */
  private @Nullable StopRequest request;

  private int stalls;
  private int leastWorkLeft = StopRequest.IN_MAILBOX;
  private boolean recalled;
  private boolean cancelled;
  private boolean wasEnding;

  /** It may stop of idleness at any moment, until it has come to a request of this shutdown. */
  private boolean passivating;

  private Host.@Nullable Scheduled timer;
  private Host.@Nullable Scheduled neededTimer;

  /** Null until its time has run out. */
  private Host.@Nullable Scheduled killer;

  /** {@code then} runs once the process is dead, and all that was sent by name has arrived. */
  Shutdown(Ward ward, Reason reason, Runnable then) {
    this.ward = ward;
    this.site = ward.keeper.site;
    this.reason = reason;
    this.then = then;
  }

  /** {@code whenWaiting} runs if the process has worked off its mailbox, but cannot stop yet. */
  void start(Duration timeout, Runnable whenWaiting) {
    this.whenWaiting = whenWaiting;
    began = site.now();
    noneWaitedAt = began;
    answeredAt = began;
    allowance = Clock.nanos(timeout);
    headway = new Headway(began, allowance);
    beginRound();
  }

  /**
   * Makes this a shutdown that nobody needs. Instead of holding senders up for long or cutting work
   * short, it is called off, and {@code onCalledOff} runs. Call it before {@link #start}.
   */
  void makeOptional(Runnable onCalledOff) {
    this.onCalledOff = onCalledOff;
  }

  /** Says whether the process is acting on a passivation that it was too late to call off. */
  void setPassivating(boolean passivating) {
    this.passivating = passivating;
  }

  boolean isPassivating() {
    return passivating;
  }

  /** Whether the process is not yet due to be killed. */
  boolean hasTime() {
    return headway.timeLeft(site.now()) + FOR_STOP_HOOK.toNanos() > 0;
  }

  /** Whether its senders have been recalled, and it has yet to work off its mailbox. */
  boolean awaitsBacklog() {
    return request != null && request.workLeft() == StopRequest.IN_MAILBOX;
  }

  /**
   * Whether to let senders in because a handler is in a receive. They may bring more such work, so
   * the pauses double until the process can work off its mailbox in one.
   */
  boolean takeTurnForMail() {
    if (request == null || !request.awaitsMail() || site.now() - began < nextTurnForMail) {
      return false;
    }
    nextTurnForMail = site.now() - began + pauseForMail;
    pauseForMail *= 2;
    return true;
  }

  void onDeath() {
    cancelTimers();
    if (recalled) {
      then.run();
    }
  }

  void cancel() {
    cancelled = true;
    cancelTimers();
  }

  /** See {@link dev.troupe.names.wire.Question.Hurry}. */
  void onNeededBy(NodeId node) {
    neededSince = needing.isEmpty() ? site.now() : neededSince;
    needing.add(node);
    if (neededTimer == null) {
      checkNeed();
    }
  }

  private void beginRound() {
    recalled = false;
    request = null;
    ward.keeper.aliases.recall(ward, this::onRecalled);
  }

  private void beginRoundUnlessCancelled() {
    if (!cancelled) {
      beginRound();
    }
  }

  private void onRecalled() {
    recalled = true;
    Worker worker = ward.worker();
    if (cancelled) {
      return;
    }
    if (worker == null) {
      then.run();
      return;
    }
    StopRequest asked = worker.stopWhenFinished(reason);
    request = asked;
    // A message that is being decoded counts as work in the mailbox, and has the same time.
    worker.afterArrivals(
        () -> {
          if (request == asked && !cancelled) {
            asked.submit();
          }
        });
    if (timer == null) {
      checkLater(worker);
    }
  }

  /** At random times, so that of two processes that wait for each other, one gives way first. */
  private void checkLater(Worker worker) {
    long longest = request == null || needForMail.isOnTrial() ? FIRST_CHECK : betweenChecks;
    long delay = site.random().nextLong(longest / 2, longest);
    long left = Math.max(FIRST_CHECK, headway.timeLeft(site.now()));
    timer = site.after(Duration.ofNanos(Math.min(delay, left)), () -> check(worker));
  }

  private void check(Worker worker) {
    if (!hasWaitingSenders() && !turnedAway) {
      noneWaitedAt = site.now();
    }
    if (request == null) {
      checkLater(worker);
      return;
    }
    if (!ward.keeper.isClosing()) { // A node that closes does not wait for more.
      headway.look(request, site.now(), needForMail.isLikely());
    }
    if (onCalledOff != null
        && (headway.isInOvertime(site.now()) || isOverdueAfter(SLOWEST_CHECKS))
        && !ward.keeper.isClosing()
        && withdraw()) {
      request.callOff();
      cancel();
      onCalledOff.run();
      return;
    }
    if (headway.timeLeft(site.now()) <= 0) {
      if (reason.equals(Kept.MOVED)) {
        worker.blameTheMove();
      }
      worker.stopAfterBacklog(Kept.UNFINISHED);
      killer = site.after(FOR_STOP_HOOK, () -> cutOff(worker));
    }
    if (killer != null || !worker.isAlive()) {
      checkEnding(worker);
      return;
    }
    if (needForMail.look(request.workDone())) {
      checkLater(worker);
      return;
    }
    if (needForMail.isRenewed()) {
      betweenChecks = FIRST_CHECK;
    }
    int workLeft = request.workLeft();
    boolean waiting = workLeft != StopRequest.IN_MAILBOX;
    boolean stalled = waiting && workLeft >= leastWorkLeft;
    leastWorkLeft = Math.min(leastWorkLeft, workLeft);
    if (stalled || !waiting) {
      betweenChecks = Math.min(SLOWEST_CHECKS, 2 * betweenChecks);
    }
    if (waiting) {
      whenWaiting.run();
    }
    boolean isBehind = (!waiting && !request.awaitsMail()) || isCatchingUp();
    boolean overdue =
        isOverdueAfter(betweenChecks)
            && (!isBehind || site.now() + betweenChecks - answeredAt > LONGEST_WAIT);
    if ((stalled || overdue) && !leavesSendersToSuccessor() && hasWaitingSenders() && withdraw()) {
      leastWorkLeft = StopRequest.IN_MAILBOX;
      timer = null;
      answeredAt = site.now();
      boolean all =
          !isBehind
              && (++stalls % STALLS_PER_FULL_ADMISSION == 0 || overdue || needForMail.isLikely());
      if (all && stalled) {
        needForMail.beginTrial();
      }
      admit(all, !isCatchingUp());
    } else {
      checkLater(worker);
    }
  }

  /**
   * A process that has no work left lets nobody in, since its successor is about to. But it does if
   * that is slow to come: a recall may wait for a lost node, and a handler may be long.
   */
  private void checkNeed() {
    neededTimer = null;
    if (needing.isEmpty() || killer != null || cancelled || ward.worker() == null) {
      return;
    }
    boolean hasWork = request != null && request.workLeft() != StopRequest.IN_MAILBOX;
    if ((hasWork || site.now() - neededSince > FIRST_CHECK)
        && isNeededByAWaitingSender()
        && withdraw()) {
      admit(false, true);
    } else {
      neededTimer = site.after(CHECKS_WHILE_NEEDED, this::checkNeed);
    }
  }

  private boolean hasWaitingSenders() {
    return ward.hasWaitingSenders() || !ward.keeper.aliases.waitingFor(ward).isEmpty();
  }

  private boolean isNeededByAWaitingSender() {
    return ward.waitingSenders().stream().anyMatch(sender -> needing.contains(sender.node()))
        || ward.keeper.aliases.waitingFor(ward).stream().anyMatch(needing::contains);
  }

  /** Returns true if the process is sure to handle messages that are let in now. */
  private boolean withdraw() {
    passivating &= request == null || request.workLeft() == StopRequest.IN_MAILBOX;
    return !passivating && (request == null || request.withdraw());
  }

  private boolean isCatchingUp() {
    return !needForMail.isLikely()
        && headway.isInOvertime(site.now())
        && headway.isGettingOn(site.now());
  }

  private void admit(boolean all, boolean byAliases) {
    needing.clear();
    turnedAway = !all;
    noneWaitedAt = all ? site.now() : noneWaitedAt;
    ward.admitWaitingSenders(all);
    if (byAliases) {
      ward.keeper.aliases.admit(ward);
    }
    if (request == null) {
      ward.keeper.aliases.recall(ward, () -> {}); // The open recall waits for these too.
    } else if (all && needForMail.isCertain()) {
      recalled = false;
      request = null;
      site.after(OPEN_FOR_MAIL, this::beginRoundUnlessCancelled);
    } else {
      beginRound();
    }
  }

  /** A process that is dead and has not been reported so is waiting for its last sends. */
  private void checkEnding(Worker worker) {
    if (!ward.hasWaitingSenders() && wasEnding) {
      noneWaitedAt = site.now();
    } else if (wasEnding && isOverdueAfter(0)) {
      worker.makeWay();
    }
    wasEnding = !worker.isAlive();
    timer = site.after(CHECKS_WHILE_ENDING, () -> checkEnding(worker));
  }

  /** One that has ended just in time is not killed, and its last sends have the usual chance. */
  private void cutOff(Worker worker) {
    if (worker.isAlive()) {
      worker.evict(Reason.KILLED);
    } else if (worker.hasFreshLastSends()) {
      killer = site.after(CHECKS_WHILE_ENDING, () -> cutOff(worker));
    } else {
      worker.makeWay();
    }
  }

  /** Whether its time is nearly up, and the senders can wait until it is. */
  private boolean leavesSendersToSuccessor() {
    long left = headway.timeLeft(site.now());
    return left < Math.min(LAST_STRETCH, allowance / 10) && !isOverdueAfter(left + FIRST_CHECK);
  }

  private boolean isOverdueAfter(long delay) {
    return site.now() + delay - noneWaitedAt > LONGEST_WAIT;
  }

  private void cancelTimers() {
    if (killer != null) {
      killer.cancel();
    }
    if (timer != null) {
      timer.cancel();
    }
  }
}
