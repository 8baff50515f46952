package dev.troupe.tidewire.load;

import dev.troupe.node.Node;
import dev.troupe.state.StateMetrics;
import dev.troupe.tidewire.report.Result;
import dev.troupe.tidewire.witness.Latencies;
import dev.troupe.tidewire.witness.Latencies.Series;
import dev.troupe.tidewire.witness.Witness;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes a {@link Result.Sample} each second, and the ledger more often than that. */
final class Sampler {
  private static final int FLUSHES_PER_SECOND = 10;
  private static final double MB = 1 << 20;

  private final Stage stage;
  private final OpenPosts posts;
  private final @Nullable Node node;
  private final Cores cores = new Cores();
  private final MeterRegistry meters = new SimpleMeterRegistry();
  private final Consumer<Result> results;
  private Duration cpuSoFar = Duration.ZERO;
  private Result.StateTotals afterWarmup;
  private long overflowsSoFar;
  private int second;
  private boolean hasYielded;
  private volatile int lastBusySecond = Integer.MIN_VALUE;

  /** A client process has no {@code node}. */
  Sampler(Stage stage, OpenPosts posts, @Nullable Node node, Consumer<Result> results) {
    this.stage = stage;
    this.posts = posts;
    this.node = node;
    if (node != null) {
      node.metrics().bindTo(meters);
    }
    this.results = results;
    this.afterWarmup = stateSinceStart();
  }

  /** Collects all garbage, and returns what was left then, without what is allocated afterwards. */
  static long liveHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getType() == MemoryType.HEAP)
        .flatMap(pool -> Stream.ofNullable(pool.getCollectionUsage()))
        .mapToLong(MemoryUsage::getUsed)
        .sum();
  }

  /**
   * What is resident beyond the heap's reservation: the store, direct buffers and the JVM itself.
   */
  static long bytesOutsideHeap() {
    long heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getCommitted();
    return Math.max(0, residentBytes() - heap);
  }

  /** Runs until it is interrupted, and then takes a last sample. */
  void run(double from) throws InterruptedException {
    second = (int) Math.floor(from);
    stage.clock().sleepUntil(from);
    cpuSoFar = cpu();
    cores.busyShare();
    try {
      while (true) {
        for (int flush = 1; flush <= FLUSHES_PER_SECOND; flush++) {
          stage.clock().sleepUntil(second + (double) flush / FLUSHES_PER_SECOND);
          stage.ledger().flush();
        }
        // After a pause, what has piled up belongs to the second in which it is handled.
        second = Math.max(second, (int) Math.floor(stage.clock().seconds()) - 1);
        sample();
      }
    } finally {
      sample();
    }
  }

  /** Whether a whole second has passed without a delivery. */
  boolean isQuiet() {
    return stage.clock().seconds() > lastBusySecond + 2.2;
  }

  private void sample() {
    Witness witness = stage.witness();
    Latencies.Drained drained = witness.latencies().drain();
    Map<Series, String> latencies = Result.Sample.encode(drained.series());
    long untimed = witness.drainUntimed();
    if (!latencies.isEmpty() || untimed > 0) {
      lastBusySecond = second;
    }
    Result.Usage usage = usage();
    if (node != null && usage.busyShare() + cores.niceShare() >= Result.Usage.SATURATED) {
      results.accept(new Result.Full(second));
    }
    results.accept(
        new Result.Sample(
            second,
            latencies,
            Result.Sample.encode(drained.hotRooms()),
            untimed,
            witness.drainReplayed(),
            witness.drainLocalHops(),
            witness.drainCrossingHops(),
            posts.drainSetbacks(),
            node == null ? 0 : drainOverflows(),
            usage,
            witness.breaks().totals(),
            stateTotals()));
    if (!hasYielded && node != null && meters.get("troupe.yielding").gauge().value() > 0) {
      hasYielded = true;
      results.accept(new Result.Yielding(second));
    }
    second++;
  }

  /** A room or a user that overflows restarts in place, which no client can see. */
  private long drainOverflows() {
    long before = overflowsSoFar;
    overflowsSoFar = Math.round(meters.get("troupe.mailbox.overflows").functionCounter().count());
    return overflowsSoFar - before;
  }

  private Result.StateTotals stateTotals() {
    Result.StateTotals now = stateSinceStart();
    if (second < 0) {
      afterWarmup = now;
    }
    return new Result.StateTotals(
        now.writesAcknowledged() - afterWarmup.writesAcknowledged(),
        now.writtenBytes() - afterWarmup.writtenBytes(),
        now.mergeBytes() - afterWarmup.mergeBytes());
  }

  private Result.StateTotals stateSinceStart() {
    if (node == null) {
      return new Result.StateTotals(0, 0, 0);
    }
    StateMetrics now = node.state().metrics();
    return new Result.StateTotals(now.writesAcknowledged(), now.writtenBytes(), now.repairBytes());
  }

  private Result.Usage usage() {
    Duration before = cpuSoFar;
    cpuSoFar = cpu();
    long heap = 0;
    for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
      boolean young = pool.getName().contains("Eden") || pool.getName().contains("Young");
      MemoryUsage usage = young ? pool.getCollectionUsage() : pool.getUsage();
      heap += pool.getType() == MemoryType.HEAP && usage != null ? usage.getUsed() : 0;
    }
    return new Result.Usage(
        cpuSoFar.minus(before).toNanos() / 1e9, cores.busyShare(), residentBytes() / MB, heap / MB);
  }

  private static Duration cpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
  }

  private static long residentBytes() {
    return Cores.lines("/proc/self/status").stream()
        .filter(line -> line.startsWith("VmRSS:"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
        .sum();
  }
}
