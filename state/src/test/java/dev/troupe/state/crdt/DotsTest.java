package dev.troupe.state.crdt;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SortedSet;
import java.util.TreeSet;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/**
 * Dots against a plain sorted set, in which a dot is a thousand times its writer plus its counter.
 */
class DotsTest {
  @Property(tries = 500)
  void theyBehaveAsASet(@ForAll long seed) {
    var random = new Random(seed);
    var one = new TreeSet<Long>();
    var other = new TreeSet<Long>();
    Dots dots = draw(random, one);
    Dots more = draw(random, other);

    assertThat(listOf(Dots.decode(dots.encode()))).containsExactlyElementsOf(one);
    assertThat(dots.size()).isEqualTo(one.size());
    assertThat(listOf(dots.first(7))).isEqualTo(one.stream().limit(7).toList());
    assertThat(listOf(dots.without(more)))
        .isEqualTo(one.stream().filter(dot -> !other.contains(dot)).toList());
    assertThat(listOf(dots.intersection(more)))
        .isEqualTo(one.stream().filter(other::contains).toList());
    assertThat(dots.containsAll(more)).isEqualTo(one.containsAll(other));
    dots.addAll(more);
    one.addAll(other);
    var singly = new Dots();
    one.descendingSet().forEach(dot -> singly.add(dot / 1000, (int) (dot % 1000)));
    assertThat(dots.encode()).as("equal sets encode alike").isEqualTo(singly.encode());
    for (long dot = 0; dot < 3000; dot += 1 + random.nextInt(5)) {
      assertThat(dots.contains(dot / 1000, (int) (dot % 1000))).isEqualTo(one.contains(dot));
    }
  }

  private static Dots draw(Random random, SortedSet<Long> model) {
    var dots = new Dots();
    int longest = 1 + random.nextInt(12);
    for (int left = random.nextInt(120); left > 0; left--) {
      int writer = random.nextInt(3);
      int from = random.nextInt(150);
      int to = from + random.nextInt(longest + 1);
      dots.addAll(Dots.range(writer, from, to));
      for (int counter = from; counter < to; counter++) {
        model.add(writer * 1000L + counter);
      }
    }
    return dots;
  }

  private static List<Long> listOf(Dots dots) {
    var list = new ArrayList<Long>();
    for (var each = dots.cursor(); each.advance(); ) {
      list.add(each.writer() * 1000 + each.counter());
    }
    return list;
  }
}
