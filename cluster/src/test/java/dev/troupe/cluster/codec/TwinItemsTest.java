package dev.troupe.cluster.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.process.Bytes;
import dev.troupe.process.TypeName;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** C725: items that differ only in a field that the old version lacks. */
class TwinItemsTest {
  @TypeName("test.Item")
  record Old(String sku) {}

  @TypeName("test.Item")
  record Item(String sku, boolean gift) {}

  private static final Old TEA = new Old("tea");
  private static final Old JAM = new Old("jam");
  private static final Item GIFT = new Item("tea", true);
  private static final Item PLAIN = new Item("tea", false);

  private final Codec older = new Codec().register(Old.class);
  private final Codec newer = new Codec().register(Item.class);

  @Test
  void aSetKeepsAllThatReadAsOneElement() {
    assertThat(replace(Set.of(GIFT, PLAIN), Set.of(TEA))).isEqualTo(Set.of(GIFT, PLAIN));
    assertThat(replace(Set.of(GIFT, PLAIN), Set.of(TEA, JAM)))
        .isEqualTo(Set.of(GIFT, PLAIN, new Item("jam", false)));
  }

  @Test
  void aListKeepsThemWhereThereIsNoChoice() {
    assertThat(replace(List.of(PLAIN, GIFT), List.of(TEA, TEA))).isEqualTo(List.of(PLAIN, GIFT));
    assertThat(replace(List.of(GIFT, GIFT), List.of(TEA, JAM, TEA)))
        .isEqualTo(List.of(GIFT, new Item("jam", false), GIFT));
  }

  @Test
  void aWriteThatCouldMeanEitherIsRefused() {
    assertRefused(List.of(GIFT, PLAIN), List.of(TEA));
    assertRefused(List.of(GIFT), List.of(TEA, TEA));
    assertRefused(List.of(GIFT, PLAIN), List.of(TEA, JAM, TEA));
    assertRefused(Map.of(GIFT, 1, PLAIN, 2), Map.of(TEA, 3));
  }

  private void assertRefused(Object stored, Object written) {
    assertThatThrownBy(() -> replace(stored, written)).hasMessageContaining("can tell apart");
  }

  private Object replace(Object stored, Object written) {
    Bytes whole =
        older.withUnknownPartsOf(
            List.of(Bytes.copyOf(newer.encode(stored))), Bytes.copyOf(older.encode(written)));
    return newer.decode(whole.toArray(), Object.class);
  }
}
