package dev.troupe.topics.relay;

import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import dev.troupe.topics.Position;
import dev.troupe.topics.Update;
import dev.troupe.topics.wire.Entry;
import dev.troupe.topics.wire.TopicMessage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A page that has reached a relay. Its messages are decoded once, by the first reader to look. */
final class FetchedPage {
  private final RelayKind kind;
  private final String topic;
  private final NodeId owner;
  private final Position after;
  private final long head;
  private final List<Entry> entries;
  private final int weight;
  private volatile @Nullable List<Update<Object>> opened;

  FetchedPage(RelayKind kind, String topic, NodeId owner, TopicMessage.Page page) {
    this.kind = kind;
    this.topic = topic;
    this.owner = owner;
    after = page.after();
    head = page.head();
    entries = new ArrayList<>();
    for (Bytes message : page.messages()) {
      entries.add(
          new Entry(
              new Position(after.epoch(), after.offset() + 1 + entries.size()), message.toArray()));
    }
    weight = Delivery.NOTICE_BYTES + entries.stream().mapToInt(Entry::weight).sum();
  }

  private FetchedPage(FetchedPage page, long head, List<Entry> entries, int weight) {
    kind = page.kind;
    topic = page.topic;
    owner = page.owner;
    after = page.after;
    this.head = head;
    this.entries = entries;
    this.weight = weight;
  }

  /** The same messages, with a head that no reader reaches. */
  FetchedPage withoutHead() {
    return new FetchedPage(this, Long.MAX_VALUE, entries, weight);
  }

  /** Only where the topic stands, from which a reader sees that it must fetch again. */
  FetchedPage withoutMessages() {
    return new FetchedPage(this, head, List.of(), Delivery.NOTICE_BYTES);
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

  List<Entry> entries() {
    return entries;
  }

  int weight() {
    return weight;
  }

  /** For a reader's turn only, since decoding runs the application's constructors. */
  Update<Object> open(Position asked) {
    List<Update<Object>> messages = opened;
    if (messages == null) {
      messages = entries.stream().map(entry -> kind.open(topic, entry)).toList();
      opened = messages;
    }
    return new Update.Page<>(topic, asked, after, head, messages);
  }
}
