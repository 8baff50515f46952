package dev.troupe.node;

import com.sun.management.OperatingSystemMXBean;
import dev.troupe.node.health.Examination;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/**
 * How much of the cores that the node started with it really gets. What it neither uses nor finds
 * idle is denied to it. So it need not know who has that time: a virtual machine's host, another
 * program, or nobody, on cores that it may no longer run on. For one thread.
 */
final class CoreGauge {
  private static final String ALLOWED = "Cpus_allowed_list:";

  // The figures of a core's line; see proc_stat(5).
  private static final int IDLE = 3;
  private static final int AWAITING_DISK = 4;
  private static final int STOLEN = 7;

  /**
   * What has been counted so far. The ticks are those of the cores that the node may run on.
   *
   * @param at in nanoseconds, as {@code used} is
   */
  record Reading(long at, long used, BitSet allowed, long ticks, long idleTicks, long stolenTicks) {
    /** From the lines of {@code /proc/self/status} and {@code /proc/stat}. */
    static Reading of(long at, long used, List<String> status, List<String> times) {
      BitSet allowed = allowedBy(status);
      long[] sums = new long[STOLEN + 1];
      for (String line : times) {
        String[] words = line.startsWith("cpu") ? line.split(" +", -1) : new String[0];
        if (words.length > sums.length
            && words[0].length() > "cpu".length()
            && allowed.get(Integer.parseInt(words[0].substring("cpu".length())))) {
          Arrays.setAll(sums, figure -> sums[figure] + Long.parseLong(words[figure + 1]));
        }
      }
      long ticks = Arrays.stream(sums).sum();
      return new Reading(at, used, allowed, ticks, sums[IDLE] + sums[AWAITING_DISK], sums[STOLEN]);
    }

    private static BitSet allowedBy(List<String> status) {
      var allowed = new BitSet();
      for (String line : status) {
        if (line.startsWith(ALLOWED)) {
          for (String range : line.substring(ALLOWED.length()).strip().split(",", -1)) {
            String[] ends = range.split("-", -1);
            allowed.set(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]) + 1);
          }
        }
      }
      return allowed;
    }
  }

  private final int cores;
  private final Supplier<Reading> readings;
  private Reading last;

  CoreGauge() {
    this(Runtime.getRuntime().availableProcessors(), CoreGauge::read);
  }

  CoreGauge(int cores, Supplier<Reading> readings) {
    this.cores = cores;
    this.readings = readings;
    last = readings.get();
  }

  /** Since the last call. Nothing counts as denied where the system does not tell. */
  Examination.Cores measure() {
    Reading before = last;
    last = readings.get();
    double used = (double) (last.used - before.used) / Math.max(1, cores * (last.at - before.at));
    double ticks = (double) (last.ticks - before.ticks);
    if (ticks <= 0 || !last.allowed.equals(before.allowed)) {
      return new Examination.Cores(Math.clamp(used, 0, 1), 0);
    }
    double idle = (last.idleTicks - before.idleTicks) / ticks;
    double stolen = (last.stolenTicks - before.stolenTicks) / ticks;
    double reach = (double) last.allowed.cardinality() / cores;
    // Some kernels count stolen time as used.
    used = Math.clamp(Math.min(used, reach * (1 - idle - stolen)), 0, 1);
    return new Examination.Cores(used, Math.max(0, 1 - used - reach * idle));
  }

  private static Reading read() {
    long now = System.nanoTime();
    long used =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
    try {
      return Reading.of(now, used, linesOf("/proc/self/status"), linesOf("/proc/stat"));
    } catch (IOException | NumberFormatException _) {
      return Reading.of(now, used, List.of(), List.of()); // It is not Linux.
    }
  }

  private static List<String> linesOf(String file) throws IOException {
    return Files.readAllLines(Path.of(file), StandardCharsets.ISO_8859_1);
  }
}
