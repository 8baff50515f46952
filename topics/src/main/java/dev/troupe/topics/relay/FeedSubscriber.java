package dev.troupe.topics.relay;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.runtime.FanOut;
import dev.troupe.process.runtime.ReceiverRows;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.Caller;
import dev.troupe.topics.Event;
import dev.troupe.topics.Feed;
import dev.troupe.topics.Update;
import dev.troupe.topics.time.TopicTiming;
import dev.troupe.topics.wire.TopicEntry;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A forwarder. It is sent the updates as they come, and nothing is checked for it.
 *
 * <p>Invariant: a message goes straight to the readers that it has lent only at a moment when the
 * forwarder could have taken it and sent it on. So no reader can tell the two ways apart.
 */
final class FeedSubscriber extends RelaySubscriber implements Feed {
  private final Function<Update<Object>, ?> toMessage;

  /** The forwarder's turns write these two, and whoever stands in for it may rely on them. */
  private @Nullable Object @Nullable [] rows;

  private Function<?, ?> toReaders;

  /** Whether it has been sent a suspension, and no head since. */
  private boolean suspended;

  /**
   * After a fault all readers of a forwarder come back together. A head that it has yet to pass on
   * will reach them all, so one is enough.
   */
  private volatile boolean hasUnreadHead;

  FeedSubscriber(AnyPid<Object> process, Function<Update<Object>, ?> toMessage) {
    super(process);
    this.toMessage = toMessage;
    toReaders = toMessage;
  }

  @Override
  public <E, R> void lend(
      List<? extends Pid<R>> readers, Function<Update<E>, ? extends R> toMessage) {
    if (Caller.currentProcess() != process) {
      throw new IllegalStateException(
          "Only a handler of %s can lend to its feed".formatted(process));
    }
    toReaders = Objects.requireNonNull(toMessage, "toMessage");
    rows = ReceiverRows.of(process, readers);
  }

  @Override
  int readAhead() {
    return ReceiverRows.readAhead(process) + (rows instanceof Object[] lent ? lent.length : 0);
  }

  @Override
  int readRowsAhead(boolean whole) {
    int sum = 0;
    if (rows instanceof Object[] lent) {
      for (int row = 0; row < lent.length; row += ReceiverRows.WIDTH) {
        sum += ReceiverRows.readAhead(lent[row]) + (whole ? Opening.readRestOfRow(lent, row) : 0);
      }
    }
    return sum;
  }

  @Override
  void onEntry(TopicEntry entry, RelayDelivery delivery) {
    if (passesBy(entry, delivery)) {
      return;
    }
    switch (claimRoomFor(entry)) {
      case NOW -> {
        delivery.of(relay(), entry, toMessage, false).to(process);
        onSent(entry);
      }
      case LATER -> {}
      case NEVER -> lag(); // It is then told the head, and its readers fetch the message.
    }
  }

  @Override
  void onHead(Update.Head<Object> head, RelayDelivery delivery) {
    if (hasRoom()) {
      suspended = false;
      delivery.send(process, head, toMessage);
    }
  }

  @Override
  void onOwnHead(Update.Head<Object> head, RelayDelivery delivery) {
    if (hasRoom()) {
      suspended = false;
      hasUnreadHead = true;
      delivery.send(process, head, RelayDelivery.NOTICE_BYTES, () -> read(head), toMessage);
    }
  }

  @Override
  boolean hasUnreadHead() {
    return hasUnreadHead;
  }

  @Override
  void suspend(Event.Suspended<Object> suspension, RelayDelivery delivery) {
    if (!suspended) {
      suspended = true;
      delivery.send(process, suspension, toMessage);
    }
  }

  /** Its readers cannot know that it is behind. */
  @Override
  void onStillLagging(long nanos, RelayDelivery delivery) {
    if (nanos >= TopicTiming.SUSPEND_AFTER) {
      onSuspended(new Event.Suspended<>(relay().id, Reason.TIMEOUT), delivery);
    }
  }

  @Override
  void onHeadComing() {
    hasUnreadHead = true;
  }

  @Override
  void onRepeat() {
    hasUnreadHead = false;
    suspended = false;
  }

  private boolean passesBy(TopicEntry entry, RelayDelivery delivery) {
    if (rows == null || isLagging() || !FanOut.beginStandIn(process)) {
      return false;
    }
    try {
      return !isCancelled()
          && rows instanceof Object[] lent
          && delivery.of(relay(), entry, toReaders, false).past(lent);
    } finally {
      FanOut.endStandIn(process);
    }
  }

  /** In the forwarder's turn, just before its handler gets the head. */
  private Update<Object> read(Update.Head<Object> head) {
    hasUnreadHead = false;
    return head;
  }
}
