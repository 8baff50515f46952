package dev.troupe.topics.relay;

import dev.troupe.process.Reason;
import dev.troupe.process.runtime.AnyPid;
import dev.troupe.topics.Event;
import dev.troupe.topics.Update;
import dev.troupe.topics.wire.Entry;
import java.util.function.Function;

/** A forwarder. It is sent the updates as they come, and nothing is checked for it. */
final class FeedSubscriber extends Subscriber {
  private final Function<Update<Object>, ?> toMessage;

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
  }

  @Override
  void onEntry(Entry entry, Delivery delivery) {
    switch (claimRoomFor(entry)) {
      case NOW -> {
        Relay relay = relay();
        delivery.send(
            process, entry, entry.weight(), () -> relay.kind.open(relay.id, entry), toMessage);
        onSent(entry);
      }
      case LATER -> {}
      case NEVER -> lag(); // It is then told the head, and its readers fetch the message.
    }
  }

  @Override
  void onHead(Update.Head<Object> head, Delivery delivery) {
    if (hasRoom()) {
      suspended = false;
      delivery.send(process, head, toMessage);
    }
  }

  @Override
  void onOwnHead(Update.Head<Object> head, Delivery delivery) {
    if (hasRoom()) {
      suspended = false;
      hasUnreadHead = true;
      delivery.send(process, head, Delivery.NOTICE_BYTES, () -> read(head), toMessage);
    }
  }

  @Override
  boolean hasUnreadHead() {
    return hasUnreadHead;
  }

  @Override
  void suspend(Event.Suspended<Object> suspension, Delivery delivery) {
    if (!suspended) {
      suspended = true;
      delivery.send(process, suspension, toMessage);
    }
  }

  /** Its readers cannot know that it is behind. */
  @Override
  void onStillLagging(long nanos, Delivery delivery) {
    if (nanos >= Upstream.SUSPEND_AFTER) {
      onSuspended(new Event.Suspended<>(relay().id, Reason.TIMEOUT), delivery);
    }
  }

  @Override
  void onRepeat() {
    suspended = false;
  }

  /** In the forwarder's turn, just before its handler gets the head. */
  private Update<Object> read(Update.Head<Object> head) {
    hasUnreadHead = false;
    return head;
  }
}
