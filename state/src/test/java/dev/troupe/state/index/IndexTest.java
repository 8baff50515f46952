package dev.troupe.state.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class IndexTest {
  private record Value(int key, int step) {}

  @Property(tries = 50)
  void itAgreesWithAMapAsItGrowsAndShrinks(@ForAll long seed) {
    var random = new Random(seed);
    var index = new Index<>(Value::key);
    var model = new HashMap<Integer, Value>();
    for (int step = 0; step < 4_000; step++) {
      var value = new Value(random.nextInt(300), step);
      assertThat(index.get(value.key)).isEqualTo(model.get(value.key));
      if (random.nextInt(1_000) > step % 2_000) {
        index.put(value);
        model.put(value.key, value);
      } else {
        assertThat(index.remove(value.key)).isEqualTo(model.remove(value.key));
      }
      assertThat(index.size()).isEqualTo(model.size());
    }
    assertThat(index.values()).containsExactlyInAnyOrderElementsOf(model.values());
  }
}
