package dev.troupe.log.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.log.store.Amender.Amended;
import dev.troupe.process.Bytes;
import dev.troupe.state.disk.MemoryStorage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** D2613. */
class UntoldLogsTest {
  private static final Amended LOG = new Amended(2, Bytes.copyOf(new byte[] {1, 2}));

  private final MemoryStorage disk = new MemoryStorage();
  private OpenStore store = new OpenStore(disk, 2, 1 << 20, 0);

  @Test
  void eachStartGivesALogOnceUntilItsSparesWereTold() {
    untold(0).add(LOG);
    assertThat(untold(0).takeAfter(List.of())).containsExactly(LOG);

    restart();
    assertThat(untold(1).takeAfter(List.of())).isEmpty();
    assertThat(untold(0).takeAfter(List.of())).containsExactly(LOG);
    assertThat(untold(0).takeAfter(List.of(LOG))).isEmpty();

    restart();
    assertThat(untold(0).takeAfter(List.of())).isEmpty();
  }

  @Test
  void theAnswerToAnEarlierAmendmentDoesNotCountForALaterOne() {
    untold(0).add(LOG);
    assertThat(untold(0).takeAfter(List.of())).containsExactly(LOG);
    untold(0).add(LOG);

    assertThat(untold(0).takeAfter(List.of(LOG))).containsExactly(LOG);

    restart();
    assertThat(untold(0).takeAfter(List.of())).containsExactly(LOG);
  }

  private UntoldLogs untold(int stripe) {
    return store.stripe(stripe).blocks().amender().untold();
  }

  private void restart() {
    store.sealAll();
    store.syncRows();
    store = new OpenStore(disk, 2, 1 << 20, 0);
  }
}
