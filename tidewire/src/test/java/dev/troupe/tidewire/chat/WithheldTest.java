package dev.troupe.tidewire.chat;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** W31. Each question makes the user read its homes. */
class WithheldTest {
  @Test
  void theUserIsAskedEverLessOften() {
    var withheld = new Withheld(Set.of("hall"));

    assertThat(IntStream.rangeClosed(1, 60).filter(_ -> withheld.isTimeToAsk()).toArray())
        .containsExactly(1, 2, 4, 8, 16, 20, 40, 60);
  }
}
