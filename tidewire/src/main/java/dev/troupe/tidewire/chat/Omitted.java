package dev.troupe.tidewire.chat;

import dev.troupe.process.Context;
import dev.troupe.process.WorkClass;
import dev.troupe.process.supervision.Backoff;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The rooms that a client has brought positions for, and that its user is not known to be in. The
 * client keeps those until it is told that it has left. It runs inside its session.
 *
 * <p>Invariant: that is told only if all homes agree, or a stored span reaches to that position, or
 * a read has met all {@link WritesInReach}. During a cut a room may be known only on the other
 * side, and a client that forgot its position would get old posts again.
 */
final class Omitted {
  private static final Backoff RETRIES =
      Backoff.between(Duration.ofMillis(500), Duration.ofSeconds(10));

  /** The session's timer for reading the homes. */
  record Check() implements SessionMessage {}

  private final Chat chat;
  private final Client client;
  private final Context.Callback<String> onLeft;
  private final Set<String> rooms;
  private final WritesInReach writes = new WritesInReach();
  private int checks;

  Omitted(Chat chat, Client client, Set<String> rooms, Context.Callback<String> onLeft) {
    this.chat = chat;
    this.client = client;
    this.onLeft = onLeft;
    this.rooms = rooms;
  }

  Set<String> rooms() {
    return rooms;
  }

  /** The session reads these rooms, and so tells of their leaves itself. */
  void forget(Set<String> joined) {
    rooms.removeAll(joined);
  }

  /**
   * The client's own leave is saved, which settles it. Returns whether the room was one of these.
   */
  boolean take(String room) {
    return rooms.remove(room);
  }

  /** Goes on until it is settled for each room. */
  void check(Context<SessionMessage> self) {
    if (rooms.isEmpty()) {
      return;
    }
    long began = chat.nanoTime();
    self.onComplete(
        WorkClass.RECOVERY.call(chat.storedRoomsOf(client.user())::readAgreed),
        agreed -> {
          boolean isSure = writes.areMetBy(chat, began) || agreed.byAllHomes();
          for (String room : isSure ? List.copyOf(rooms) : List.<String>of()) {
            if (!agreed.value().containsKey(room)) {
              rooms.remove(room);
              onLeft.accept(room);
            }
          }
          checkSpans(self);
        },
        _ -> checkSpans(self));
  }

  private void checkSpans(Context<SessionMessage> self) {
    if (rooms.isEmpty()) {
      return;
    }
    self.onComplete(
        WorkClass.RECOVERY.call(() -> chat.pastMemberships().of(client.user())),
        spans -> {
          for (PastMemberships.Span span : spans.value()) {
            if (client.positions().orElse(Map.of()).get(span.room()) instanceof Position reached
                && span.until().offset() >= reached.offset()
                && rooms.remove(span.room())) {
              onLeft.accept(span.room());
            }
          }
          checkLater(self);
        },
        _ -> checkLater(self));
  }

  private void checkLater(Context<SessionMessage> self) {
    if (!rooms.isEmpty()) {
      self.sendAfter(RETRIES.delay(++checks, ThreadLocalRandom.current()), new Check());
    }
  }
}
