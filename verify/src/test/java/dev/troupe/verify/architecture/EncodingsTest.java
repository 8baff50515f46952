package dev.troupe.verify.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.view.Versions;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** D16. Two builds with the same versions must read each other's messages and folders. */
class EncodingsTest {
  private static final Path RECORD = Path.of("encodings.txt");
  private static final List<Path> CLASSES =
      Stream.of("process", "cluster", "state", "names", "log", "topics", "node", "tidewire")
          .map(module -> Path.of("..", module, "target/classes"))
          .toList();

  @Test
  void noEncodingChangesWithoutItsVersion() throws Exception {
    var built = new ArrayList<>(Encodings.in(CLASSES));
    built.addFirst(
        "wire version %d, folder format %d"
            .formatted(Versions.NEWEST, constant("dev.troupe.node.Upgrade", "FORMAT")));
    String order = System.getenv().getOrDefault("TROUPE_RECORD_ENCODINGS", "");
    boolean isRaised = !Files.readAllLines(RECORD).getFirst().equals(built.getFirst());
    if (order.equals("--same-versions") || (order.equals("raised") && isRaised)) {
      Files.write(RECORD, built);
    }

    List<String> recorded = Files.readAllLines(RECORD);
    List<String> changes =
        Stream.concat(onlyIn(recorded, built, "- "), onlyIn(built, recorded, "+ ")).toList();

    assertThat(changes)
        .withFailMessage(
            """
            The build differs from verify/encodings.txt. If the last release would misread its messages or folders, \
            raise Versions.NEWEST or Upgrade.FORMAT, and run bin/record-encodings. \
            If it would not, or the versions are unreleased, run bin/record-encodings --same-versions.
            %s""",
            String.join("\n", changes))
        .isEmpty();
  }

  @Test
  void theBuildCanRunBesideTheLastRelease() throws Exception {
    var build =
        new RollingUpgrade(
            Versions.OLDEST,
            Versions.NEWEST,
            constant("dev.troupe.node.Upgrade", "FORMAT_UNTIL_FINALIZED"),
            constant("dev.troupe.node.Upgrade", "FORMAT"));
    Set<String> gated =
        Files.readAllLines(Path.of("upgrade/gated.txt")).stream()
            .map(line -> line.split(" ", 2)[0])
            .collect(Collectors.toSet());

    assertThat(
            build.faults(
                Files.readAllLines(Path.of("upgrade/released.txt")),
                List.copyOf(Encodings.in(CLASSES)),
                gated))
        .as("what would break a rolling upgrade; see 'Changing an encoding' in CONTRIBUTING.md")
        .isEmpty();
  }

  private static Stream<String> onlyIn(List<String> some, List<String> others, String sign) {
    return some.stream().filter(line -> !others.contains(line)).map(line -> sign + line);
  }

  private static int constant(String type, String name) throws ReflectiveOperationException {
    Field field = Class.forName(type).getDeclaredField(name);
    field.setAccessible(true);
    return field.getInt(null);
  }
}
