package dev.troupe.tidewire.client;

import dev.troupe.tidewire.chat.Client;
import dev.troupe.tidewire.chat.Request;
import dev.troupe.topics.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * The client's side of {@code docs/protocol.md}.
 *
 * @param tokens gives a user's token
 */
public record JsonProtocol(UnaryOperator<String> tokens) implements Protocol {
  private static final JsonMapper JSON = JsonMapper.shared();

  /** So many fit into one message, however long the rooms' names. */
  private static final int POSITIONS_PER_MESSAGE = 50;

  @Override
  public Conversation converse(Client client) {
    return new Conversation() {
      private volatile @Nullable WebSocket socket;

      @Override
      public void begin(WebSocket opened) {
        socket = opened;
        signIn(opened, tokens.apply(client.user()), client);
      }

      @Override
      public void onMessage(byte[] message) throws Exception {
        new ServerMessage(JSON.readTree(message)).tell(client);
      }

      @Override
      public void send(Request request) {
        Objects.requireNonNull(socket).send(JSON.writeValueAsBytes(json(request)));
      }
    };
  }

  private static void signIn(WebSocket socket, String token, Client client) {
    var parts = new ArrayList<ObjectNode>();
    client.left().ifPresent(left -> addParts(parts, "left", left));
    client.positions().ifPresent(positions -> addParts(parts, "positions", positions));
    if (parts.isEmpty()) {
      parts.add(typed("sign_in"));
    }
    client.cursor().ifPresent(cursor -> parts.getLast().put("cursor", cursor.toString()));
    for (ObjectNode part : parts) {
      part.put("token", token).put("more", part != parts.getLast());
      socket.send(JSON.writeValueAsBytes(part));
    }
  }

  private static void addParts(
      List<ObjectNode> parts, String field, Map<String, Position> positions) {
    List<Map.Entry<String, Position>> all = List.copyOf(positions.entrySet());
    int added = 0;
    do {
      parts.add(typed("sign_in"));
      ObjectNode some = parts.getLast().putObject(field);
      int end = Math.min(all.size(), added + POSITIONS_PER_MESSAGE);
      all.subList(added, end).forEach(it -> some.put(it.getKey(), it.getValue().toString()));
      added = end;
    } while (added < all.size());
  }

  private static ObjectNode json(Request request) {
    return switch (request) {
      case Request.Say say ->
          typed("post", say.tag(), say.room())
              .put("text", say.text())
              .put("key", say.key())
              .put("after", Objects.toString(say.after(), null));
      case Request.Join(long tag, var room) -> typed("join", tag, room);
      case Request.Leave(long tag, var room) -> typed("leave", tag, room);
      case Request.History(long tag, var room, var before, int limit) ->
          typed("history", tag, room)
              .put("before", Objects.toString(before, null))
              .put("limit", limit);
      case Request.ListMembers(long tag, var room, _, _) -> typed("members", tag, room);
      case Request.Watch(var user) -> typed("watch").put("user", user);
      case Request.Unwatch(var user) -> typed("unwatch").put("user", user);
      case Request.Signal _, Request.Listen _, Request.Unlisten _, Request.OfReading _ ->
          throw new IllegalArgumentException("No workload has signals or read marks");
      case Request.OfAPost _ -> throw new IllegalArgumentException("No workload edits posts");
      case Request.Close _ -> throw new IllegalArgumentException("Close the socket instead");
    };
  }

  private static ObjectNode typed(String type, long id, String room) {
    return typed(type).put("id", id).put("room", room);
  }

  private static ObjectNode typed(String type) {
    return JSON.createObjectNode().put("type", type);
  }
}
