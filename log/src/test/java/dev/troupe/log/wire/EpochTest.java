package dev.troupe.log.wire;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** What a log remembers of its earlier epochs. */
class EpochTest {
  /** D2565. */
  @Test
  void theFirstRecordsKeepTheirEpochAndShiftThroughAnyNumberOfRestores() {
    var epoch = new Epoch(100, 0, 0, 0);

    for (int restore = 1; restore <= 40; restore++) {
      epoch = epoch.next(100 + restore, restore, restore, 1000L * restore);
    }

    assertThat(epoch.earlier()).hasSize(40).startsWith(new Epoch.Ended(100, 1, 0));
  }
}
