package dev.troupe.node;

import com.sun.management.OperatingSystemMXBean;
import dev.troupe.node.health.Examination;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** How much of the cores that the node started with it really gets. For one thread. */
final class CoreGauge {
  private static final Path TIMES = Path.of("/proc/stat");

  /** The figures up to the time that a virtual machine's host took; see proc_stat(5). */
  private static final int FIGURES = 8;

  private record Reading(long at, long used, long ticks, long stolenTicks) {}

  private final int cores = Runtime.getRuntime().availableProcessors();
  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private Reading last = read();

  /** Since the last call. Some kernels count stolen time as used, so it is taken off. */
  Examination.Cores measure() {
    Reading before = last;
    last = read();
    double used = (double) (last.used - before.used) / Math.max(1, cores * (last.at - before.at));
    double stolen =
        (double) (last.stolenTicks - before.stolenTicks) / Math.max(1, last.ticks - before.ticks);
    return new Examination.Cores(used * (1 - stolen), stolen);
  }

  private Reading read() {
    long[] ticks = ticksOfTheMachine();
    return new Reading(
        System.nanoTime(),
        system.getProcessCpuTime(),
        Arrays.stream(ticks).sum(),
        ticks[FIGURES - 1]);
  }

  private static long[] ticksOfTheMachine() {
    try (var lines = Files.newBufferedReader(TIMES)) {
      String[] words = String.valueOf(lines.readLine()).split(" +", -1);
      return Arrays.copyOf(
          Arrays.stream(words).skip(1).limit(FIGURES).mapToLong(Long::parseLong).toArray(),
          FIGURES);
    } catch (IOException | NumberFormatException _) {
      return new long[FIGURES]; // It is not Linux.
    }
  }
}
