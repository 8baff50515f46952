package dev.troupe.state.fact;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** S8. A ledger that is packed now and then, against one that never is. */
class LedgerTest {
  private static final int WRITERS = 12;
  private static final int COUNTERS = 6;

  @Property(tries = 300)
  void packingChangesNoAnswer(@ForAll long seed) {
    var random = new Random(seed);
    var packed = new Ledger();
    var plain = new Ledger();
    var other = new Ledger();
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
    var ledger = new Ledger();
    ledger.see(1, 0);
    ledger.remove(Dots.range(2, 0, 50));

    ledger.pack();

    assertThat(ledger.packedWriterCount()).isEqualTo(1);
  }

  private static Object change(Ledger ledger, Random random) {
    return random.nextBoolean()
        ? ledger.see(writer(random), random.nextInt(COUNTERS))
        : ledger.remove(ledger.notRemovedAmong(draw(random))).encode();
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

  private static List<Object> answers(Ledger ledger, Dots some, Ledger other) {
    Outline theirs = Outline.decode(other.outline());
    Ledger part = ledger.only(writer -> writer % 3 == 0);
    return List.of(
        ledger.hash(),
        ledger.liveCount(),
        ledger.writerCount(),
        ledger.writers(),
        ledger.seen(),
        ledger.live().encode(),
        ledger.live(1, COUNTERS).encode(),
        ledger.outline(),
        ledger.outline(List.of(-2L, 3L, 100L)),
        Arrays.toString(ledger.hashesOfBuckets(4)),
        ledger.notRemovedAmong(some).encode(),
        ledger.removedAmong(some).encode(),
        ledger.unseenAmong(some).encode(),
        ledger.liveAmong(some).encode(),
        ledger.rowsMissingFrom(theirs).encode(),
        ledger.removalsMissingFrom(theirs).encode(),
        part.outline(),
        part.removalsMissingFrom(theirs).encode());
  }
}
