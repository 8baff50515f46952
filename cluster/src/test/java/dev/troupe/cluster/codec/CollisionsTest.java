package dev.troupe.cluster.codec;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.troupe.process.message.Messages;
import java.time.Duration;
import java.time.Instant;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Sets and maps whose hash codes collide. In quadratic time each of these takes many seconds. */
class CollisionsTest {
  private static final int COUNT = 1 << 17;
  private static final Duration AMPLE = Duration.ofSeconds(10);

  record Cell(int x, int y) {}

  record Word(String text) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Word word && word.text.equalsIgnoreCase(text);
    }

    @Override
    public int hashCode() {
      return text.toLowerCase(Locale.ROOT).hashCode();
    }
  }

  private final Codec codec = new Codec().register(Cell.class, Word.class);

  @Test
  void aSetIsDecodedAndSearchedInLinearTime() {
    assertLinear(index -> new Cell(index / 512, index % 512));
    assertLinear(index -> new Cell(index, -31 * index));
    assertLinear(index -> List.of(collidingText(index)));
    assertLinear(index -> (long) index << Integer.SIZE | index);
    assertLinear(index -> Instant.ofEpochSecond(-51L * index + (1 << 30), index));
  }

  @Test
  void soIsAMap() {
    Map<String, Integer> map =
        IntStream.range(0, COUNT).boxed().collect(toMap(CollisionsTest::collidingText, it -> it));
    byte[] bytes = codec.encode(map);

    assertTimeoutPreemptively(
        AMPLE,
        () -> {
          Map<?, ?> decoded = codec.decode(bytes, Map.class);
          assertThat(map.equals(decoded) && decoded.equals(map)).isTrue();
          assertThat(Messages.weigh(decoded)).isPositive();
        });
  }

  @Test
  void aRecordsOwnEqualsStillDecidesWhatIsTheSame() {
    Set<?> words =
        codec.decode(
            codec.encode(setOf(40, index -> new Word((index < 20 ? "a" : "A") + index % 20))),
            Set.class);

    assertThat(words.size()).isEqualTo(20);
    assertThat(words.contains(new Word("A7"))).isTrue();
    assertThat(words.contains(new Word("b7"))).isFalse();
  }

  private void assertLinear(IntFunction<Object> element) {
    Set<Object> set = setOf(COUNT, element);
    byte[] bytes = codec.encode(set);

    assertTimeoutPreemptively(
        AMPLE,
        () -> {
          Set<?> decoded = codec.decode(bytes, Set.class);
          assertThat(decoded.equals(set)).isTrue();
          assertThat(Messages.weigh(decoded)).isPositive();
        });
  }

  /** "Aa" and "BB" have the same hash code, and so have all texts made of equally many of them. */
  private static String collidingText(int index) {
    return Integer.toBinaryString(index | COUNT).replace("0", "Aa").replace("1", "BB");
  }

  /** A set that hashes nothing, since the JDK's would take too long to build. */
  private static Set<Object> setOf(int size, IntFunction<Object> element) {
    return new AbstractSet<>() {
      @Override
      public Iterator<Object> iterator() {
        return IntStream.range(0, size).mapToObj(element).iterator();
      }

      @Override
      public int size() {
        return size;
      }
    };
  }
}
