package dev.troupe.cluster.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.cluster.codec.EvolutionTest.Version;
import dev.troupe.process.Bytes;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An old version replaces values that a new one has stored. Each test names samples by index. */
class UnknownPartsTest {
  private static final String OLD =
      """
      enum Mood { CALM, LOUD }
      record Part(int id) {}
      record Box(int n, Optional<Part> part, List<Part> parts, Set<Mood> moods) implements Chat {}
      record Other() implements Chat {}
      Optional<Part> NONE = Optional.empty();
      List<Chat> SAMPLES = List.of(
          new Box(2, Optional.of(new Part(9)), List.of(new Part(5), new Part(1)), Set.of(Mood.LOUD)),
          new Box(1, NONE, List.of(new Part(1)), Set.of()),
          new Box(1, Optional.of(new Part(1)), List.of(new Part(2)), Set.of()),
          new Other());
      """;
  private static final String NEW =
      """
      enum Mood { CALM, LOUD, QUIET }
      record Part(int id, String label) {}
      record Box(int n, Optional<Part> part, List<Part> parts, Set<Mood> moods) implements Chat {}
      record Added() implements Chat {}
      List<Chat> SAMPLES = List.of(
          new Box(1, Optional.of(new Part(1, "a")), List.of(new Part(1, "b")), Set.of(Mood.CALM)),
          new Box(2, Optional.of(new Part(9, "a")), List.of(new Part(5, ""), new Part(1, "b")),
              Set.of(Mood.LOUD)),
          new Box(1, Optional.of(new Part(1, "z")), List.of(new Part(1, "b")), Set.of(Mood.CALM)),
          new Added(),
          new Box(1, Optional.of(new Part(1, "")), List.of(new Part(1, "")), Set.of()),
          new Box(1, Optional.empty(), List.of(new Part(1, "")), Set.of(Mood.QUIET)));
      """;

  private static Version older;
  private static Version newer;

  @BeforeAll
  static void compileBoth(@TempDir Path folder) throws Exception {
    older = EvolutionTest.compile(folder.resolve("old"), OLD);
    newer = EvolutionTest.compile(folder.resolve("new"), NEW);
  }

  /** C727. */
  @Test
  void aValueWithAnUnknownConstantIsNeitherReadNorReplaced() {
    assertThatThrownBy(() -> older.codec().decodeStored(newer.write(5), Object.class))
        .hasMessageContaining("Mood has no constant");
    assertThatThrownBy(() -> replace(1, 5)).hasMessageContaining("Box.moods holds");
  }

  @Test
  void unknownPartsKeepTheirPlacesInTheNewValue() {
    assertThat(asNewer(replace(0, 0))).isEqualTo(newer.write(1));
  }

  @Test
  void aWriteIsRefusedWhereTheyHaveNoPlace() {
    assertThatThrownBy(() -> replace(1, 0)).hasMessageContaining("Box.part holds");
    assertThatThrownBy(() -> replace(2, 0)).hasMessageContaining("Box.parts holds");
    assertThatThrownBy(() -> replace(3, 0)).hasMessageContaining("the value holds");
    assertThatThrownBy(() -> replace(0, 3)).hasMessageContaining("the value holds");
  }

  @Test
  void aWriteIsRefusedIfConcurrentValuesDifferInThem() {
    assertThat(asNewer(replace(0, 0, 1))).isEqualTo(newer.write(1));
    assertThatThrownBy(() -> replace(0, 0, 2)).hasMessageContaining("concurrent values differ");
  }

  @Test
  void anUnknownFieldThatHoldsItsDefaultNeedsNoPlace() {
    assertThat(replace(1, 4).toArray()).isEqualTo(older.write(1));
    assertThat(replace(3, 4).toArray()).isEqualTo(older.write(3));
  }

  /** Adds the defaults of the fields that the old version lacks, and changes nothing else. */
  private static byte[] asNewer(Bytes stored) {
    var parts = new UnknownParts(newer.codec().registry);
    return parts.withDefaults(ValueTree.parse(stored.toArray()), true).encode().toArray();
  }

  private static Bytes replace(int written, int... stored) {
    return older
        .codec()
        .withUnknownPartsOf(
            Arrays.stream(stored).mapToObj(sample -> Bytes.copyOf(newer.write(sample))).toList(),
            Bytes.copyOf(older.write(written)));
  }
}
