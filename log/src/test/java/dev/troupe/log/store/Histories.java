package dev.troupe.log.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.troupe.log.wire.Ballot;
import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.Epoch;
import dev.troupe.log.wire.Head;
import dev.troupe.log.wire.LogQuestion.Fetch;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.log.wire.Version;
import dev.troupe.process.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/** Logs of one holder, whose every commit follows from its name and its number. */
final class Histories {
  static final Ballot BALLOT = new Ballot(1, 1);

  private Histories() {}

  static Bytes name(String text) {
    return Bytes.copyOf(text.getBytes(UTF_8));
  }

  /** That of a log's so-manieth commit, each of one record. */
  static SeatEntry entry(Bytes name, long number) {
    var chain = new Chain(new Epoch(1, 0, 0, 0), 0, 1_000, 1 << 30, 0, block(name, number));
    return new SeatEntry(name, BALLOT, Head.NONE.with(new Version(BALLOT, number)).with(chain));
  }

  static List<Block> blocksThrough(Bytes name, long last) {
    return LongStream.rangeClosed(1, last).mapToObj(number -> block(name, number)).toList();
  }

  private static Block block(Bytes name, long number) {
    int length = (int) (number * 137 % 700);
    var record = ByteBuffer.allocate(Block.RECORD_HEADER_BYTES + length);
    var payload = new byte[length];
    new SplittableRandom(name.hashCode() + number).nextBytes(payload);
    Block.putRecord(record, name.hashCode() * number, payload, 0, length);
    long previous = number == 1 ? Block.NOBODY : 1;
    return new Block(number - 1, previous, 1, 1, 0, 0, Bytes.copyOf(record.array()));
  }

  /** All of a name's blocks up to its head, or up to the first gap. */
  static List<Block> read(Entries entries, int shard, Bytes name) {
    List<Block> all = new ArrayList<>();
    if (entries.get(shard, name).head().chain() == null) {
      return all;
    }
    Chain chain = requireNonNull(entries.get(shard, name).head().chain());
    Block newest = chain.newest();
    var fetch = new Fetch(name, chain.epoch(), newest.end(), 0, newest.last(), 1 << 20, false);
    while (fetch.after() < newest.last()
        && all.addAll(entries.blocks().read(shard, fetch, true).blocks())) {
      fetch = fetch.above(all.getLast().last());
    }
    return all;
  }
}
