package dev.troupe.topics.relay;

import dev.troupe.process.Reason;
import dev.troupe.process.runtime.MailboxFit;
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
  private final long askedAt;
  private final Function<Event<Object>, ?> toMessage;

  /** Whether it has been suspended for a lapse, of which its cursor knows nothing. */
  private volatile boolean isLiveTakenBack;

  CheckedSubscriber(
      AnyPid<Object> process, Cursor cursor, long askedAt, Function<Event<Object>, ?> toMessage) {
    super(process);
    this.cursor = cursor.awaitOwner();
    this.askedAt = askedAt;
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
      if (!cursor.awaitsOwner()) {
        sendIfNext(entry, delivery);
      }
      fetchIfBehind(0);
    }
  }

  @Override
  void onHead(Update.Head<Object> head, RelayDelivery delivery) {
    if (hasRoom()) {
      if (relay().kind.isFresh(head, askedAt)) {
        cursor.onFeedIsFresh();
      }
      cursor.onHead(head.position(), head.succession());
      tellEvents(delivery);
      fetchIfBehind(head.silentMillis());
    }
  }

  /** The silence before such a head is of its own making. */
  @Override
  void onOwnHead(Update.Head<Object> head, RelayDelivery delivery) {
    onHead(
        new Update.Head<>(
            head.topic(), head.position(), head.succession(), 0, head.feedNode(), head.asOf()),
        delivery);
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

  /**
   * From any thread, once the node has lapsed. A step that makes it live meanwhile finds the lapse
   * afterwards, and calls this too. One whose mailbox is full is not waiting for anything.
   */
  void takeLiveBack(Event.Suspended<Object> suspension, RelayDelivery delivery) {
    if (cursor.isLive()
        && !isCancelled()
        && MailboxFit.of(process, RelayDelivery.NOTICE_BYTES) == MailboxFit.NOW) {
      isLiveTakenBack = true;
      delivery.send(process, suspension, toMessage);
    }
  }

  @Override
  void onCaughtUp() {
    if (isLiveTakenBack) {
      isLiveTakenBack = false;
      var _ = cursor.onSuspended();
      tellAgain();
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
  public boolean hasAskedAfter(long time) {
    return askedAt - time > 0;
  }

  @Override
  public boolean isGone() {
    return hasLeft();
  }

  private void tellEvents(RelayDelivery delivery) {
    for (Event<Object> event; hasRoom() && (event = cursor.nextEvent()) != null; ) {
      delivery.send(process, event, toMessage);
      if (event instanceof Event.Live && relay().kind.table.lateness.hasLapsed()) {
        takeLiveBack(new Event.Suspended<>(event.topic(), Reason.TIMEOUT), delivery);
      }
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
