package dev.troupe.process.runtime;

import dev.troupe.process.NodeId;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.MessagingEngine;
import dev.troupe.process.spi.Watch;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A pid of this node. It is the process itself, so a local send looks nothing up. Its lock guards
 * its watchers and is never held while application code runs.
 */
abstract class LocalPid<M> extends AnyPid<M> {
  private static final List<Object> GATES = Stream.generate(Object::new).limit(64).toList();

  final EngineCore engine;

  /** Set once, by the table, before anyone else sees this pid. */
  long number;

  private @Nullable Watch watchers;
  private boolean buried;

  /** Somebody is at the lock, without having passed a gate. Racy: a mistake lets one more by. */
  private volatile boolean wanted;

  LocalPid(EngineCore engine) {
    this.engine = engine;
  }

  @Override
  public final MessagingEngine engine() {
    return engine;
  }

  @Override
  public final boolean isLocal() {
    return true;
  }

  @Override
  public final NodeId node() {
    return engine.id();
  }

  @Override
  public final long number() {
    return number;
  }

  /** The number of the process that it acts for. That is its own, unless it is a call. */
  long callerNumber() {
    return number;
  }

  @Override
  public void watch(Watch watch) {
    if (!inTurn(() -> addWatch(watch))) {
      watch.fire(this, Reason.NO_PROCESS);
    }
  }

  /**
   * Runs a section that takes this lock, and that any number of processes may want at once. The
   * network's thread takes the lock too, and must not queue behind them. So once it is contended
   * they queue at a gate, as for a {@link dev.troupe.process.schedule.GatedLock}. Gates are shared,
   * so the caller must hold the lock of no process.
   */
  final boolean inTurn(BooleanSupplier section) {
    if (wanted && Thread.currentThread().isVirtual()) {
      synchronized (GATES.get(Math.floorMod(hashCode(), GATES.size()))) {
        return section.getAsBoolean();
      }
    }
    wanted = true;
    try {
      return section.getAsBoolean();
    } finally {
      wanted = false;
    }
  }

  private synchronized boolean addWatch(Watch watch) {
    if (!buried) {
      watchers = watch.addTo(watchers);
    }
    return !buried;
  }

  @Override
  public final boolean admit(int bytes) {
    boolean fits =
        !(this instanceof Mailbox<?> mailbox)
            || mailbox.backlogBytes() + bytes + MailboxEntry.OVERHEAD_BYTES
                <= mailbox.limit.bytes();
    if (!fits || !nodeAdmits(bytes) || isCongested()) {
      return false;
    }
    // Several senders may find the same room at once, and heavy messages would then not fit.
    if (this instanceof Mailbox<?> mailbox && bytes > mailbox.limit.bytes() / 16) {
      overdraw(1, bytes);
    }
    return true;
  }

  /** Keeps offers to busy processes from filling their node. */
  private boolean nodeAdmits(int bytes) {
    return MailboxBudget.ignores((long) bytes + MailboxEntry.OVERHEAD_BYTES)
        || !(this instanceof Process<?> process)
        || (process.awaitsMail() && engine.budget.hasRoomForTheIdle())
        || !process.isAlive()
        || engine.budget.roomBelowBrim(1) > 0;
  }

  @Override
  public final void overdraw(int messages, long bytes) {
    if (this instanceof Process<?> process) {
      engine.overdrafts.grant(process, messages, bytes);
    }
  }

  @Override
  public final void unwatch(Watch watch) {
    inTurn(() -> removeWatch(watch));
  }

  private synchronized boolean removeWatch(Watch watch) {
    if (!buried) {
      watchers = watch.removeFrom(watchers);
    }
    return !buried;
  }

  final synchronized List<Watch> watchers() {
    return Watch.listOf(watchers);
  }

  /** Hold the lock. */
  final boolean isBuried() {
    return buried;
  }

  /** From now on the process is unknown to newcomers. Returns the watchers to be told. */
  final synchronized @Nullable Watch markBuried() {
    buried = true;
    Watch first = watchers;
    watchers = null;
    return first;
  }

  @Override
  public final boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof LocalPid<?> that && number == that.number && engine == that.engine);
  }

  @Override
  public final int hashCode() {
    return Long.hashCode(number * 0x9E3779B97F4A7C15L);
  }

  @Override
  public final String toString() {
    return "<" + node().name() + "." + number + ">";
  }
}
