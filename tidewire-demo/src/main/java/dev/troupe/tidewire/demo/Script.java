package dev.troupe.tidewire.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;

/**
 * What the simulated users say, from {@code script.txt}.
 *
 * @param replies to a visitor, whose name takes the place of {@code @}
 */
record Script(SequencedMap<String, List<Line>> conversations, List<Line> replies) {
  record Line(String speaker, String text) {}

  static Script load() throws IOException {
    var sections = new LinkedHashMap<String, List<Line>>();
    try (var file = Objects.requireNonNull(Script.class.getResourceAsStream("script.txt"))) {
      for (String line : new String(file.readAllBytes(), UTF_8).lines().toList()) {
        if (line.startsWith("# ")) {
          sections.put(line.substring(2), new ArrayList<>());
        } else if (!line.isBlank()) {
          String[] parts = line.split(": ", 2);
          sections.lastEntry().getValue().add(new Line(parts[0], parts[1]));
        }
      }
    }
    List<Line> replies = Objects.requireNonNull(sections.remove("replies"));
    return new Script(sections, replies);
  }

  List<String> rooms() {
    return List.copyOf(conversations.keySet());
  }
}
