package dev.troupe.process.runtime;

import dev.troupe.process.Down;
import dev.troupe.process.Exit;
import dev.troupe.process.Signal;
import dev.troupe.process.message.Messages;
import dev.troupe.process.message.Trace;
import dev.troupe.process.message.Traced;
import dev.troupe.process.schedule.Rank;
import dev.troupe.process.schedule.TaskThread;
import dev.troupe.process.schedule.WorkDate;
import dev.troupe.process.spi.Addressing;
import dev.troupe.process.spi.MailboxTask;
import dev.troupe.process.spi.TrackedMessage;
import org.jspecify.annotations.Nullable;

/** One entry of a mailbox: a message, or a notice from the runtime, which weighs nothing. */
final class MailboxEntry {
  /** What a mailbox entry itself adds to the weight of its message. */
  static final int OVERHEAD_BYTES = 32;

  /** An exit signal with its mailbox entry, and what is left of the dead process that it names. */
  private static final int EXIT_BYTES = OVERHEAD_BYTES + 24 + 120;

  final Object content;
  final int bytes;

  /** The {@link Rank} that its handler runs with. */
  final byte rank;

  /** Whether it is counted among the {@link UnreadExits}. */
  boolean isBudgetedExit;

  // Its Addressing, for which a reference would make it a quarter larger.
  boolean isByName;
  boolean isInherited;

  /** Its {@link WorkDate}. Once it is collected, the oldest of it and those collected behind it. */
  int date;

  @Nullable MailboxEntry next;

  private MailboxEntry(Object content, int bytes, int rank, int date) {
    this.date = rank < Rank.RECOVERY ? date : WorkDate.NONE;
    this.rank = (byte) rank;
    this.content = content;
    this.bytes = bytes;
  }

  /** A forwarder passes on the date of the message in hand, unless it has held that up itself. */
  static MailboxEntry message(Object message, int bytes) {
    TaskThread worker = TaskThread.current();
    if (worker == null) {
      return message(message, bytes, WorkDate.NONE);
    }
    int date =
        worker.date() == WorkDate.NONE || worker.hasTakenLong() ? WorkDate.NONE : worker.date();
    return new MailboxEntry(message, withOverhead(bytes), Rank.after(worker.rank()), date);
  }

  static MailboxEntry message(Object message, int bytes, int date) {
    return new MailboxEntry(message, withOverhead(bytes), Rank.next(), date);
  }

  private static int withOverhead(int bytes) {
    return Math.min(bytes, Integer.MAX_VALUE - OVERHEAD_BYTES) + OVERHEAD_BYTES;
  }

  /** A {@link dev.troupe.process.Signal}, a {@link ProcessTimer} or a {@link MailboxTask}. */
  static MailboxEntry notice(Object notice) {
    int rank =
        switch (notice) {
          case Signal _ -> Rank.ofSignal();
          case ProcessTimer _ -> Rank.LIVE;
          default -> Rank.next();
        };
    return new MailboxEntry(notice, 0, rank, WorkDate.NONE);
  }

  /** Before anybody else has it. Returns this. */
  MailboxEntry addressed(Addressing addressing) {
    isByName = addressing != Addressing.BY_PID;
    isInherited = addressing == Addressing.INHERITED;
    return this;
  }

  /** What it adds to the node's budget, if it counts at all. */
  int weight() {
    return !isMessage() && content instanceof Exit exit
        ? EXIT_BYTES + Messages.weigh(exit.reason())
        : bytes;
  }

  /** The same, in no mailbox. */
  MailboxEntry copy() {
    var copy = new MailboxEntry(content, bytes, rank, date);
    copy.isByName = isByName;
    return copy;
  }

  /** Whether this is the signal of a monitor, or the tick of a timer, that has been cancelled. */
  boolean isCancelled() {
    return !isMessage()
        && switch (content) {
          case Down down -> !ProcessMonitor.stillWanted(down);
          case ProcessTimer timer -> !timer.isPending();
          default -> false;
        };
  }

  /**
   * The message in a mailbox entry that {@link #isMessage is one}. For the receiver's turns only.
   */
  Object open() {
    return content instanceof LazyMessage lazy ? lazy.get() : Traced.unwrap(content);
  }

  /** The trace that the message was sent within, once it has been {@linkplain #open opened}. */
  @Nullable Trace trace() {
    Object source = content instanceof LazyMessage lazy ? lazy.source : content;
    return source instanceof Trace.Carrier carrier ? carrier.trace() : null;
  }

  /** The signal in this mailbox entry, if it holds one. */
  @Nullable Signal signal() {
    Object notice = content instanceof CountedNotice counted ? counted.notice() : content;
    return (notice != content || !isMessage()) && notice instanceof Signal signal ? signal : null;
  }

  /** The tracked message that it or its timer carries, if any. */
  @Nullable TrackedMessage tracked() {
    Object carried = content instanceof ProcessTimer timer ? timer.content : content;
    return !isMessage() && carried instanceof TrackedMessage tracked ? tracked : null;
  }

  /** What a crash report calls it. */
  String typeName() {
    Object carried = content instanceof ProcessTimer timer ? timer.content : content;
    carried = carried instanceof CountedNotice counted ? counted.notice() : carried;
    return switch (carried) {
      case MailboxTask _ -> "a callback";
      case TrackedMessage tracked -> tracked.toString();
      default -> Traced.unwrap(carried).getClass().getName();
    };
  }

  boolean isLive() {
    return rank == Rank.LIVE;
  }

  /** Whether it counts against the bounds: a message, or a {@link CountedNotice}. */
  boolean isMessage() {
    return bytes > 0;
  }
}
