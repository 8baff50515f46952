package dev.troupe.topics.simulation.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * One search of every state of the model. It needs {@code spin} and {@code gcc}, and up to 2.5 GB.
 *
 * @param expected {@link #CLEAN}, or the name of the check that must catch a planted bug
 * @param settings such as {@code MOVES=1}. With {@code CYCLES=1} it looks for a run that never
 *     ends.
 */
public record ModelCheck(String expected, List<String> settings) {
  /** What a complete search has found if it has found no error. */
  public static final String CLEAN = "clean";

  private static final Pattern ERROR =
      Pattern.compile("(?m)^pan:1: (?:assertion violated )?([a-zA-Z-]+)");

  /** All scenarios and all planted bugs. */
  public static List<ModelCheck> all() {
    return resource("topics-checks.txt")
        .lines()
        .filter(line -> !line.startsWith("#"))
        .map(ModelCheck::parse)
        .toList();
  }

  /** Reads a line such as {@code clean MOVES=1 CUTS=1}. */
  static ModelCheck parse(String line) {
    List<String> words = List.of(line.split(" "));
    return new ModelCheck(words.getFirst(), words.subList(1, words.size()));
  }

  /** Whether {@code spin} and {@code gcc} are on the path. */
  public static boolean hasTools() throws IOException, InterruptedException {
    return new ProcessBuilder("sh", "-c", "command -v spin && command -v gcc").start().waitFor()
        == 0;
  }

  /**
   * Searches in an empty folder, where the model and the trail of any error are left.
   *
   * @return {@link #CLEAN}, the name of the check that failed, or all output if there is no verdict
   */
  public String search(Path folder) throws IOException, InterruptedException {
    Files.writeString(folder.resolve("topics.pml"), resource("topics.pml"));
    boolean cycles = settings.contains("CYCLES=1");
    String command =
        "spin %s -a topics.pml && gcc -O1 -w %s -DNOREDUCE -DMEMLIM=2500 -o pan pan.c && exec ./pan -n -w24 %s"
            .formatted(
                settings.stream().map(setting -> "-D" + setting).collect(Collectors.joining(" ")),
                cycles ? "-DNP" : "-DSAFETY",
                cycles ? "-l" : "");
    Path output = folder.resolve("output");
    Process search =
        new ProcessBuilder("sh", "-c", command)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      return search.waitFor(10, TimeUnit.MINUTES)
          ? verdictIn(Files.readString(output))
          : "no end within 10 minutes";
    } finally {
      search.destroyForcibly();
    }
  }

  private static String verdictIn(String output) {
    var error = ERROR.matcher(output);
    if (error.find()) {
      return error.group(1);
    }
    boolean complete = !output.contains("not completed") && !output.contains("too small");
    return complete && output.contains("errors: 0") ? CLEAN : output;
  }

  private static String resource(String name) {
    try (InputStream bytes = ModelCheck.class.getResourceAsStream("/models/" + name)) {
      return new String(Objects.requireNonNull(bytes, name).readAllBytes(), UTF_8);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public String toString() {
    return String.join(" ", settings);
  }
}
