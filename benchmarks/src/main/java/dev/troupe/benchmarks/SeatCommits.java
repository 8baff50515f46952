package dev.troupe.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.troupe.log.store.CommitEncoder;
import dev.troupe.log.store.Entries;
import dev.troupe.log.store.EntryOutline;
import dev.troupe.log.store.Heads;
import dev.troupe.log.store.OpenStore;
import dev.troupe.log.wire.Ballot;
import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.Epoch;
import dev.troupe.log.wire.Head;
import dev.troupe.log.wire.LogMessage.Request;
import dev.troupe.log.wire.LogOperation;
import dev.troupe.log.wire.LogQuestion.Fetch;
import dev.troupe.log.wire.Version;
import dev.troupe.process.Bytes;
import dev.troupe.state.disk.RocksStorage;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * One node's disk work for durable topics, with no network: 100,000 commits a second to 50,000
 * names, as unevenly as in the chat's workloads. Each has one record of 100 to 260 random bytes.
 * There are 20 seconds of them after 10 of warming up. In the end the store is opened again, and
 * all are read back.
 */
final class SeatCommits {
  private static final int NAMES = 50_000;
  private static final int SHARDS = 512;
  private static final int RATE = 100_000;
  private static final long BETWEEN_SYNCS = Duration.ofMillis(2).toNanos();
  private static final Ballot BALLOT = new Ballot(1, 1);
  private static final Chain EMPTY =
      new Chain(new Epoch(1, 0, 0, 0), 0, 3_600_000, 1 << 30, 0, Block.origin(0));

  private final SplittableRandom random = new SplittableRandom();
  private final Histogram latencies = new Histogram(3);
  private final long[] checksums = new long[NAMES];
  private final long[] offsets = new long[NAMES];
  private final CommitEncoder packer = new CommitEncoder();
  private long ownNanos;

  private SeatCommits() {}

  static Map<String, Number> take(String key) throws IOException {
    Path folder = Files.createTempDirectory("troupe-micro");
    var storage = RocksStorage.forBulk(folder.resolve("logs"), OpenStore.SHORT_LIVED);
    try {
      return new SeatCommits().measure(key, storage);
    } finally {
      storage.close();
      try (Stream<Path> files = Files.walk(folder)) {
        files.sorted(Comparator.reverseOrder()).map(Path::toFile).forEach(File::delete);
      }
    }
  }

  private Map<String, Number> measure(String key, RocksStorage storage) {
    OpenStore store = open(storage);
    commit(store, 10 * RATE);
    latencies.reset();
    long allBefore = processCpuNanos();
    ownNanos = 0;
    int commits = 20 * RATE;
    commit(store, commits);

    long all = processCpuNanos() - allBefore;
    long closed = System.nanoTime();
    store = open(storage);
    long opened = System.nanoTime();
    readBack(store.stripe(0));
    return Map.of(
        key,
        all / 1e3 / commits,
        "seat_thread_us",
        ownNanos / 1e3 / commits,
        "seat_p50_ms",
        latencies.getValueAtPercentile(50) / 1e6,
        "seat_p99_ms",
        latencies.getValueAtPercentile(99) / 1e6,
        "seat_reopen_s",
        (opened - closed) / 1e9,
        "seat_read_back_s",
        (System.nanoTime() - opened) / 1e9);
  }

  private static OpenStore open(RocksStorage storage) {
    return new OpenStore(storage, 1, storage.memoryBytes() / 2, 0);
  }

  /** Another thread seals meanwhile, as on a node. */
  private void commit(OpenStore store, int commits) {
    try (var sealer = Executors.newSingleThreadScheduledExecutor()) {
      var sealing = sealer.scheduleWithFixedDelay(store::sealWhatIsDue, 0, 10, MILLISECONDS);
      commit(store.heads(), commits);
      if (sealing.isDone()) {
        throw new IllegalStateException("Sealing has failed", sealing.exceptionNow());
      }
    }
  }

  private void commit(Heads heads, int commits) {
    long began = System.nanoTime();
    long gap = Duration.ofSeconds(1).toNanos() / RATE;
    for (int done = 0; done < commits; ) {
      long now = System.nanoTime();
      long due = Math.min(Math.min(commits, done + 4096), (now - began) / gap);
      var batch = new ArrayList<Request>();
      for (long i = done; i < due; i++) {
        // A name's share is proportional to its rank to the power of -0.8.
        batch.add(commitTo((int) Math.pow(random.nextDouble(1, Math.pow(NAMES, 0.2)), 5) - 1));
      }
      long before = threadCpuNanos();
      store(heads, batch);
      ownNanos += threadCpuNanos() - before;
      for (long synced = System.nanoTime(); done < due; done++) {
        latencies.recordValue(synced - began - done * gap);
      }
      LockSupport.parkNanos(now + BETWEEN_SYNCS - System.nanoTime());
    }
  }

  private static void store(Heads heads, List<Request> batch) {
    for (Request request : batch) {
      var commit = (LogOperation.Commit) request.operation();
      EntryOutline next = EntryOutline.of(commit.entry());
      if (next.version().isAbove(heads.digestOf(request.shard(), commit.name()).version())) {
        heads.put(request.shard(), commit.name(), commit.entry(), next);
      }
    }
    heads.commit();
  }

  private Request commitTo(int id) {
    var payload = new byte[random.nextInt(100, 260)];
    random.nextBytes(payload);
    var record = ByteBuffer.allocate(Block.RECORD_HEADER_BYTES + payload.length);
    Block.putRecord(record, 0, payload, 0, payload.length);
    long after = offsets[id]++;
    var block = new Block(after, Math.min(after, 1), 1, 1, 0, 0, Bytes.copyOf(record.array()));
    checksums[id] = 31 * checksums[id] + block.records().hashCode();
    var version = new Version(BALLOT, block.last());
    Head head = Head.NONE.with(version).with(EMPTY.with(block));
    return new Request(id % SHARDS, 1, packer.pack(nameOf(id), head));
  }

  private void readBack(Entries entries) {
    for (int id = 0; id < NAMES; id++) {
      Bytes name = nameOf(id);
      long checksum = 0;
      if (checksums[id] != 0) {
        Block newest = requireNonNull(entries.get(id % SHARDS, name).head().chain()).newest();
        var fetch = new Fetch(name, EMPTY.epoch(), newest.end(), 0, newest.last(), 1 << 20, false);
        while (fetch.after() < newest.last()) {
          var blocks = entries.blocks().read(id % SHARDS, fetch, true).blocks();
          entries.writeChanges();
          for (Block block : blocks) {
            checksum = 31 * checksum + block.records().hashCode();
          }
          fetch = fetch.above(blocks.getLast().last());
        }
      }
      if (checksum != checksums[id]) {
        throw new IllegalStateException("The records of " + id + " were not read back");
      }
    }
  }

  private static long threadCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static long processCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private static Bytes nameOf(int id) {
    return Bytes.copyOf(("room/" + id).getBytes(UTF_8));
  }
}
