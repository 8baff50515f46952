package dev.troupe.topics.relay;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.runtime.MailboxFit;
import dev.troupe.process.runtime.ReceiverRows;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.Caller;
import dev.troupe.process.spi.Watch;
import dev.troupe.topics.Event;
import dev.troupe.topics.Feed;
import dev.troupe.topics.Subscription;
import dev.troupe.topics.Update;
import dev.troupe.topics.wire.TopicEntry;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One process's place in a relay. Its methods are for the relay's steps, but for the public ones.
 *
 * <p>Once its mailbox is past the high mark, or has no room for the next message, it is
 * <i>lagging</i>. It is then sent nothing but a suspension, as soon as that fits. When the mailbox
 * is nearly empty again it is told the head, and so fetches what it has missed.
 */
abstract sealed class RelaySubscriber extends Watch implements Subscription
    permits FeedSubscriber, CheckedSubscriber {
  private static final int GONE = -1;

  /** Other mail may keep a mailbox from ever being nearly empty. */
  private static final long LONGEST_WAIT_FOR_MUCH_ROOM = Duration.ofSeconds(1).toNanos();

  final AnyPid<Object> process;
  private volatile @Nullable Relay relay;
  private volatile boolean cancelled;
  private @Nullable String name;
  private int index = GONE;
  private boolean lagging;

  /** Null once it has been told where the topic stands. */
  private @Nullable Long laggingSince;

  /** The weight of the message for which it had no room. */
  private int bytesAwaited;

  private Event.@Nullable Suspended<Object> untoldSuspension;

  RelaySubscriber(AnyPid<Object> process) {
    this.process = process;
  }

  abstract void onEntry(TopicEntry entry, RelayDelivery delivery);

  abstract void onHead(Update.Head<Object> head, RelayDelivery delivery);

  /** The same for a head that no other subscriber is being sent. */
  void onOwnHead(Update.Head<Object> head, RelayDelivery delivery) {
    onHead(head, delivery);
  }

  /** Whether such a head is still to come, or in its mailbox. Any thread may ask. */
  boolean hasUnreadHead() {
    return false;
  }

  /** It has been sent nothing for so many nanoseconds. */
  abstract void onStillLagging(long nanos, RelayDelivery delivery);

  /** There is room to tell it. */
  abstract void suspend(Event.Suspended<Object> suspended, RelayDelivery delivery);

  final void onSuspended(Event.Suspended<Object> suspended, RelayDelivery delivery) {
    if (MailboxFit.of(process, RelayDelivery.NOTICE_BYTES) == MailboxFit.NOW) {
      untoldSuspension = null;
      suspend(suspended, delivery);
    } else {
      untoldSuspension = suspended;
      lag();
    }
  }

  /** Returns false if it has been cancelled already. */
  final boolean join(Relay joined, int place) {
    relay = joined;
    if (cancelled) {
      return false;
    }
    index = place;
    List<String> labels = joined.kind.engine.labelsOf(process);
    name = labels.isEmpty() ? null : labels.getFirst();
    process.watch(this);
    return true;
  }

  final Relay relay() {
    return Objects.requireNonNull(relay);
  }

  /** What its process went by when it subscribed. */
  final @Nullable String name() {
    return name;
  }

  final void setIndex(int place) {
    index = place;
  }

  final boolean hasLeft() {
    return index == GONE;
  }

  /** It leaves the relay only after the steps that were waiting. */
  final boolean isCancelled() {
    return cancelled;
  }

  final boolean isLagging() {
    return lagging;
  }

  /** Brings what it refers to into the cache; see {@link ReceiverRows#readAhead}. */
  abstract int readAhead();

  /** The same for those whom it has lent, once that has been done. */
  int readRowsAhead(boolean whole) {
    return 0;
  }

  /** Whether it may be sent one more message. If not, it is lagging from now on. */
  final boolean hasRoom() {
    if (!lagging
        && (process.isCongested()
            || MailboxFit.of(process, RelayDelivery.NOTICE_BYTES) == MailboxFit.LATER)) {
      lag();
    }
    return !lagging;
  }

  /** See {@link Mailboxes#claim}. If the message fits only later, it is lagging from now on. */
  final MailboxFit claimRoomFor(TopicEntry entry) {
    MailboxFit fit =
        lagging || process.isCongested()
            ? MailboxFit.LATER
            : relay().kind.table.mailboxes.claim(process, entry.weight());
    if (fit == MailboxFit.LATER && !lagging) {
      bytesAwaited = entry.weight();
      lag();
    }
    return fit;
  }

  final void onSent(TopicEntry entry) {
    relay().kind.table.mailboxes.release(entry.weight());
  }

  final void lag() {
    if (!lagging) {
      lagging = true;
      laggingSince = laggingSince != null ? laggingSince : relay().kind.engine.nanoTime();
      relay().onLagging(this);
    }
  }

  /** It waits for much room, or it would fetch a whole page for each few messages that it takes. */
  final void lookForRoom(RelayDelivery delivery) {
    if (hasLeft()) {
      return;
    }
    long laggingFor = relay().kind.engine.nanoTime() - Objects.requireNonNull(laggingSince);
    if (untoldSuspension != null) {
      onSuspended(untoldSuspension, delivery);
    } else {
      onStillLagging(laggingFor, delivery);
    }
    lagging = false;
    boolean hasWaitedEnough =
        laggingFor >= LONGEST_WAIT_FOR_MUCH_ROOM || MailboxFit.isNearlyEmpty(process);
    if (untoldSuspension != null
        || !hasWaitedEnough
        || MailboxFit.of(process, bytesAwaited) == MailboxFit.LATER) {
      lag();
    } else if (hasRoom()) {
      bytesAwaited = 0;
      laggingSince = null;
      relay().tellWhereItStands(this, laggingFor);
    }
  }

  /** See {@link Feed#repeatHead}. */
  public final void repeatHead() {
    if (relay instanceof Relay joined && !hasUnreadHead()) {
      joined.execute(
          () -> {
            if (!hasLeft()) {
              joined.tellOnceConfirmed(this);
            }
          });
    }
  }

  /** Tells it where the topic stands, unless it has left. */
  final void tellAgain() {
    if (!hasLeft()) {
      onRepeat();
      relay().tellWhereItStands(this, 0);
    }
  }

  /** The node's lapse is over. */
  void onCaughtUp() {}

  /** {@link #tellAgain} will follow. */
  void onHeadComing() {}

  /** A new reader has to be told what the others know. */
  void onRepeat() {}

  @Override
  public final void cancel() {
    cancelled = Caller.act(() -> true); // This throws in a dead caller.
    if (relay instanceof Relay joined) {
      joined.execute(this::leave);
    }
  }

  @Override
  public final void fire(Pid<?> pid, Reason reason) {
    Relay joined = relay();
    joined.execute(
        () -> {
          if (!cancelled && name != null && Absentees.willReturn(reason)) {
            joined.onAbsent(name);
          }
          leave();
        });
  }

  private void leave() {
    if (!hasLeft()) {
      process.unwatch(this);
      relay().remove(this, index);
      index = GONE;
    }
  }
}
