package dev.troupe.log.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.log.wire.Ballot;
import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.Cutoff;
import dev.troupe.log.wire.Epoch;
import dev.troupe.log.wire.Head;
import dev.troupe.log.wire.KeptLimits;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.log.wire.Version;
import dev.troupe.process.Bytes;
import dev.troupe.state.disk.MemoryStorage;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class UsedBytesTest {
  private static final Bytes NAME = Bytes.copyOf(new byte[] {1});

  /** S639. */
  @Test
  void aHeadOfFormat7IsCountedOnceTheLimitsAreKnown() {
    var disk = new MemoryStorage();
    var ballot = new Ballot(1, 1);
    Block block = Block.origin(0).next(1, 1, 0, Bytes.copyOf(new byte[500]));
    Head head =
        Head.NONE
            .with(new Version(ballot, 0))
            .with(new Chain(new Epoch(1, 0, 0, 0), 0, 1, 1, 0, block));
    var old = new OpenStore(disk, 1, 0, 0);
    old.heads().put(0, new SeatEntry(NAME, ballot, head));
    old.heads().commit();
    old.sealAll();
    byte[] row = requireNonNull(disk.get(LogLayout.headKey(0, NAME))).clone();
    row[0] = LogLayout.FORMAT;
    var uncounted = new TreeMap<byte[], byte @Nullable []>(Arrays::compareUnsigned);
    uncounted.put(LogLayout.headKey(0, NAME), row);
    uncounted.put(LogLayout.usageKey(0), null);
    disk.commit(uncounted);
    Entries entries = new OpenStore(disk, 1, 0, 0).stripe(0);
    var rules = List.of(new Cutoff.Rule(NAME, new KeptLimits(1_000, 1_000), true));
    assertThat(entries.usedBytes()).isZero();

    Expiring.all(entries, new Cutoff(500, rules));
    assertThat(entries.get(0, NAME).head()).isEqualTo(head);
    assertThat(entries.usedBytes()).isEqualTo(500);

    Expiring.all(entries, new Cutoff(1L << 40, rules));
    assertThat(entries.usedBytes()).isZero();
  }
}
