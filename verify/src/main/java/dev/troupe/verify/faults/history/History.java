package dev.troupe.verify.faults.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The entries of all JVMs of a run, in order of time. */
public final class History {
  /** No line is this long, so this many zeros are the unused end of a file and not a torn line. */
  private static final int UNUSED = 1 << 20;

  private final Map<String, Life> lives = new TreeMap<>();
  private final List<Entry<Fact>> entries = new ArrayList<>();
  private final Map<Class<?>, List<?>> byKind = new HashMap<>();

  /** Reads every history file in or below a folder. */
  public static History read(Path folder) {
    var history = new History();
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.filter(it -> it.toString().endsWith(Recorder.SUFFIX)).toList()) {
        history.readFile(file);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return history;
  }

  /** Adds a fact. Those of one life must come in their order. */
  public void add(String life, long time, Fact fact) {
    add(new Entry<>(time, lives.computeIfAbsent(life, Life::new), fact));
  }

  /** All entries of a kind. */
  @SuppressWarnings("unchecked") // Each list holds only entries of its key's kind.
  public <F extends Fact> List<Entry<F>> all(Class<F> kind) {
    return (List<Entry<F>>)
        byKind.computeIfAbsent(
            kind,
            _ ->
                entries.stream()
                    .filter(entry -> kind.isInstance(entry.fact()))
                    .sorted(Comparator.comparingLong(Entry::time))
                    .toList());
  }

  /** The entries of a kind within a span. */
  public <F extends Fact> Stream<Entry<F>> during(Span span, Class<F> kind) {
    return all(kind).stream().filter(entry -> span.contains(entry.time()));
  }

  /** Every start of every node. */
  public List<Life> nodes() {
    return lives.values().stream().filter(Life::isNode).toList();
  }

  /** The life of a name, unless it was killed before it recorded anything. */
  public Optional<Life> life(String name) {
    return Optional.ofNullable(lives.get(name));
  }

  /** How many entries there are. */
  public int size() {
    return entries.size();
  }

  private void add(Entry<Fact> entry) {
    entry.life().note(entry.time(), entry.fact());
    entries.add(entry);
    byKind.clear();
  }

  private void readFile(Path file) throws IOException {
    String name = file.getFileName().toString().replace(Recorder.SUFFIX, "");
    var life = new Life(name);
    try (var text = new BufferedReader(new InputStreamReader(Files.newInputStream(file), UTF_8))) {
      var line = new StringBuilder();
      var chunk = new char[1 << 16];
      int zeros = 0;
      for (int length; zeros < UNUSED && (length = text.read(chunk)) > 0; ) {
        for (int index = 0; index < length; index++) {
          char next = chunk[index];
          zeros = next == 0 ? zeros + 1 : 0;
          if (next == '\n') {
            lives.putIfAbsent(name, life);
            add(Lines.read(life, line.toString()));
          }
          if (next == '\n' || next == 0) {
            line.setLength(0);
          } else {
            line.append(next);
          }
        }
      }
    }
  }
}
