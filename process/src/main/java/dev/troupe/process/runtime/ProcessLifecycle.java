package dev.troupe.process.runtime;

import dev.troupe.process.Exit;
import dev.troupe.process.KilledError;
import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.WorkClass;
import dev.troupe.process.message.Messages;
import dev.troupe.process.schedule.Fields;
import dev.troupe.process.schedule.TaskThread;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.Attachment;
import dev.troupe.process.spi.Moves;
import dev.troupe.process.spi.SenderOutbox;
import dev.troupe.process.spi.Watch;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How a process is bound to others, and how it dies: links, ties, attachments and the exit cleanup.
 *
 * <p>Invariant: a local link is at both ends or at neither, until one end is buried. Both ends
 * change under both locks, which are taken in the order of their numbers.
 *
 * <p>The news of a death is the process's last send. So it is buried only when its {@link
 * SenderOutbox} is empty, however it ends. What waits there is dropped only if the process has lost
 * its name or its node, or if a look-up takes too long. {@code NORMAL} is then not its reason.
 */
abstract class ProcessLifecycle<M> extends Mailbox<M> {
  private static final VarHandle FATE = Fields.handle(MethodHandles.lookup(), "fate", Reason.class);
  private static final VarHandle RUNNER =
      Fields.handle(MethodHandles.lookup(), "runner", int.class);

  /** Unlike the process that it was linked to, this one has not finished its work. */
  private static final Reason OTHERS_SENDS_DROPPED =
      new Reason.Failed("the last messages of a linked process were dropped");

  /** In place of a worker's number: somebody is sending on this process's behalf. */
  private static final int STAND_IN = -1;

  /** The process that spawned this one with a link. The dead forget it, to keep no ancestors. */
  @Nullable AnyPid<?> parent;

  /** Why the process died; null while it lives. */
  private volatile @Nullable Reason fate;

  /** The number of the worker that runs this process now, or 0. */
  private volatile int runner;

  private volatile @Nullable Attachment attached;

  /** See {@link LinkSet}. */
  private @Nullable Object links;

  private @Nullable Tie ties;
  private boolean trapping;

  /** Null until a message of its has been dropped, or a name that it monitors has gone. */
  private volatile @Nullable UnheardDrops unheardDrops;

  /** Whether its death began on another node. It is set before {@code fate}, which publishes it. */
  private boolean victimOfAnotherNode;

  /** Like {@link #victimOfAnotherNode}, it is set before the fate. */
  private boolean victimOfALink;

  /** Whether it is a supervisor that has given up, or dies through links from one. */
  private boolean escalates;

  /** Whether even what it has already sent must not leave its outbox. */
  private volatile boolean isSilenced;

  /**
   * Its stop hook runs, for an orderly reason. That hook may well end the processes it is linked
   * to.
   */
  volatile boolean stoppingInOrder;

  /** Whether {@link LeftMail} is attached. Each handler is preceded by a look at this. */
  private volatile boolean isCutShort;

  ProcessLifecycle(EngineCore engine, MailboxLimit limit, @Nullable AnyPid<?> parent) {
    super(engine, limit);
    this.parent = parent;
  }

  /** Stops whatever the process is running. Called once, by the thread that fixed its fate. */
  abstract void onTerminated();

  /** The process is gone and its names are free, but nobody has been told yet. */
  abstract void onBuried(Reason reason);

  final void beginTurnOn(TaskThread worker) {
    runner = worker.number();
  }

  final void endTurn() {
    RUNNER.setRelease(this, 0);
  }

  /**
   * Lets the calling thread send in this process's place, briefly. That needs what a send of its
   * own would need: a turn, a life, no objection, and nothing ahead in an outbox. An exit cleanup
   * waits for {@link #endStandIn}, so what is sent comes before the news of the death.
   */
  final boolean beginStandIn() {
    if (!claim()) {
      return false;
    }
    runner = STAND_IN;
    Attachment held = attached;
    Reason objection = held == null ? null : held.veto();
    boolean may = objection == null && fate == null && outbox() == null;
    if (!may) {
      endStandIn();
    }
    if (objection != null) {
      terminate(objection);
    }
    return may;
  }

  final void endStandIn() {
    endTurn();
    rest();
  }

  final boolean isRunning() {
    return runner > 0;
  }

  /** The turn that is running this process, or was a moment ago. */
  final @Nullable Turn turn() {
    int number = runner;
    TaskThread worker = number <= 0 ? null : engine.scheduler.worker(number);
    return worker != null && worker.local() instanceof Turn turn ? turn : null;
  }

  final boolean isAlive() {
    return fate == null;
  }

  @Override
  public final boolean hasEndedAbnormally() {
    return fate instanceof Reason reason && reason != Reason.NORMAL;
  }

  @Override
  public final void blameAnotherNode() {
    if (fate == null) {
      victimOfAnotherNode = true;
    }
  }

  @Override
  public final boolean isVictimOfAnotherNode() {
    return fate != null && victimOfAnotherNode;
  }

  @Override
  public final boolean isVictimOfALink() {
    return fate != null && victimOfALink;
  }

  @Override
  public final void escalate() {
    escalates = true;
  }

  @Override
  public final boolean isVictimOfAnEscalation() {
    return isVictimOfALink() && escalates;
  }

  final void requireAlive() {
    if (fate != null) {
      throw new KilledError(this);
    }
  }

  /** Whether the process lives and none of its attachments objects. One that does ends it. */
  public final boolean mayAct() {
    Attachment held = attached;
    Reason objection = held == null ? null : held.veto();
    if (objection != null) {
      terminate(objection);
    }
    return fate == null;
  }

  /** Like {@link #mayAct}, for what waits in its outbox, which outlives it. */
  public final boolean mayDeliver() {
    var _ = mayAct();
    return !isSilenced;
  }

  final boolean deferIdle() {
    Attachment held = attached;
    return held != null && held.deferIdle();
  }

  final void onStopping() {
    if (attached instanceof Attachment held) {
      held.onStopping();
    }
  }

  final boolean stopsOnRequest() {
    Attachment held = attached;
    return held != null && held.requestsStops();
  }

  final boolean confirmsEnds() {
    return attached instanceof Attachment held && held.confirmsEnds();
  }

  final List<Attachment> attachments() {
    return CompositeAttachment.listOf(attached);
  }

  final @Nullable SenderOutbox outbox() {
    Attachment held = attached;
    return held == null ? null : held.outbox();
  }

  public final synchronized boolean attach(Attachment attachment) {
    if (fate != null) {
      return false;
    }
    attached = CompositeAttachment.with(attached, attachment);
    return true;
  }

  public final synchronized void detach(Attachment attachment) {
    attached = CompositeAttachment.without(attached, attachment);
  }

  final void cutShort(LeftMail left) {
    isCutShort = attach(left);
  }

  final @Nullable LeftMail leftMail() {
    if (isCutShort) {
      for (Attachment held : attachments()) {
        if (held instanceof LeftMail left) {
          return left;
        }
      }
    }
    return null;
  }

  private void closeMailbox() {
    if (leftMail() instanceof LeftMail left) {
      left.gather();
    }
    close();
  }

  final synchronized void tie(Tie tie) {
    tie.nextTie = ties;
    if (ties != null) {
      ties.previousTie = tie;
    }
    ties = tie;
  }

  final synchronized void untie(Tie tie) {
    if (isBuried()) {
      return;
    }
    if (ties == tie) {
      ties = tie.nextTie;
    }
    if (tie.previousTie != null) {
      tie.previousTie.nextTie = tie.nextTie;
    }
    if (tie.nextTie != null) {
      tie.nextTie.previousTie = tie.previousTie;
    }
    tie.previousTie = null;
    tie.nextTie = null;
  }

  final synchronized void trapExits(boolean trap) {
    trapping = trap;
  }

  /** From any thread, which may get an old value. */
  final boolean isTrapping() {
    return trapping;
  }

  final synchronized List<Pid<?>> links() {
    List<Pid<?>> copy = new ArrayList<>();
    LinkSet.forEach(links, copy::add);
    return copy;
  }

  /** The processes that this one is linked to or monitors. */
  final synchronized Set<AnyPid<?>> linkedOrWatched() {
    Set<AnyPid<?>> others = new LinkedHashSet<>();
    if (!isBuried()) {
      LinkSet.forEach(links, others::add);
      ties().stream().map(Tie::watched).filter(Objects::nonNull).forEach(others::add);
    }
    return others;
  }

  /** Whether the process gets messages under this cluster-wide name. */
  final boolean holds(String name) {
    return attachments().stream().anyMatch(held -> name.equals(held.clusterName()));
  }

  private synchronized List<Tie> ties() {
    List<Tie> all = new ArrayList<>();
    for (Tie tie = isBuried() ? null : ties; tie != null; tie = tie.nextTie) {
      all.add(tie);
    }
    return all;
  }

  /** The process's own request. */
  final void link(AnyPid<?> other) {
    if (other == this) {
      return;
    }
    boolean alive =
        other instanceof ProcessLifecycle<?> local
            ? local.inTurn(() -> withBothLocks(local, true))
            : !addLink(other) || other.linkFrom(this);
    if (!alive) {
      linkBroken(other, Reason.NO_PROCESS);
    }
  }

  /** The process's own request. */
  final void unlink(AnyPid<?> other) {
    if (other instanceof ProcessLifecycle<?> local) {
      local.inTurn(() -> withBothLocks(local, false));
    } else if (removeLink(other)) {
      other.unlinkFrom(this);
    }
  }

  @Override
  public final synchronized boolean linkFrom(AnyPid<?> other) {
    addLink(other);
    return !isBuried();
  }

  @Override
  public final void unlinkFrom(AnyPid<?> other) {
    removeLink(other);
  }

  @Override
  public final void linkBroken(AnyPid<?> other, Reason reason) {
    if (breakLink(other, reason, true) instanceof MailboxEntry budgeted) {
      engine.budget.onExit(budgeted);
    }
  }

  @Override
  public final void ownLinkBroken(AnyPid<?> other, Reason reason) {
    breakLink(other, reason, false);
  }

  /**
   * Acts under the lock, so that a link has no effect once {@link #unlink} has returned.
   *
   * @return the signal, if it has been added to the {@link UnreadExits}
   */
  private synchronized @Nullable MailboxEntry breakLink(
      AnyPid<?> other, Reason reason, boolean counts) {
    boolean beganElsewhere =
        !other.node().equals(node())
            || AnyPid.isVictimOfAnotherNode(other)
            || reason.equals(Reason.SENDS_DROPPED);
    if (!removeLink(other)) {
      return null;
    }
    if (fate == null && !trapping && !stoppingInOrder && reason != Reason.NORMAL) {
      victimOfALink = true;
      escalates = other instanceof ProcessLifecycle<?> local && local.escalates;
      beganElsewhere |= reason.equals(Moves.MOVED);
    }
    if (!trapsOrObeys(reason, beganElsewhere)) {
      return null;
    }
    MailboxEntry exit = MailboxEntry.notice(new Exit(other, reason));
    if (!counts) {
      post(exit);
      return null;
    }
    if (handOver(exit)) {
      return null;
    }
    engine.budget.exits.add(this, exit);
    pushAndWake(exit);
    return exit;
  }

  /** Anybody can send any number of these, so unlike a link's they count against the mailbox. */
  @Override
  public final void exitFrom(AnyPid<?> sender, Reason reason) {
    if (trapsOrObeys(reason, false)) {
      postCounted(new Exit(sender, reason), Messages.weigh(reason));
    }
  }

  /**
   * Returns true if the process traps this exit signal. Otherwise the signal has had its effect.
   */
  private synchronized boolean trapsOrObeys(Reason reason, boolean byDeathElsewhere) {
    if (engine.endsAll()) {
      // Everyone is about to end. A supervisor must not take the first to go for a failure.
      terminate(Reason.SHUTDOWN);
    } else if (trapping) {
      return true;
    } else if (reason != Reason.NORMAL) {
      if (byDeathElsewhere) {
        blameAnotherNode();
      }
      Reason own = reason.equals(Reason.SENDS_DROPPED) ? OTHERS_SENDS_DROPPED : reason;
      end(attached instanceof Attachment held ? held.deathBy(own) : own);
    }
    return false;
  }

  @Override
  public final void terminate(Reason reason) {
    if ((reason == Reason.NAME_LOST || engine.isClosed()) && !isSilenced) {
      isSilenced = true;
      if (fate != null && outbox() instanceof SenderOutbox outbox) {
        engine.execute(() -> outbox.release(this, reason)); // Its burial may be waiting for that.
      }
    }
    if (engine.isClosed() && attached instanceof UnconfirmedEnd unconfirmed) {
      unconfirmed.settle(false);
    }
    end(reason);
  }

  /** The exit cleanup is a task of its own, so a chain of a million links needs no stack. */
  private void end(Reason reason) {
    if (!die(reason)) {
      return;
    }
    if (reason == Reason.NAME_LOST) {
      // These die in a crowd, as when a partition takes half of a node's names.
      engine.execute(WorkClass.SIGNAL, () -> buryWhenStill(reason));
    } else {
      engine.execute(() -> buryWhenStill(reason));
    }
  }

  /**
   * The process's own way out, at the end of a turn. While its outbox empties it takes no mail, and
   * traps exit signals, so that only a kill changes its reason.
   */
  final void finish(Reason reason, @Nullable UnconfirmedEnd unconfirmed) {
    if (outbox() instanceof SenderOutbox outbox) {
      trapExits(true);
      closeMailbox();
      ties().forEach(Tie::cut);
      outbox.finish(() -> dieAndBury(reason, toldAfter(outbox, reason), unconfirmed));
    } else {
      dieAndBury(reason, toldAfter(null, reason), unconfirmed);
    }
  }

  final synchronized UnheardDrops unheardDrops() {
    UnheardDrops held = unheardDrops;
    if (held == null) {
      held = new UnheardDrops();
      unheardDrops = held;
    }
    return held;
  }

  /**
   * {@code NORMAL} tells a watcher that each message has left, or that the process knew otherwise.
   */
  private Reason toldAfter(@Nullable SenderOutbox emptied, Reason reason) {
    boolean hasDropped =
        (unheardDrops instanceof UnheardDrops drops && drops.hasAny())
            || (emptied != null && emptied.hasDroppedLastMessages());
    return reason == Reason.NORMAL && hasDropped ? Reason.SENDS_DROPPED : reason;
  }

  private void dieAndBury(Reason reason, Reason told, @Nullable UnconfirmedEnd unconfirmed) {
    if (die(told)) {
      bury(reason, told, unconfirmed);
    }
  }

  private boolean die(Reason reason) {
    if (!FATE.compareAndSet(this, null, reason)) {
      return false;
    }
    closeMailbox();
    engine.budget.exits.removeAll(this);
    onTerminated();
    return true;
  }

  private void buryWhenStill(Reason reason) {
    Turn last = turn();
    while (runner == STAND_IN || (last != null && last.isActing() && turn() == last)) {
      Thread.yield();
    }
    if (!isSilenced && outbox() instanceof SenderOutbox outbox) {
      onStopping();
      outbox.finish(() -> bury(reason, toldAfter(outbox, reason), null));
    } else {
      bury(reason, toldAfter(null, reason), null);
    }
  }

  /** Its attachments get the {@code reason}, and its watchers what is {@code told}. */
  private void bury(Reason reason, Reason told, @Nullable UnconfirmedEnd unconfirmed) {
    Attachment held;
    synchronized (this) {
      held = attached;
      attached = unconfirmed;
    }
    try {
      if (held != null && held.outbox() instanceof SenderOutbox outbox) {
        outbox.release(this, reason); // Nothing may leave once its names are free.
      }
      if (held != null && unconfirmed != null) {
        held.retire(this, reason, unconfirmed::settle);
      } else if (held != null) {
        held.release(this, reason);
      }
    } finally {
      if (unconfirmed == null) {
        announce(told);
      } else {
        unconfirmed.await(told, this::announce);
      }
    }
  }

  private void announce(Reason reason) {
    attached = null;
    fate = reason;
    Watch watchers = markBuried();
    engine.table.remove(this);
    engine.budget.exits.removeAll(this);
    onBuried(reason);
    // Nobody changes the links or ties of a buried process, so they need no lock.
    for (Tie tie = ties; tie != null; ) {
      Tie next = tie.nextTie;
      tie.previousTie = null;
      tie.nextTie = null;
      tie.cut();
      tie = next;
    }
    ties = null;
    Object linked = links;
    links = null;
    LinkSet.forEach(linked, other -> LinkSet.signal(other, other == parent, this, reason));
    Watch.fireAll(watchers, this, reason);
    parent = null;
  }

  /** Returns whether {@code other} is still above ground. */
  private boolean withBothLocks(ProcessLifecycle<?> other, boolean link) {
    boolean thisFirst =
        number != other.number
            ? number < other.number
            : node().incarnation() < other.node().incarnation();
    synchronized (thisFirst ? this : other) {
      synchronized (thisFirst ? other : this) {
        if (!link) {
          removeLink(other);
          other.removeLink(this);
          return true;
        }
        // If the link was there already, the exit cleanup is about to break it, with the real
        // reason.
        return !addLink(other) || other.linkFrom(this);
      }
    }
  }

  private synchronized boolean addLink(AnyPid<?> other) {
    if (isBuried() || LinkSet.contains(links, other)) {
      return false;
    }
    links = LinkSet.with(links, other);
    return true;
  }

  private synchronized boolean removeLink(AnyPid<?> other) {
    if (isBuried() || !LinkSet.contains(links, other)) {
      return false;
    }
    links = LinkSet.without(links, other);
    return true;
  }
}
