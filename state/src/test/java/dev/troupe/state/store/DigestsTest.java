package dev.troupe.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.CausalContext;
import dev.troupe.state.crdt.Delta;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.Outline;
import dev.troupe.state.crdt.OutlineDigest;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.disk.MemoryStorage;
import dev.troupe.state.memory.Cells;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Pulls with digests against a replica that is simply given every fact. */
class DigestsTest {
  private static final Bytes ROOT = Places.root("set<Test>");

  /** The number of buckets changes between the rounds, as it may when a causal context grows. */
  @Property(tries = 300)
  void aSupplyIsCompleteOnlyWhenNothingIsMissing(@ForAll long seed) {
    var random = new Random(seed);
    FactStore antiEntropyServer = store();
    FactStore antiEntropyClient = store();
    FactStore expected = store();
    int oneIn = 2 + random.nextInt(300);
    long[] writers = random.longs(1 + random.nextInt(100)).map(id -> id << 1).toArray();
    for (int fact = 0; fact < 400; fact++) {
      Delta delta = fact(writers[random.nextInt(writers.length)], random);
      int missing = random.nextInt(oneIn);
      expected.merge(delta);
      if (missing != 0) {
        antiEntropyClient.merge(delta);
      }
      if (missing != 1) {
        antiEntropyServer.merge(delta);
      }
    }
    List.of(antiEntropyServer, antiEntropyClient, expected).forEach(FactStore::commit);

    var outlined = new BitSet();
    for (boolean complete = false; !complete; ) {
      CausalContext causalContext = antiEntropyClient.causalContext(0);
      OutlineDigest digest = OutlineDigest.of(causalContext, 8 << random.nextInt(3), outlined);
      Outline outline = Outline.decode(causalContext.only(digest::isOutlined).outline());
      Supply supply =
          antiEntropyServer.supply(
              0, outline, OutlineDigest.decode(digest.encode()), 1 + random.nextInt(30));
      outlined.or(BitSet.valueOf(supply.toOutline().toArray()));
      antiEntropyClient.merge(supply.facts());
      antiEntropyClient.commit();
      complete = supply.complete();
    }

    assertThat(antiEntropyClient.causalContext(0).hash())
        .isEqualTo(expected.causalContext(0).hash());
    assertThat(antiEntropyClient.causalContext(0).live().encode())
        .isEqualTo(expected.causalContext(0).live().encode());
  }

  private static Delta fact(long writer, Random random) {
    int counter = random.nextInt(8);
    if (random.nextInt(3) == 0) {
      return new Delta(0, List.of(), Dots.of(writer, counter).encode());
    }
    Bytes place = Places.child(ROOT, new byte[] {(byte) counter});
    return new Delta(0, List.of(new Row("key", place, writer, counter, Bytes.EMPTY)), Bytes.EMPTY);
  }

  private static FactStore store() {
    return new FactStore(new MemoryStorage(), new Cells(1 << 20), 1);
  }
}
