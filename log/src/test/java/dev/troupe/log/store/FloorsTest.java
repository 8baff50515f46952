package dev.troupe.log.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.log.wire.Amendment;
import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.Cutoff;
import dev.troupe.log.wire.KeptLimits;
import dev.troupe.log.wire.LogQuestion.Fetch;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.log.wire.Upkeep;
import dev.troupe.process.Bytes;
import dev.troupe.state.disk.MemoryStorage;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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

  /** T2439. A seat of 0.1.0 that fetched the amendment without it would keep the earlier text. */
  @Test
  void theCopyOfAnExpiredRecordStaysUntilAllSeatsAreUpgraded() {
    Bytes text = Histories.name("edited");
    var forms = new TreeMap<>(Map.of(Amendment.ITSELF, Histories.name("gone"), 1L, text));
    byte[] payload = new Amendment(false, forms, 1, text).toPayload().toArray();
    var record = ByteBuffer.allocate(Block.RECORD_HEADER_BYTES + payload.length);
    Block.putRecord(record, 0, payload, 0, payload.length);
    Chain first = requireNonNull(Histories.entry(NAME, 1).head().chain());
    Block edit = first.newest().next(1, 1, 5_000, Bytes.copyOf(record.array()));
    var told = new Upkeep(0, 0, 2, 0, 0, 0, 0, false);
    put(1);
    put(with(Histories.entry(NAME, 2), first.with(edit)));
    put(with(Histories.entry(NAME, 3), first.with(edit.next(1, 0, 5_000, Bytes.EMPTY)).with(told)));
    var kept = new KeptLimits(1_000, KeptLimits.UNLIMITED, 0, false, false, false);
    var cutoff = new Cutoff(3_000, List.of(new Cutoff.Rule(NAME, kept, true)));

    for (boolean areAllUpgraded : List.of(false, true)) {
      Expiring.log(entries, NAME, cutoff, areAllUpgraded);

      assertThat(Histories.read(entries, 0, NAME))
          .flatMap(it -> Amendment.allIn(it).values())
          .singleElement()
          .matches(it -> it.hasLostItsCopy() == areAllUpgraded);
      assertThat(lack().floor()).isEqualTo(1);
    }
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
