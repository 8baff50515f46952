package dev.troupe.log.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.Cutoff;
import dev.troupe.log.wire.KeptLimits;
import dev.troupe.log.wire.LogQuestion.Fetch;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.process.Bytes;
import dev.troupe.state.disk.MemoryStorage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** S2401. No block goes, or counts as gone, while an earlier one stays. */
class FloorsTest {
  private static final Bytes NAME = Histories.name("log");

  private final OpenStore store = new OpenStore(new MemoryStorage(), 1, 0, 0);
  private final Entries entries = store.stripe(0);

  @Test
  void aSpareThatLetsItsHeadsBlockExpireTellsOfAllBelow() {
    put(9);

    expireAt(1 << 20, 0);

    assertThat(lack().floor()).isEqualTo(8);
  }

  @Test
  void itKeepsThatBlockForTheKeysThatItCannotSee() {
    SeatEntry entry = Histories.entry(NAME, 9);
    Chain chain = requireNonNull(entry.head().chain());
    put(with(entry, chain.with(chain.newest().withRecords(Bytes.copyOf(new byte[12])))));

    expireAt(1 << 20, 1 << 21);

    assertThat(lack().floor()).isZero();
  }

  @Test
  void aHeadsBlockThatComesWithoutItsRecordsIsAGap() {
    put(1, 2, 3);
    SeatEntry fourth = Histories.entry(NAME, 4);
    put(with(fourth, requireNonNull(fourth.head().chain()).withoutRecords()));
    put(5);

    assertThat(entries.blocks().list(0, Bytes.EMPTY).names()).allMatch(Blocks.Listed::mayLack);
    Fetch gap = requireNonNull(lack().gap());
    assertThat(List.of(gap.after(), gap.through())).containsExactly(3L, 4L);
  }

  @Test
  void anothersFloorDeletesAllBelowItAndNoMore() {
    put(1, 2, 3, 6, 7, 8);

    entries.blocks().onExpiredElsewhere(0, requireNonNull(lack().gap()), 5);

    assertThat(lack().gap()).isNull();
    assertThat(Histories.read(entries, 0, NAME)).map(Block::last).containsExactly(6L, 7L, 8L);
  }

  private void expireAt(long millis, long keyMillis) {
    var kept = new KeptLimits(1_000, KeptLimits.UNLIMITED, keyMillis, false, false, false);
    Expiring.log(entries, NAME, new Cutoff(millis, List.of(new Cutoff.Rule(NAME, kept, true))));
  }

  private Blocks.Lack lack() {
    return entries.blocks().lackOf(0, NAME);
  }

  private static SeatEntry with(SeatEntry entry, Chain chain) {
    return new SeatEntry(NAME, entry.promise(), entry.head().with(chain));
  }

  private void put(long... numbers) {
    for (long number : numbers) {
      put(Histories.entry(NAME, number));
    }
  }

  private void put(SeatEntry entry) {
    store.heads().put(0, entry);
    store.heads().commit();
    store.sealAll();
  }
}
