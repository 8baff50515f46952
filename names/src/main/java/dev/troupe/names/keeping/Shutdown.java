package dev.troupe.names.keeping;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.names.Kept;
import dev.troupe.names.rpc.NamesRpc;
import dev.troupe.names.rpc.NamesTiming;
import dev.troupe.process.NodeId;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.StopRequest;
import dev.troupe.process.time.Clock;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The graceful shutdown of one kept process, in tries.
 *
 * <p>Invariant: the process stops for the given reason only if it has handled every message that
 * was sent to it by name, and has run every callback. No sender waits for that work for longer than
 * {@link NamesTiming#TRY}.
 *
 * <p>A try recalls the senders, and commits once all have answered and the process has no work. If
 * a sender has waited too long before that, the try is called off and all send as usual, until the
 * process has caught up. The work may depend on a waiting message, as when two processes that have
 * asked each other move at once. So a sender that asks for a hurry is let in during the try.
 *
 * <p>If the work makes no {@link ShutdownProgress} for half the stop timeout, the last try commits
 * although work is left. After the whole timeout the process stops with {@link Kept#UNFINISHED}, or
 * is killed. In a move, the messages that it has not handled are then {@link Inheritances}.
 */
final class Shutdown {
  private static final long FIRST_LOOK = Duration.ofMillis(50).toNanos();
  private static final long SLOWEST_LOOKS = Duration.ofMillis(500).toNanos();
  private static final Duration LOOKS_IN_A_HURRY = Duration.ofMillis(5);

  private enum State {
    /** A try waits for the senders' answers. */
    RECALLING,
    /** A try waits for the process. */
    FINISHING,
    /** A try has been called off. */
    OPEN,
    COMMITTED,
    CANCELLED
  }

  private final Activation activation;
  private final NamesRpc rpc;
  private final Reason reason;
  private final Runnable then;
  private final ShutdownProgress progress;
  private final boolean beganWhileClosing;
  private Runnable whenWaiting = () -> {};
  private @Nullable Runnable onGivenUp;

  private State state = State.RECALLING;
  private boolean isRecallOpen;

  /** Whether the present try has let senders in, and so has had to recall them again. */
  private boolean hasLetIn;

  private long timeout;

  /** How long the work may stall before the last try. */
  private long beforeLastTry;

  /** Whether the next recall that is answered commits. */
  private boolean isLastTryDue;

  /** Whether the present try was begun as the last, and so waits only for the recall. */
  private boolean isLastTry;

  private long committedAt;

  /** When it is cut short, however well it gets on. */
  private long endsAt = Long.MAX_VALUE;

  /** What {@link EntityProcess#handled} will be once the work that it had at first is done. */
  private int endOfFirstBacklog;

  /** The latest. It has been withdrawn unless the state is FINISHING or COMMITTED. */
  private @Nullable StopRequest request;

  /** The nodes that have asked for a hurry, and have yet to be let in. */
  private final Set<NodeId> hurrying = new HashSet<>(0);

  private long hurriedAt;
  private long betweenLooks = FIRST_LOOK;
  private Host.@Nullable Scheduled timer;
  private Host.@Nullable Scheduled hurryTimer;

  /** Null until a sender has had to wait for the present try. */
  private Host.@Nullable Scheduled patience;

  /** {@code then} runs once the process is dead, and all that was sent by name has arrived. */
  Shutdown(Activation activation, Reason reason, Runnable then) {
    this.activation = activation;
    this.rpc = activation.entityHost.rpc;
    this.reason = reason;
    this.then = then;
    progress = new ShutdownProgress(rpc.now());
    beganWhileClosing = activation.entityHost.isClosing();
  }

  /** {@code whenWaiting} runs, perhaps often, if the process is not about to stop. */
  void start(Duration stopTimeout, Runnable whenWaiting) {
    this.whenWaiting = whenWaiting;
    timeout = Clock.nanos(stopTimeout);
    // At random, so that of two processes that need each other, one is still there for the other.
    beforeLastTry = timeout / 2 - rpc.random().nextLong(timeout / 10 + 1);
    if (activation.worker() instanceof EntityProcess worker) {
      progress.onWork(worker.work(), rpc.now());
      endOfFirstBacklog = worker.handled() + worker.work();
      lookLater(worker);
    }
    beginTry();
    if (activation.hasWaitingSenders()
        || !activation.entityHost.aliases.waitingFor(activation).isEmpty()) {
      onSenderWaits();
    }
  }

  /**
   * Makes this a shutdown that nobody needs. It has no last try: it is given up instead, and {@code
   * onGivenUp} runs. Call it before {@link #start}.
   */
  void makeOptional(Runnable onGivenUp) {
    this.onGivenUp = onGivenUp;
  }

  /** Makes the first try the last, for a process that stops anyway. Call it before the start. */
  void skipTries() {
    isLastTryDue = true;
  }

  /** Whether senders may use the process as usual. */
  boolean isOpen() {
    return state == State.OPEN;
  }

  /** Whether every recall is answered, and the process will be offered to nobody again. */
  boolean isCommitted() {
    return state == State.COMMITTED;
  }

  void onSenderWaits() {
    if (patience == null && isTrying()) {
      long longest = (isLastTry ? NamesTiming.LAST_TRY : NamesTiming.TRY).toNanos();
      // At random, so that of two processes that wait for each other, one gives way first.
      long delay = rpc.random().nextLong(longest * 3 / 4, longest);
      patience = rpc.after(Duration.ofNanos(delay), this::callOffTry);
    }
  }

  /** A sender has waited too long. This does nothing between tries, or after the commit. */
  void callOffTry() {
    if (withdraw()) {
      state = State.OPEN;
      endTry();
      whenWaiting.run();
      activation.serve();
    }
  }

  /** See {@link dev.troupe.names.wire.NamesQuestion.Hurry}. */
  void onHurriedBy(NodeId node) {
    hurriedAt = hurrying.isEmpty() ? rpc.now() : hurriedAt;
    hurrying.add(node);
    if (hurryTimer == null) {
      letInIfHurried();
    }
  }

  /** Its successor's node is closing. */
  void hasten() {
    endsAt = Math.min(endsAt, rpc.now() + NamesTiming.HASTENED.toNanos());
  }

  void onDeath() {
    cancel(timer);
    isLastTryDue = true;
    switch (state) {
      case OPEN -> beginTry();
      case FINISHING, COMMITTED -> {
        commit();
        then.run();
      }
      case RECALLING, CANCELLED -> {}
    }
  }

  void cancel() {
    state = State.CANCELLED;
    cancel(timer);
    endTry();
  }

  private void beginTry() {
    isLastTry = isLastTryDue;
    hasLetIn = false;
    recall();
  }

  private void recall() {
    state = State.RECALLING;
    Runnable onAnswered = isRecallOpen ? () -> {} : this::onRecalled; // It joins an open one.
    isRecallOpen = true;
    activation.entityHost.aliases.recall(activation, onAnswered);
  }

  private void onRecalled() {
    isRecallOpen = false;
    if (state == State.OPEN
        && hasLetIn
        && !isLastTryDue
        && activation.worker() instanceof EntityProcess worker) {
      awaitCatchingUp(worker);
    } else if (state == State.OPEN) {
      beginTry(); // The last one failed for a slow node, which says nothing of the work.
    } else if (state == State.RECALLING && activation.worker() instanceof EntityProcess worker) {
      askToStop(worker);
    } else if (state == State.RECALLING) {
      commit();
      then.run();
    }
  }

  private void askToStop(EntityProcess worker) {
    state = State.FINISHING;
    StopRequest asked = worker.stopWhenFinished(reason, this::onFinished);
    request = asked;
    if (isLastTryDue) {
      commit();
    }
    // A message that is being decoded counts as work in the mailbox.
    worker.afterArrivals(
        () -> {
          if (request == asked && state != State.CANCELLED) {
            asked.submit();
          }
        });
  }

  /** A request that is withdrawn from the start only tells when the process has no work. */
  private void awaitCatchingUp(EntityProcess worker) {
    StopRequest probe = worker.stopWhenFinished(reason, this::onFinished);
    request = probe;
    if (probe.withdraw()) {
      probe.submit();
    }
  }

  private void onFinished(StopRequest finished) {
    if (finished == request && state == State.FINISHING) {
      commit();
    } else if (finished == request && state == State.OPEN && !isRecallOpen) {
      beginTry();
    }
  }

  private void commit() {
    if (state != State.COMMITTED) {
      state = State.COMMITTED;
      committedAt = rpc.now();
      endTry();
      activation.entityHost.aliases.serve(activation);
    }
  }

  private void endTry() {
    cancel(patience);
    patience = null;
    hurrying.clear();
  }

  /** A process that may have no work left lets nobody in at first, since its successor is near. */
  private void letInIfHurried() {
    hurryTimer = null;
    if (hurrying.isEmpty() || !isTrying() || isLastTry) {
      hurrying.clear();
    } else if ((isWaitingForWork() || rpc.now() - hurriedAt > NamesTiming.HURRY.toNanos())
        && isAnyHurrierWaiting()
        && withdraw()) {
      hurrying.clear();
      hasLetIn = true;
      activation.admitHurriedSenders();
      recall();
    } else {
      hurryTimer = rpc.after(LOOKS_IN_A_HURRY, this::letInIfHurried);
    }
  }

  private boolean isAnyHurrierWaiting() {
    return activation.waitingSenders().stream().anyMatch(sender -> hurrying.contains(sender.node()))
        || activation.entityHost.aliases.waitingFor(activation).stream()
            .anyMatch(hurrying::contains);
  }

  /** Whether it has worked off its mailbox in this try, and has callbacks or postponed messages. */
  private boolean isWaitingForWork() {
    return (state == State.FINISHING || state == State.COMMITTED)
        && request != null
        && request.workLeft() < StopRequest.IN_MAILBOX;
  }

  private boolean isTrying() {
    return state == State.RECALLING || state == State.FINISHING;
  }

  /** Returns true if the process is sure to handle messages that are let in now. */
  private boolean withdraw() {
    return state == State.RECALLING
        || (state == State.FINISHING && request != null && request.withdraw());
  }

  private void lookLater(EntityProcess worker) {
    timer = rpc.after(Duration.ofNanos(betweenLooks), () -> look(worker));
    betweenLooks = Math.min(2 * betweenLooks, Math.clamp(timeout / 20, FIRST_LOOK, SLOWEST_LOOKS));
  }

  private void look(EntityProcess worker) {
    long now = rpc.now();
    boolean isClosing = activation.entityHost.isClosing();
    if (!isClosing) { // A node that closes does not wait for more.
      progress.onWork(worker.work(), now);
      if (state == State.COMMITTED && request != null) {
        progress.onOwed(request.workLeft(), now);
      } else if (onGivenUp == null && !worker.registeredNames().isEmpty()) {
        // They have no successor, so a last try would turn their senders away until the end.
        progress.onFirstBacklog(Math.max(0, endOfFirstBacklog - worker.handled()), now);
      }
    }
    if (isWaitingForWork()) {
      whenWaiting.run();
    }
    long stalled = progress.stalledFor(now);
    long allowed = isClosing ? Math.min(timeout, NamesTiming.WORK_IN_A_CLOSE.toNanos()) : timeout;
    boolean isOverdue = stalled >= allowed && now - committedAt >= allowed / 2;
    if (state == State.COMMITTED && (isOverdue || (now >= endsAt && !worker.isInStopHook()))) {
      cutShort(worker);
      return;
    }
    lookLater(worker);
    if (!isLastTryDue && (stalled >= beforeLastTry || isClosing != beganWhileClosing)) {
      onLastTryDue(isClosing || activation.succession != null ? null : onGivenUp);
    }
  }

  private void onLastTryDue(@Nullable Runnable instead) {
    if (instead != null && (state == State.OPEN || withdraw())) {
      if (request != null) {
        request.callOff();
      }
      cancel();
      instead.run();
      return;
    }
    isLastTryDue = true;
    if (state == State.FINISHING) {
      commit();
    } else if (state == State.OPEN && !isRecallOpen) {
      beginTry();
    }
  }

  private void cutShort(EntityProcess worker) {
    if (reason.equals(Kept.MOVED)) {
      worker.blameTheMove();
    }
    if (activation.phase instanceof EntityDeparture departure && departure.mayPassMailOn()) {
      activation.entityHost.inheritances.add(activation, worker.cutShort(Kept.UNFINISHED));
    } else {
      worker.stopAfterBacklog(Kept.UNFINISHED);
    }
    timer = rpc.after(NamesTiming.STOP_HOOK, () -> worker.evict(Reason.KILLED));
  }

  private static void cancel(Host.@Nullable Scheduled scheduled) {
    if (scheduled != null) {
      scheduled.cancel();
    }
  }
}
