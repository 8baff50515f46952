package dev.troupe.process.runtime;

import dev.troupe.process.Timer;
import dev.troupe.process.message.Opaque;
import dev.troupe.process.spi.MailboxTask;
import dev.troupe.process.time.Alarm;
import org.jspecify.annotations.Nullable;

/**
 * A timer. When due it goes into the mailbox itself, not its message, so that a cancellation still
 * works then, and a slow process never finds more than one tick of it waiting.
 */
final class ProcessTimer extends Tie implements Timer, Opaque {
  private static final long ONCE = -1;

  /** A message, or a {@link MailboxTask}. */
  final Object content;

  private final ProcessLifecycle<?> owner;
  private final long period;
  private @Nullable Alarm alarm;
  private boolean over;

  private ProcessTimer(ProcessLifecycle<?> owner, Object content, long period) {
    this.owner = owner;
    this.content = content;
    this.period = period;
  }

  static ProcessTimer once(ProcessLifecycle<?> owner, long delay, Object content) {
    return new ProcessTimer(owner, content, ONCE).start(delay);
  }

  static ProcessTimer every(ProcessLifecycle<?> owner, long period, Object content) {
    return new ProcessTimer(owner, content, period).start(period);
  }

  synchronized boolean isPending() {
    return !over;
  }

  /** The owner has taken this from its mailbox. Returns whether it is still wanted. */
  boolean takeUp() {
    return period == ONCE ? cancel() : arm(period);
  }

  @Override
  public boolean cancel() {
    StackHeadroom.require();
    synchronized (this) {
      if (over) {
        return false;
      }
      over = true;
      if (alarm != null) {
        alarm.cancel();
      }
    }
    owner.untie(this);
    return true;
  }

  @Override
  void cut() {
    cancel();
  }

  private ProcessTimer start(long delay) {
    Turn.ofCaller()
        .act(
            () -> {
              owner.tie(this);
              arm(delay);
            });
    return this;
  }

  private synchronized boolean arm(long delay) {
    if (!over && delay == 0) {
      owner.post(MailboxEntry.notice(this));
    } else if (!over) {
      alarm = owner.engine.clock.after(delay, () -> owner.post(MailboxEntry.notice(this)));
    }
    return !over;
  }
}
