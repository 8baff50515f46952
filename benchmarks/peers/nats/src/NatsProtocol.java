import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.troupe.tidewire.chat.Client;
import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.Request;
import dev.troupe.tidewire.client.Protocol;
import dev.troupe.tidewire.client.WebSocket;
import dev.troupe.tidewire.workload.World;
import dev.troupe.topics.Event;
import dev.troupe.topics.Key;
import dev.troupe.topics.Position;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A chat on core NATS: a client subscribes to one subject for each of its rooms, and publishes
 * there. NATS numbers and acknowledges nothing, so the client does both for itself.
 */
final class NatsProtocol implements Protocol {
  private static final JsonMapper JSON = JsonMapper.shared();

  private final Map<String, List<String>> roomsOfUser = new HashMap<>();

  NatsProtocol(World world) {
    for (int room = 0; room < world.workload().rooms(); room++) {
      for (int user : world.members(room)) {
        roomsOfUser.computeIfAbsent("u" + user, _ -> new ArrayList<>()).add("r" + room);
      }
    }
  }

  @Override
  public Conversation converse(Client client) {
    return new Subscriber(client, roomsOfUser.getOrDefault(client.user(), List.of()));
  }

  private final class Subscriber implements Conversation {
    private final Client client;
    private final List<String> rooms;
    private final long[] offsets;
    private volatile WebSocket socket;

    /** A message may be split over several frames. */
    private String unread = "";

    Subscriber(Client client, List<String> rooms) {
      this.client = client;
      this.rooms = rooms;
      offsets = new long[rooms.size()];
    }

    @Override
    public void begin(WebSocket opened) {
      socket = opened;
      Map<String, Position> positions = client.positions().orElse(Map.of());
      var hello = new StringBuilder("CONNECT {\"verbose\":false}\r\n");
      for (int i = 0; i < rooms.size(); i++) {
        offsets[i] = positions.getOrDefault(rooms.get(i), new Position(1, 0)).offset();
        hello.append("SUB ").append(rooms.get(i)).append(' ').append(i).append("\r\n");
      }
      write(hello + "PING\r\n");
    }

    @Override
    public void onMessage(byte[] frame) throws Exception {
      String text = unread.concat(new String(frame, ISO_8859_1));
      int at = 0;
      for (int end; (end = text.indexOf("\r\n", at)) >= 0; at = end + 2) {
        String[] words = text.substring(at, end).split(" ");
        if (words[0].equals("MSG")) {
          int payload = end + 2;
          end = payload + Integer.parseInt(words[words.length - 1]);
          if (end + 2 > text.length()) {
            break;
          }
          onPost(Integer.parseInt(words[2]), JSON.readTree(text.substring(payload, end)));
        } else if (words[0].equals("PING")) {
          write("PONG\r\n");
        } else if (words[0].equals("PONG")) {
          onSubscribed();
        } else if (!words[0].equals("INFO")) {
          throw new IllegalStateException(String.join(" ", words));
        }
      }
      unread = text.substring(at);
    }

    @Override
    public void send(Request request) {
      try {
        switch (request) {
          case Request.Say say -> publish(say);
          case Request.ListMembers list ->
              client.onNotice(new Notice.Members(list.tag(), List.of(), 0, false));
          default -> throw new IllegalArgumentException("NATS cannot do " + request);
        }
      } catch (Exception failure) {
        throw new IllegalStateException(failure);
      }
    }

    private void publish(Request.Say say) throws Exception {
      String post =
          JSON.writeValueAsString(
              Map.of("author", client.user(), "text", say.text(), "key", say.key()));
      write("PUB " + say.room() + " " + post.length() + "\r\n" + post + "\r\n");
      client.onNotice(new Notice.Accepted(say.tag(), new Position(1, 0), false));
    }

    private void onSubscribed() throws Exception {
      client.onNotice(new Notice.SignedIn(rooms, null));
      for (int i = 0; i < rooms.size(); i++) {
        client.onEvent(new Event.Live<>(rooms.get(i), new Position(1, offsets[i])));
      }
    }

    private void onPost(int room, JsonNode json) throws Exception {
      String author = json.required("author").stringValue();
      client.onEvent(
          new Event.Published<>(
              rooms.get(room),
              new Position(1, ++offsets[room]),
              new Key(author, json.required("key").stringValue()),
              new Post(author, json.required("text").stringValue(), 0)));
    }

    private void write(String text) {
      socket.send(text.getBytes(ISO_8859_1));
    }
  }
}
