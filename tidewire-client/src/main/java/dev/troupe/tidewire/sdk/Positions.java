package dev.troupe.tidewire.sdk;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a client has read, so that a new connection goes on from there. Thread-safe. */
final class Positions {
  /** With the longest names, so many leave half of a message for the token. */
  private static final int POSITIONS_A_MESSAGE = 100;

  private static final int LEFT_ROOMS_REMEMBERED = 1000;

  private final Map<String, String> rooms = new LinkedHashMap<>();

  /** The last position in each room that was left, for as long as there is no cursor. */
  private final Map<String, String> left = new LinkedHashMap<>();

  /** Rooms of a new client's first sign-in that have no position yet. They begin at their live. */
  private final Set<String> pending = new LinkedHashSet<>();

  /** Those of them that are owed a gap, each with the last position that was skipped. */
  private final Map<String, String> skipped = new HashMap<>();

  /** Unknown until the first sign-in. */
  private @Nullable String user;

  /** The server's note of the leaves that this client has been told of. */
  private @Nullable String cursor;

  private boolean hasResumed;

  Positions(@Nullable String snapshot) {
    if (snapshot == null) {
      return;
    }
    try {
      var earlier = Message.parse(snapshot);
      user = earlier.json().getAsJsonPrimitive("user").getAsString();
      cursor = earlier.optional("cursor");
      pending.addAll(earlier.texts("pending"));
      readPairs(earlier, "positions", rooms);
      readPairs(earlier, "left", left);
    } catch (RuntimeException failure) {
      throw new IllegalArgumentException(
          "Resume from the whole text that snapshot() has given", failure);
    }
  }

  synchronized @Nullable String of(String room) {
    return rooms.get(room);
  }

  synchronized boolean isUser(String name) {
    return name.equals(user);
  }

  /** Whether this is the user of all that it has read. */
  synchronized boolean adopt(String name) {
    user = user == null ? name : user;
    return isUser(name);
  }

  synchronized @Nullable String snapshot() {
    if (user == null) {
      return null;
    }
    var snapshot =
        new Message(new JsonObject())
            .put("user", user)
            .put("positions", pairsOf(rooms))
            .put("left", pairsOf(left))
            .put("cursor", cursor);
    var unbegun = new JsonArray();
    pending.forEach(unbegun::add);
    return snapshot.put("pending", pending.isEmpty() ? null : unbegun).json().toString();
  }

  /** The parts of a sign-in. */
  synchronized List<Message> signIn(String token) {
    hasResumed = user != null;
    var unsent = rooms.entrySet().iterator();
    var unsentLeft = left.entrySet().iterator();
    var parts = new ArrayList<Message>();
    do {
      JsonObject some = take(unsent, POSITIONS_A_MESSAGE);
      JsonObject someLeft = take(unsentLeft, POSITIONS_A_MESSAGE - some.size());
      parts.add(
          Message.typed("sign_in")
              .put("token", token)
              .put("pieces", true)
              .put("positions", hasResumed ? some : null)
              .put("left", cursor == null ? someLeft : null)
              .put("cursor", cursor)
              .put("more", unsent.hasNext() || unsentLeft.hasNext()));
    } while (unsent.hasNext() || unsentLeft.hasNext());
    return parts;
  }

  /** The server begins a room without a position at the user's join, which may be long ago. */
  synchronized boolean skips(Message notice) {
    if (!hasResumed || !pending.contains(notice.room()) || notice.is("live")) {
      return false;
    }
    String position = notice.optional("position");
    boolean hasRejoined = notice.optional("rejoined") != null;
    if (position != null) {
      skipped.put(notice.room(), position);
    }
    if (hasRejoined) {
      keepCursor(notice);
    }
    return position != null || hasRejoined;
  }

  /** Nothing tells which of the skipped posts were made after this client began. */
  synchronized @Nullable Message gapBefore(Message notice) {
    String position = notice.is("live") || notice.is("left") ? skipped.remove(notice.room()) : null;
    return position == null
        ? null
        : Message.failure("gap", "invalid_position")
            .put("room", notice.room())
            .put("lost", true)
            .put("position", position);
  }

  synchronized void advance(Message notice) {
    keepCursor(notice);
    if (notice.is("signed_in") && !hasResumed) {
      notice.texts("rooms").stream().filter(it -> !rooms.containsKey(it)).forEach(pending::add);
    }
    String room = notice.optional("room");
    String position = notice.optional(notice.json().has("position") ? "position" : "rejoined");
    if (room != null && position != null) {
      pending.remove(room);
      rooms.put(room, position);
      left.remove(room);
    } else if (room != null && notice.is("left")) {
      pending.remove(room);
      rememberLeft(room, rooms.remove(room));
    }
  }

  private void rememberLeft(String room, @Nullable String last) {
    if (last != null && cursor == null) {
      left.put(room, last);
      if (left.size() > LEFT_ROOMS_REMEMBERED) {
        left.remove(left.keySet().iterator().next());
      }
    }
  }

  private void keepCursor(Message notice) {
    if (notice.optional("cursor") != null) {
      cursor = notice.text("cursor");
      left.clear();
    }
  }

  private static JsonObject take(Iterator<Map.Entry<String, String>> from, int most) {
    var some = new JsonObject();
    while (some.size() < most && from.hasNext()) {
      Map.Entry<String, String> next = from.next();
      some.addProperty(next.getKey(), next.getValue());
    }
    return some;
  }

  private static JsonArray pairsOf(Map<String, String> positions) {
    var pairs = new JsonArray();
    positions.forEach(
        (room, position) -> {
          var pair = new JsonArray();
          pair.add(room);
          pair.add(position);
          pairs.add(pair);
        });
    return pairs;
  }

  private static void readPairs(Message snapshot, String field, Map<String, String> into) {
    for (JsonArray pair : snapshot.items(field, JsonElement::getAsJsonArray)) {
      into.put(pair.get(0).getAsString(), pair.get(1).getAsString());
    }
  }
}
