package dev.troupe.names.lock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.wire.Utf8Name;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NameTableTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 7, 100, 5_000})
  void behavesLikeAMapWhileItGrowsAndShrinks(int names) {
    var random = new Random(names);
    var table = new NameTable<Integer>(random.nextLong());
    Map<String, Integer> model = new HashMap<>();

    for (int step = 0; step < 100_000; step++) {
      int number = random.nextInt(names);
      String name = "/" + "é😀".repeat(number % 90) + number;
      int value = random.nextInt(3);
      boolean growing = step / 10_000 % 2 == 0;
      if (random.nextInt(10) < (growing ? 8 : 1)) {
        table.put(Utf8Name.of(name), value);
        model.put(name, value);
      } else {
        table.remove(Utf8Name.of(name));
        model.remove(name);
      }
      if (step % 4_999 == 0) {
        table.removeIf(other -> other == value);
        model.values().removeIf(other -> other == value);
        assertThat(Set.copyOf(table.namesWhere(_ -> true))).isEqualTo(model.keySet());
        Map<Integer, String> samples = table.samplesWhere(_ -> true, random.nextInt());
        assertThat(samples.keySet()).isEqualTo(Set.copyOf(model.values()));
        samples.forEach((key, sample) -> assertThat(model).containsEntry(sample, key));
      }
      String other = "/" + "é😀".repeat((number + 1) % 90) + (number + 1);
      assertThat(table.get(Utf8Name.of(other))).isEqualTo(model.get(other));
      assertThat(table.size()).isEqualTo(model.size());
    }
  }

  @Test
  void namesThatLieTogetherInOneTableLieApartInAnother() {
    List<String> together = inOrderOfSlots(1).subList(0, 100);
    List<String> other = inOrderOfSlots(2);

    int[] places = together.stream().mapToInt(other::indexOf).sorted().toArray();

    assertThat(IntStream.range(1, places.length).filter(i -> places[i] - places[i - 1] < 4))
        .hasSizeLessThan(15);
  }

  private static List<String> inOrderOfSlots(long secret) {
    var table = new NameTable<Boolean>(secret);
    IntStream.range(0, 20_000).forEach(number -> table.put(Utf8Name.of("user/" + number), true));
    return table.namesWhere(_ -> true);
  }
}
