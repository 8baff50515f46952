package dev.troupe.verify.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
            .formatted(
                constant("dev.troupe.cluster.stream.WireFormat", "VERSION"),
                constant("dev.troupe.node.Upgrade", "FORMAT")));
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
            raise WireFormat.VERSION or Upgrade.FORMAT, and run bin/record-encodings. \
            If it would not, or the versions are unreleased, run bin/record-encodings --same-versions.
            %s""",
            String.join("\n", changes))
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
