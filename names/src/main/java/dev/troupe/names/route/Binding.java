package dev.troupe.names.route;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.schedule.Fields;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.Watch;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * A cached holder. Senders count themselves in and out, so that a recall can tell when the last
 * message has left, without a lock that a sender could be paused in.
 */
final class Binding extends Watch implements RouteSlot {
  private static final int CLOSED = Integer.MIN_VALUE;
  private static final VarHandle STATE = Fields.handle(MethodHandles.lookup(), "state", int.class);

  final AnyPid<Object> holder;
  private final Routes routes;
  private final String id;

  /** The number of senders inside, plus {@link #CLOSED}. */
  private volatile int state;

  /** The holder has died or is out of reach. */
  private volatile boolean lost;

  /** Null unless the holder is a successor that has not started. */
  private volatile @Nullable HeavySenders heavySenders;

  /** What waits for the last sender to leave. The lock guards it. */
  private @Nullable Runnable onStill;

  Binding(Routes routes, String id, AnyPid<Object> holder) {
    this.routes = routes;
    this.id = id;
    this.holder = holder;
  }

  boolean isOpen() {
    return state >= 0;
  }

  boolean isLost() {
    return lost;
  }

  /** If this returns true, the caller may deliver, and must then {@link #leave}. */
  boolean enter() {
    for (int seen = state; seen >= 0; seen = state) {
      if (STATE.weakCompareAndSet(this, seen, seen + 1)) {
        return true;
      }
    }
    return false;
  }

  /** For one who is inside, or has just made this: enters even if it has closed. */
  void enterAgain() {
    var _ = (int) STATE.getAndAdd(this, 1);
  }

  void leave() {
    if ((int) STATE.getAndAdd(this, -1) == CLOSED + 1) {
      runIfStill();
    }
  }

  /** The caller has sent a message of this weight. */
  void count(int bytes) {
    if (heavySenders instanceof HeavySenders counted) {
      counted.count(bytes);
    }
  }

  /** May block the caller, after its send. */
  void pace() {
    holder.pace();
    if (heavySenders instanceof HeavySenders counted) {
      counted.holdBack(routes.router.engine, holder);
    }
  }

  boolean isUnstarted() {
    return heavySenders != null;
  }

  /** Only the protocol's thread calls this. */
  void setUnstarted(boolean unstarted) {
    if (heavySenders instanceof HeavySenders counted) {
      counted.onStarted();
    }
    heavySenders = unstarted ? new HeavySenders() : null;
  }

  /** Lets no more senders in, and runs {@code then} when those inside have left. */
  void recall(Runnable then) {
    synchronized (this) {
      Runnable first = onStill != null ? onStill : () -> holder.unwatch(this);
      onStill =
          () -> {
            first.run();
            then.run();
          };
    }
    close();
    runIfStill();
  }

  @Override
  public void fire(Pid<?> pid, Reason reason) {
    lost = true;
    close();
  }

  /** Its node may never recall it. */
  void lose() {
    lost = true;
    recall(() -> {});
  }

  /** One sender's loss says nothing about who holds the name. */
  @Override
  public boolean mayBeFor(long number) {
    return false;
  }

  /** Whoever hears of the death and then uses the name must not be sent to the dead. */
  @Override
  protected boolean firesFirst() {
    return true;
  }

  private void runIfStill() {
    Runnable due;
    synchronized (this) {
      if (state != CLOSED || onStill == null) {
        return;
      }
      due = onStill;
      onStill = null;
    }
    due.run();
  }

  private void close() {
    var _ = (int) STATE.getAndBitwiseOr(this, CLOSED);
    routes.vacate(id, this);
  }
}
