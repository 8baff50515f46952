package dev.troupe.log.seat;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.log.store.CommitEncoder;
import dev.troupe.log.store.Entries;
import dev.troupe.log.wire.Ballot;
import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.Epoch;
import dev.troupe.log.wire.Floor;
import dev.troupe.log.wire.Head;
import dev.troupe.log.wire.LogOperation;
import dev.troupe.log.wire.Reminder;
import dev.troupe.log.wire.Verdict;
import dev.troupe.log.wire.Version;
import dev.troupe.process.Bytes;
import dev.troupe.state.disk.MemoryStorage;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A seat that takes the fast path where it can ends with the same disk as one that never does. */
class FastPathTest {
  private static final Bytes NAME = Bytes.copyOf(new byte[] {1});

  private final SplittableRandom random = new SplittableRandom(1);
  private int taken;

  @Test
  void itLeavesEveryRowAsTheGeneralPathDoes() {
    for (int run = 0; run < 1_000; run++) {
      compareOneHistory(1 << random.nextInt(3, 10));
    }
    assertThat(taken).isBetween(10_000, 50_000);
  }

  /** Each thing that is unusual happens to one commit in {@code rarity}. */
  private void compareOneHistory(int rarity) {
    var fastDisk = new MemoryStorage();
    var slowDisk = new MemoryStorage();
    var fast = new Entries(fastDisk, Long.MAX_VALUE);
    var slow = new Entries(slowDisk, Long.MAX_VALUE);
    var chain = new Chain(new Epoch(1, 0, 0, 7), 0, 1_000, 1_000, 0, Block.origin(7));
    Head head = Head.NONE.with(new Version(new Ballot(1, 1), 0)).with(chain);
    for (int step = 0; step < 60; step++) {
      head = successorOf(head, rarity);
      var rival = new Ballot(head.version().ballot().round(), 2);
      if (happens(4 * rarity)) {
        List.of(fast, slow).forEach(it -> it.setFloor(0, new Floor(rival, Ballot.NONE)));
      } else if (happens(4 * rarity)) {
        List.of(fast, slow)
            .forEach(it -> Acceptor.apply(it, 0, new LogOperation.Promise(NAME, rival)));
      }
      if (!happens(rarity)) {
        Version late = new Version(head.version().ballot(), 0);
        commit(
            fast, slow, new CommitEncoder().pack(NAME, happens(rarity) ? head.with(late) : head));
      }
      if (happens(8)) {
        List.of(fast, slow).forEach(it -> it.writeSomeBelow(Long.MAX_VALUE));
      }
    }
    assertThat(rowsOf(fast, fastDisk)).isEqualTo(rowsOf(slow, slowDisk));
  }

  private void commit(Entries fast, Entries slow, LogOperation.Commit commit) {
    Verdict expected = Acceptor.apply(slow, 0, commit);
    if (fast.tryAppend(0, commit)) {
      taken++;
      assertThat(expected).isEqualTo(new Verdict.Stored());
      assertThat(slow.blocks().mayLack(0, NAME)).isFalse();
    } else {
      assertThat(Acceptor.apply(fast, 0, commit)).isEqualTo(expected);
    }
    assertThat(fast.get(0, NAME)).isEqualTo(slow.get(0, NAME));
  }

  private Head successorOf(Head head, int rarity) {
    Chain chain = requireNonNull(head.chain());
    Block newest = chain.newest();
    Version version =
        happens(rarity)
            ? new Version(new Ballot(head.version().ballot().round() + 1, 1), 0)
            : head.version().next();
    Epoch epoch =
        happens(rarity)
            ? chain.epoch().next(random.nextLong(), 0, newest.after() - 1, 50)
            : chain.epoch();
    int count = happens(rarity) ? 0 : random.nextInt(1, 4);
    Block block =
        newest.next(
            version.ballot().round(),
            count,
            random.nextInt(1_000),
            bytes(count * random.nextInt(1, happens(8) ? 12_000 : 50)));
    if (happens(rarity)) {
      block = new Block(block.after(), -1, block.author(), count, 0, 0, block.records());
    }
    return new Head(
        version,
        bytes(happens(rarity) ? 9 : 0),
        new Chain(epoch, 0, 1_000, 1_000, random.nextInt(9), block),
        happens(rarity) ? List.of(new Reminder(NAME, 1, 0, NAME)) : List.of());
  }

  private boolean happens(int rarity) {
    return random.nextInt(rarity) == 0;
  }

  private Bytes bytes(int length) {
    var bytes = new byte[length];
    random.nextBytes(bytes);
    return Bytes.copyOf(bytes);
  }

  private static List<Object> rowsOf(Entries entries, MemoryStorage disk) {
    entries.writeSomeBelow(Long.MAX_VALUE);
    entries.writeChanges();
    entries.sync();
    List<Object> rows = new ArrayList<>();
    disk.scan(
        new byte[0],
        new byte[] {-1},
        (key, row) -> rows.add(List.of(HexFormat.of().formatHex(key), Bytes.copyOf(row))));
    return rows;
  }
}
