package dev.troupe.topics.owner;

import dev.troupe.topics.Key;
import dev.troupe.topics.Position;
import dev.troupe.topics.wire.Frame;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * A durable topic's messages on their way to disk, and who waits for them. A topic has one only
 * while there are any, so an idle topic pays nothing and a busy one touches only young objects.
 */
final class InFlight {
  /** {@code hash} is that of the key. */
  record Message(Position position, @Nullable Key key, long hash, Frame frame) {}

  private record Waiting(long offset, Outlet.Waiter waiter) {}

  private final Queue<Message> messages = new ArrayDeque<>(2);
  private final Map<Long, Position> byHash = new HashMap<>(2);
  private final Queue<Waiting> waiters = new ArrayDeque<>(2);

  boolean hasMessages() {
    return !messages.isEmpty();
  }

  boolean isEmpty() {
    return messages.isEmpty() && waiters.isEmpty();
  }

  long requestedBytes() {
    return messages.stream()
        .map(Message::frame)
        .filter(Frame::isRequested)
        .mapToLong(WriteBudget::weightOf)
        .sum();
  }

  @Nullable Position find(long hash) {
    return byHash.get(hash);
  }

  void add(Message message) {
    messages.add(message);
    if (message.key() != null) {
      byHash.put(message.hash(), message.position());
    }
  }

  void add(long offset, Outlet.Waiter waiter) {
    waiters.add(new Waiting(offset, waiter));
  }

  /** Takes the oldest message, unless it is above the offset. */
  @Nullable Message pollThrough(long offset) {
    if (messages.peek() instanceof Message next && next.position().offset() <= offset) {
      byHash.remove(next.hash());
      return messages.remove();
    }
    return null;
  }

  /** Takes those who wait for no more than the offset. */
  void drainWaiters(long offset, List<Outlet.Waiter> into) {
    while (waiters.peek() instanceof Waiting next && next.offset() <= offset) {
      into.add(waiters.remove().waiter());
    }
  }
}
