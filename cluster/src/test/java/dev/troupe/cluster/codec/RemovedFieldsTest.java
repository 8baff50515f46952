package dev.troupe.cluster.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.process.Bytes;
import dev.troupe.process.RemovedFields;
import dev.troupe.process.TypeName;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** C732. */
class RemovedFieldsTest {
  @TypeName("test.Line")
  record Old(int count, String note) {}

  @TypeName("test.Line")
  @RemovedFields("note")
  record Line(int count) {}

  @RemovedFields("note")
  record Reused(String note) {}

  @Test
  void aRemovedFieldHoldsUpNoWriteAndIsDropped() {
    Codec older = new Codec().register(Old.class);
    Codec newer = new Codec().register(Line.class);
    var old = new Old(1, "fragile");

    Map.of(
            old,
            new Line(1),
            List.of(old),
            List.of(new Line(2)),
            Map.of("a", old),
            Map.of(),
            Optional.of(old),
            Optional.empty())
        .forEach(
            (stored, next) -> {
              Bytes written = Bytes.copyOf(newer.encode(next));
              assertThat(
                      newer.withUnknownPartsOf(
                          List.of(Bytes.copyOf(older.encode(stored))), written))
                  .isEqualTo(written);
            });
  }

  @Test
  void itsNameCannotBeUsedAgain() {
    assertThatThrownBy(() -> new Codec().register(Reused.class))
        .hasMessageContaining("Reused.note");
  }
}
