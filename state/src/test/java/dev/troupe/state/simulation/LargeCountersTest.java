package dev.troupe.state.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.state.SharedCounter;
import java.math.BigInteger;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** S61: a counter never wraps. */
class LargeCountersTest {
  private static final List<Long> AMOUNTS =
      List.of(Long.MAX_VALUE, Long.MIN_VALUE, 1L << 62, -(1L << 62), (1L << 62) - 1, 1L, -1L);

  private final Story story = new Story(1, 5);

  @Test
  void aReadGivesTheExactSumOrFails() {
    var random = new SplittableRandom(1);
    BigInteger sum = BigInteger.ZERO;
    for (int step = 0; step < 300; step++) {
      SharedCounter counter = story.on(random.nextInt(2)).counter("sum");
      if (random.nextInt(8) == 0) {
        story.await(counter.reset().outcome());
        sum = BigInteger.ZERO;
      } else {
        long amount = AMOUNTS.get(random.nextInt(AMOUNTS.size()));
        story.await(counter.add(amount).outcome());
        sum = sum.add(BigInteger.valueOf(amount));
      }
      assertReads(counter, sum);
    }
  }

  @Test
  void whatIsAddedBeyondACutDuringAResetDoesNotWrapEither() {
    var wide = new Story(1, 6);
    var homes = wide.homes("sum");
    var others = wide.others("sum");
    SharedCounter near = wide.on(homes.getFirst()).counter("sum");
    wide.await(near.add(Long.MIN_VALUE).outcome());
    var cut = wide.isolate(List.of(homes.getFirst(), others.get(0), others.get(1)));
    wide.pass(4_000);

    wide.await(wide.on(homes.getLast()).counter("sum").reset().outcome());
    wide.await(near.add(Long.MAX_VALUE).outcome());
    wide.await(near.add(2).outcome());
    cut.heal();
    wide.pass(4_000);

    assertThatThrownBy(() -> wide.await(near.read())).hasMessageContaining("9223372036854775809");
  }

  private void assertReads(SharedCounter counter, BigInteger sum) {
    if (sum.bitLength() < Long.SIZE) {
      assertThat(story.await(counter.readAgreed()).value()).isEqualTo(sum.longValue());
    } else {
      assertThatThrownBy(() -> story.await(counter.readAgreed()))
          .hasCauseInstanceOf(ArithmeticException.class)
          .hasMessageContaining(sum.toString());
    }
  }
}
