package dev.troupe.state.crdt;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** S8. A causal context that is packed now and then, against one that never is. */
class CausalContextTest {
  private static final int WRITERS = 12;
  private static final int COUNTERS = 6;

  @Property(tries = 300)
  void packingChangesNoAnswer(@ForAll long seed) {
    var random = new Random(seed);
    var packed = new CausalContext();
    var plain = new CausalContext();
    var other = new CausalContext();
    for (int step = 0; step < 60; step++) {
      long change = random.nextLong();
      assertThat(change(packed, new Random(change))).isEqualTo(change(plain, new Random(change)));
      var _ = change(other, random);
      if (random.nextInt(4) == 0) {
        packed.pack();
      }

      Dots some = draw(random);
      assertThat(answers(packed, some, other)).isEqualTo(answers(plain, some, other));
    }
  }

  @Example
  void aWriterWithoutRowsIsPacked() {
    var causalContext = new CausalContext();
    causalContext.see(1, 0);
    causalContext.remove(Dots.range(2, 0, 50));

    causalContext.pack();

    assertThat(causalContext.packedWriterCount()).isEqualTo(1);
  }

  private static Object change(CausalContext causalContext, Random random) {
    return random.nextBoolean()
        ? causalContext.see(writer(random), random.nextInt(COUNTERS))
        : causalContext.remove(causalContext.notRemovedAmong(draw(random))).encode();
  }

  private static Dots draw(Random random) {
    var dots = new Dots();
    for (int left = random.nextInt(3); left > 0; left--) {
      int from = random.nextInt(4) == 0 ? random.nextInt(COUNTERS) : 0;
      dots.addAll(Dots.range(writer(random), from, random.nextInt(COUNTERS + 1)));
    }
    return dots;
  }

  private static long writer(Random random) {
    return random.nextInt(WRITERS) - WRITERS / 2;
  }

  private static List<Object> answers(CausalContext causalContext, Dots some, CausalContext other) {
    Outline theirs = Outline.decode(other.outline());
    CausalContext part = causalContext.only(writer -> writer % 3 == 0);
    return List.of(
        causalContext.hash(),
        causalContext.liveCount(),
        causalContext.writerCount(),
        causalContext.writers(),
        causalContext.seen(),
        causalContext.live().encode(),
        causalContext.live(1, COUNTERS).encode(),
        causalContext.outline(),
        causalContext.outline(List.of(-2L, 3L, 100L)),
        Arrays.toString(causalContext.hashesOfBuckets(4)),
        causalContext.notRemovedAmong(some).encode(),
        causalContext.removedAmong(some).encode(),
        causalContext.unseenAmong(some).encode(),
        causalContext.liveAmong(some).encode(),
        causalContext.rowsMissingFrom(theirs).encode(),
        causalContext.removalsMissingFrom(theirs).encode(),
        part.outline(),
        part.removalsMissingFrom(theirs).encode());
  }
}
