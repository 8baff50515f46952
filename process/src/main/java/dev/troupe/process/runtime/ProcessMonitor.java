package dev.troupe.process.runtime;

import dev.troupe.process.Down;
import dev.troupe.process.Monitor;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.message.Opaque;
import dev.troupe.process.schedule.Fields;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.Destination;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/** A monitor: one object, in the target's list of watches and in the watcher's list of ties. */
final class ProcessMonitor extends Tie implements Monitor, Opaque {
  private static final int ACTIVE = 0;
  private static final int FIRED = 1;
  private static final int CANCELLED = 2;
  private static final VarHandle STATE = Fields.handle(MethodHandles.lookup(), "state", int.class);

  private final ProcessLifecycle<?> watcher;
  private final Destination<?> target;
  private volatile int state;

  private ProcessMonitor(ProcessLifecycle<?> watcher, Destination<?> target) {
    this.watcher = watcher;
    this.target = target;
  }

  /** Call this as an effect of {@code watcher}'s turn. */
  static ProcessMonitor start(ProcessLifecycle<?> watcher, Destination<?> target) {
    var monitor = new ProcessMonitor(watcher, target);
    watcher.tie(monitor);
    target.watch(monitor);
    return monitor;
  }

  /** False if the monitor was cancelled while its signal waited in the mailbox. */
  static boolean stillWanted(Down down) {
    return ((ProcessMonitor) down.monitor()).state != CANCELLED;
  }

  static boolean isOfAName(Down down) {
    return !(((ProcessMonitor) down.monitor()).target instanceof AnyPid);
  }

  @Override
  public void fire(Pid<?> pid, Reason reason) {
    if (STATE.compareAndSet(this, ACTIVE, FIRED)) {
      watcher.untie(this);
      watcher.post(MailboxEntry.notice(new Down(this, pid, reason)));
    }
  }

  @Override
  public boolean mayBeFor(long number) {
    return number == watcher.number;
  }

  @Override
  public long owner() {
    return watcher.number;
  }

  @Override
  public boolean cancel() {
    StackHeadroom.require();
    if ((int) STATE.getAndSet(this, CANCELLED) != ACTIVE) {
      return false;
    }
    watcher.untie(this);
    target.unwatch(this);
    return true;
  }

  @Override
  @Nullable AnyPid<?> watched() {
    return target.boundPid();
  }

  @Override
  void cut() {
    cancel();
  }

  @Override
  public String toString() {
    return "Monitor[" + watcher + " of " + target + "]";
  }
}
