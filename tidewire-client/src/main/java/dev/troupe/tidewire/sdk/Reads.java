package dev.troupe.tidewire.sdk;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Sends read marks. A room has one request open at a time, and of those that come meanwhile only
 * the furthest is sent, so an application may mark every post that it shows.
 */
final class Reads {
  private static final Pattern POSITION = Pattern.compile("[0-9a-f]{16}-[0-9]{1,18}");

  private static final class Line {
    final CompletableFuture<Message> open;
    String furthest;
    @Nullable CompletableFuture<Message> next;

    Line(CompletableFuture<Message> open, String furthest) {
      this.open = open;
      this.furthest = furthest;
    }
  }

  private final Requests requests;
  private final Map<String, Line> rooms = new HashMap<>();

  Reads(Requests requests) {
    this.requests = requests;
  }

  CompletableFuture<Message> mark(String room, String position) {
    if (!POSITION.matcher(position).matches()) {
      var refusal = new CompletableFuture<Message>();
      refusal.completeExceptionally(
          new RequestException("invalid", false, "Pass the position of a post"));
      return refusal;
    }
    Line line = rooms.get(room);
    if (line == null) {
      return send(room, position);
    }
    if (numberOf(position) > numberOf(line.furthest)) {
      line.furthest = position;
      if (line.next == null) {
        line.next =
            line.open
                .handle((answer, failure) -> line.furthest)
                .thenCompose(furthest -> send(room, furthest));
      }
    }
    return line.next != null ? line.next : line.open;
  }

  private CompletableFuture<Message> send(String room, String position) {
    var line =
        new Line(
            requests.retrying(Message.typed("read").put("room", room).put("position", position)),
            position);
    rooms.put(room, line);
    line.open.whenComplete((answer, failure) -> rooms.remove(room, line));
    return line.open;
  }

  /** Numbers rise within a room, also from one epoch to the next. */
  private static long numberOf(String position) {
    return Long.parseLong(position.substring(position.indexOf('-') + 1));
  }
}
