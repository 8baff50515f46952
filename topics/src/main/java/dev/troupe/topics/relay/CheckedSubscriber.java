package dev.troupe.topics.relay;

import dev.troupe.process.runtime.ReceiverRows;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.topics.Event;
import dev.troupe.topics.Position;
import dev.troupe.topics.Update;
import dev.troupe.topics.reader.Cursor;
import dev.troupe.topics.wire.TopicEntry;
import java.util.function.Function;

/** A plain subscriber. Its cursor is kept here, so its mailbox gets only finished events. */
final class CheckedSubscriber extends RelaySubscriber implements PageWaiter {
  private final Cursor cursor;
  private final Function<Event<Object>, ?> toMessage;

  CheckedSubscriber(AnyPid<Object> process, Cursor cursor, Function<Event<Object>, ?> toMessage) {
    super(process);
    this.cursor = cursor;
    this.toMessage = toMessage;
  }

  @Override
  int readAhead() {
    return ReceiverRows.readAhead(process) + cursor.generation();
  }

  @Override
  void onEntry(TopicEntry entry, RelayDelivery delivery) {
    if (hasRoom()) {
      cursor.onMessage(entry.position());
      tellEvents(delivery);
      sendIfNext(entry, delivery);
      fetchIfBehind(0);
    }
  }

  @Override
  void onHead(Update.Head<Object> head, RelayDelivery delivery) {
    if (hasRoom()) {
      cursor.onHead(head.position(), head.succession());
      tellEvents(delivery);
      fetchIfBehind(head.silentMillis());
    }
  }

  /** The silence before such a head is of its own making. */
  @Override
  void onOwnHead(Update.Head<Object> head, RelayDelivery delivery) {
    onHead(new Update.Head<>(head.topic(), head.position(), head.succession()), delivery);
  }

  /** It has as much mail as it can take, so it is not waiting for any. */
  @Override
  void onStillLagging(long nanos, RelayDelivery delivery) {
    cursor.dropDeadline();
  }

  @Override
  void suspend(Event.Suspended<Object> suspension, RelayDelivery delivery) {
    if (cursor.onSuspended()) {
      delivery.send(process, suspension, toMessage);
      keepDeadline(0);
    }
  }

  @Override
  public void onPage(FetchedPage page, RelayDelivery delivery) {
    if (hasLeft() || !cursor.onPage(page.asked(), page.after(), page.head(), page.epochs())) {
      return;
    }
    tellEvents(delivery);
    for (TopicEntry entry : page.entries()) {
      sendIfNext(entry, delivery);
    }
    cursor.onPageEnd(page.head());
    tellEvents(delivery);
    fetchIfBehind(0);
  }

  @Override
  public void onDelayed(Update.Delayed<Object> delayed, RelayDelivery delivery) {
    if (!hasLeft()) {
      cursor.onDelayed();
      tellEvents(delivery);
      keepDeadline(0);
    }
  }

  @Override
  public boolean isGone() {
    return hasLeft();
  }

  private void tellEvents(RelayDelivery delivery) {
    for (Event<Object> event; hasRoom() && (event = cursor.nextEvent()) != null; ) {
      delivery.send(process, event, toMessage);
    }
  }

  private void sendIfNext(TopicEntry entry, RelayDelivery delivery) {
    if (!cursor.isNext(entry.position())) {
      return;
    }
    switch (claimRoomFor(entry)) {
      case NOW -> {
        send(entry, delivery);
        onSent(entry);
      }
      case LATER -> {}
      case NEVER -> send(entry.tooLargeFor(process, relay().id), delivery);
    }
  }

  private void send(TopicEntry entry, RelayDelivery delivery) {
    cursor.advanceTo(entry.position());
    delivery.of(relay(), entry, toMessage, true).to(process);
  }

  private void keepDeadline(long silentMillis) {
    cursor.keepDeadline(() -> relay().kind.afterPatience(silentMillis, this::onDeadline));
  }

  private void onDeadline(int date) {
    Relay relay = relay();
    relay.execute(
        date,
        () ->
            onDelayed(new Update.Delayed<>(relay.id), new RelayDelivery(relay.kind.engine, date)));
  }

  private void fetchIfBehind(long silentMillis) {
    keepDeadline(silentMillis);
    if (hasRoom() && cursor.beginFetch() instanceof Position after) {
      cursor.workClass().run(() -> relay().fetch(after, this, cursor.doubtsItsEpoch()));
    }
  }
}
