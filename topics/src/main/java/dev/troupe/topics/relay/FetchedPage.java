package dev.troupe.topics.relay;

import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import dev.troupe.topics.Position;
import dev.troupe.topics.Update;
import dev.troupe.topics.wire.TopicEntry;
import dev.troupe.topics.wire.TopicMessage;
import java.util.ArrayList;
import java.util.List;

/**
 * A page that has reached a relay, as it is for the readers that asked after one position. Its
 * messages are decoded once, by the first reader to look.
 */
final class FetchedPage {
  private final RelayKind kind;
  private final String topic;
  private final NodeId owner;
  private final Position asked;
  private final Position after;
  private final long head;
  private final List<Position> epochs;
  private final List<TopicEntry> entries;
  private final int weight;

  FetchedPage(RelayKind kind, String topic, NodeId owner, Position asked, TopicMessage.Page page) {
    this.kind = kind;
    this.topic = topic;
    this.owner = owner;
    this.asked = asked;
    after = page.after();
    head = page.head();
    epochs = page.epochs();
    entries = new ArrayList<>(page.messages().size());
    int bytes = RelayDelivery.NOTICE_BYTES;
    for (Bytes message : page.messages()) {
      var position = new Position(after.epoch(), after.offset() + 1 + entries.size());
      entries.add(new TopicEntry(position, message.toArray()));
      bytes += entries.getLast().weight();
    }
    weight = bytes;
  }

  /** One that a relay makes of its {@link RelayTail}. */
  FetchedPage(RelayKind kind, String topic, NodeId owner, Position asked, List<TopicEntry> rest) {
    this.kind = kind;
    this.topic = topic;
    this.owner = owner;
    this.asked = asked;
    after = asked;
    head = asked.offset() + rest.size();
    epochs = List.of();
    entries = rest;
    int bytes = RelayDelivery.NOTICE_BYTES;
    for (TopicEntry entry : rest) {
      bytes += entry.weight();
    }
    weight = bytes;
  }

  private FetchedPage(
      FetchedPage page, Position asked, long head, List<TopicEntry> entries, int weight) {
    kind = page.kind;
    topic = page.topic;
    owner = page.owner;
    after = page.after;
    epochs = page.epochs;
    this.asked = asked;
    this.head = head;
    this.entries = entries;
    this.weight = weight;
  }

  /** The same messages for those who asked later, with a head that no reader reaches. */
  FetchedPage forLateReaders(Position theyAsked) {
    return new FetchedPage(this, theyAsked, Long.MAX_VALUE, entries, weight);
  }

  /**
   * Only as many messages as fit into so many bytes, but one at least. A reader sees from the head
   * that it must fetch again.
   */
  FetchedPage within(long bytes) {
    if (weight <= bytes) {
      return this;
    }
    int count = 0;
    long taken = 0;
    while (count < entries.size() && (count == 0 || taken + entries.get(count).weight() <= bytes)) {
      taken += entries.get(count++).weight();
    }
    return with(List.copyOf(entries.subList(0, count)));
  }

  /** The same answer with other messages, or none. */
  FetchedPage with(List<TopicEntry> others) {
    int bytes = others.stream().mapToInt(TopicEntry::weight).sum();
    return new FetchedPage(this, asked, head, others, RelayDelivery.NOTICE_BYTES + bytes);
  }

  /** For a reader whose mailbox is too small for the first message. */
  FetchedPage withoutItsFirstFor(Object reader) {
    return with(entries.stream().limit(1).map(first -> first.tooLargeFor(reader, topic)).toList());
  }

  Position asked() {
    return asked;
  }

  NodeId owner() {
    return owner;
  }

  Position after() {
    return after;
  }

  long head() {
    return head;
  }

  List<Position> epochs() {
    return epochs;
  }

  List<TopicEntry> entries() {
    return entries;
  }

  int weight() {
    return weight;
  }

  /** If it has a message to decode, for a reader's turn only: that runs the application's code. */
  Update<Object> open(int generation) {
    var messages = new ArrayList<Update<Object>>(entries.size());
    for (TopicEntry entry : entries) {
      messages.add(kind.open(topic, entry));
    }
    return new Update.Page<>(
        topic, asked, generation, after, head, epochs, List.copyOf(messages), weight);
  }
}
