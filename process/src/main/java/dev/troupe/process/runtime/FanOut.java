package dev.troupe.process.runtime;

import dev.troupe.process.schedule.Priority;
import dev.troupe.process.schedule.Task;
import dev.troupe.process.schedule.TaskThread;
import dev.troupe.process.schedule.WorkDate;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.DeliveryEngine;
import dev.troupe.process.spi.HandlerShortcut;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Delivers one message to many local pids. Use it from one thread, and {@link #finish} it.
 *
 * <p>Every receiver has the message when {@link #to} returns, so order is kept. But only the first
 * are woken at once. The rest wake in batches as workers come free, or when they get other mail, so
 * that a huge fan-out holds up nobody else. Those that were idle take their turns in a {@link
 * Pass}.
 */
public final class FanOut<M> {
  /** About a millisecond of work. */
  private static final int WOKEN_AT_ONCE = 512;

  private static final int BATCH = 32;

  private record Waking(List<Mailbox<?>> dozing) implements Task {
    @Override
    public void run(TaskThread worker) {
      dozing.forEach(Mailbox::wakeFromFanOut);
    }

    @Override
    public int owedSince() {
      int date = WorkDate.NONE;
      for (Mailbox<?> mailbox : dozing) {
        date = WorkDate.older(date, mailbox.owedSinceIfDozing());
      }
      return date;
    }
  }

  private final EngineCore engine;
  private final M message;
  private final int bytes;
  private final MailboxEntry shared;
  private @Nullable HandlerShortcut shortcut;
  private int count;
  private @Nullable Pass pass;
  private @Nullable List<Mailbox<?>> dozing;

  /** For a message that has been checked, and whose estimated size is {@code bytes}. */
  public FanOut(DeliveryEngine engine, M message, int bytes) {
    this(engine, message, bytes, MailboxEntry.message(message, bytes));
  }

  private FanOut(DeliveryEngine engine, M message, int bytes, MailboxEntry shared) {
    this.engine = EngineCore.of(engine);
    this.message = message;
    this.bytes = bytes;
    this.shared = shared;
  }

  /**
   * For a message that the application's code has yet to make, as in {@link
   * DeliveryEngine#deliverLazily}. The receivers must be {@linkplain DeliveryEngine#hasMailbox
   * processes with mailboxes}.
   *
   * @param source weighs about {@code bytes}, and counts once against the node's budget
   * @param make may be a {@link HandlerShortcut} too, which is then tried for those who are lent
   * @param date the {@link WorkDate} since which the receivers are owed it
   */
  public static FanOut<Object> lazy(
      DeliveryEngine engine, Object source, Supplier<?> make, int bytes, int date) {
    var message = new LazyMessage(source, make);
    var fanOut =
        new FanOut<Object>(engine, message, bytes, MailboxEntry.message(message, bytes, date));
    if (make instanceof HandlerShortcut shortcut && engine.observer() == null) {
      fanOut.shortcut = shortcut; // An observer must see each message handled.
    }
    return fanOut;
  }

  /** Delivers to one more receiver. */
  public void to(AnyPid<M> receiver) {
    if (!(receiver instanceof Mailbox<M> mailbox) || mailbox.engine != engine) {
      queuePass(); // An endpoint's handler may throw.
      receiver.deliver(message, bytes);
    } else if (++count > WOKEN_AT_ONCE && shared.isLive()) {
      letDoze(mailbox);
    } else if (count > 1) {
      deliver(mailbox, mailbox, 0);
    } else if (!mailbox.handOver(shared)) {
      mailbox.deliver(shared.copy());
    }
  }

  /**
   * Begins to send in the place of a forwarder, if it is idle and could send just now. Until {@link
   * #endStandIn} it takes no turn, so the caller may read what its handlers have written.
   */
  public static boolean beginStandIn(AnyPid<?> forwarder) {
    return forwarder instanceof Process<?> process && process.beginStandIn();
  }

  /** Ends what {@link #beginStandIn} has begun. */
  public static void endStandIn(AnyPid<?> forwarder) {
    ((Process<?>) forwarder).endStandIn();
  }

  /**
   * For a stand-in. Delivers to all whom the forwarder has lent, or else to none: if one of them
   * has much mail, the forwarder may want to hold the message back.
   */
  @SuppressWarnings("unchecked") // Whoever has lent them vouches for the type.
  public boolean past(@Nullable Object[] rows) {
    for (int row = 0; row < rows.length; row += ReceiverRows.WIDTH) {
      if (!(rows[row] instanceof Process<?> receiver && receiver.hasAmpleRoomFor(shared))) {
        return false;
      }
    }
    for (int row = 0; row < rows.length; row += ReceiverRows.WIDTH) {
      deliver((Process<M>) Objects.requireNonNull(rows[row]), rows, row);
    }
    return true;
  }

  /** Queues the turns, and the waking of those who still doze. */
  public void finish() {
    queuePass();
    List<Mailbox<?>> batch = dozing;
    if (batch != null) {
      dozing = null;
      engine.scheduler.submit(new Waking(batch), Priority.FAN_OUT);
    }
  }

  private void deliver(Mailbox<M> mailbox, Object rowsOrProcess, int row) {
    if (!(engine.budget.allowsPassOf(shared.bytes) && mailbox.claimFor(shared))) {
      mailbox.deliver(shared.copy());
      return;
    }
    pass = pass != null ? pass : new Pass(engine, shared, shortcut);
    pass.add(rowsOrProcess, row);
    if (pass.isFull()) {
      queuePass();
    }
  }

  private void queuePass() {
    if (pass instanceof Pass gathered) {
      pass = null;
      engine.scheduler.submit(gathered);
    }
  }

  private void letDoze(Mailbox<M> mailbox) {
    if (dozing == null) {
      dozing = new ArrayList<>(BATCH);
    }
    if (mailbox.deliverQuietly(shared.copy()) && dozing.add(mailbox) && dozing.size() == BATCH) {
      finish();
    }
  }
}
