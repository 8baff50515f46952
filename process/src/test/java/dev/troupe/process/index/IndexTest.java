package dev.troupe.process.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

class IndexTest {
  private record Value(Key key, int step) {}

  /** It counts how often it is compared. */
  private record Key(int number, int hash, AtomicLong comparisons) implements Comparable<Key> {
    @Override
    public boolean equals(Object other) {
      return other instanceof Key that && compareTo(that) == 0;
    }

    @Override
    public int hashCode() {
      return hash;
    }

    @Override
    public int compareTo(Key other) {
      comparisons.incrementAndGet();
      return Integer.compare(number, other.number);
    }
  }

  @Test
  void keysThatAllCollideCostNoMoreEachAsTheyGrowInNumber() {
    var comparisons = new AtomicLong();
    List<Key> keys = IntStream.range(0, 20_000).mapToObj(i -> new Key(i, 7, comparisons)).toList();
    var index = new Index<>(Value::key);

    keys.forEach(key -> index.put(new Value(key, 0)));
    assertThat(keys).allMatch(key -> index.get(key) != null);
    assertThat(keys).allMatch(key -> index.remove(key) != null);

    assertThat(comparisons.get() / keys.size()).isLessThan(500);
  }

  @RepeatedTest(50)
  void itAgreesWithAMapAsItGrowsAndShrinks(RepetitionInfo info) {
    var random = new Random(info.getCurrentRepetition() * 7919L);
    int hashes = List.of(1, 2, 5, 300).get(random.nextInt(4));
    var index = new Index<>(Value::key);
    var model = new HashMap<Key, Value>();
    for (int step = 0; step < 4_000; step++) {
      int number = random.nextInt(300);
      var value = new Value(new Key(number, number % hashes, new AtomicLong()), step);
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
