package dev.troupe.tidewire.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.chat.Post;
import dev.troupe.topics.Event;
import dev.troupe.topics.Position;
import dev.troupe.topics.Revision;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** W2495. The manual's own code ends with what the room has, in whatever order its events come. */
class ArchiveRecipeTest {
  private static final String RUN =
      """
      for (const events of rooms) {
        const room = {erased: 0, posts: new Map()};
        events.forEach(event => archive(room, event));
        const kept = [...room.posts].filter(([, it]) => it.post).sort(([a], [b]) => a - b);
        console.log(`{${kept.map(([number, it]) => `${number}=${it.post.text}`).join(", ")}}`);
      }
      """;

  @Test
  void oldFormsMayComeLateAndTwice(@TempDir Path folder) throws Exception {
    var random = new Random(2495);
    var rooms = new ArrayList<String>();
    var expected = new ArrayList<String>();
    for (int room = 0; room < 500; room++) {
      var texts = new TreeMap<Long, String>();
      List<Event<Post>> events = live(random, texts);
      events.addAll(List.copyOf(events).subList(0, random.nextInt(events.size())));
      Collections.shuffle(events, random);
      rooms.add(
          events.stream()
              .map(it -> Outbound.eventObject(it).toString())
              .collect(Collectors.joining(",", "[", "]")));
      expected.add(texts.toString());
    }
    String manual = Files.readString(Path.of("../docs/backend.md"));
    int start = manual.indexOf("function archive(");
    String recipe = manual.substring(start, manual.indexOf("```", start));
    Path script =
        Files.writeString(
            folder.resolve("archive.js"), recipe + "const rooms = " + rooms + ";\n" + RUN);

    Process node = new ProcessBuilder("node", script.toString()).redirectErrorStream(true).start();

    assertThat(new String(node.getInputStream().readAllBytes(), UTF_8).lines())
        .containsExactlyElementsOf(expected);
  }

  /** Each form that a room's events have had. It leaves the room's posts in {@code texts}. */
  private static List<Event<Post>> live(Random random, NavigableMap<Long, String> texts) {
    var events = new ArrayList<Event<Post>>();
    for (long number = 1; number <= 20; number++) {
      String text = "text " + number;
      int dice = texts.isEmpty() ? 0 : random.nextInt(20);
      long post =
          texts.isEmpty() ? 0 : List.copyOf(texts.keySet()).get(random.nextInt(texts.size()));
      if (dice < 8) {
        texts.put(number, text);
        events.add(event(number, text, null));
      } else if (dice < 15) {
        texts.put(post, text);
        events.add(event(number, text, new Revision.Replacement(post)));
        events.add(event(post, text, new Revision.Replaced(number, number)));
      } else if (dice < 19) {
        texts.remove(post);
        events.add(event(number, "", new Revision.Withdrawal(List.of(post))));
        events.add(event(post, "", Revision.Withdrawal.NONE));
      } else {
        texts.clear();
        events.add(event(number, "", new Revision.Clearing()));
      }
    }
    return events;
  }

  private static Event<Post> event(long number, String text, @Nullable Revision revision) {
    return new Event.Published<>(
        "hall", new Position(1, number), null, new Post("ada", text, 0), number, revision);
  }
}
