package dev.troupe.tidewire.load;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** How busy the cores that this node may use are, with any work but what gives way to it. */
final class Cores {
  private static final int NICE = 2;
  private static final int IDLE = 4;
  private static final int WAITING_FOR_DISK = 5;
  private static final int STOLEN = 8;

  private final Set<String> allowed = new HashSet<>();
  private long ticks;
  private long idleTicks;
  private long niceTicks;
  private double niceShare;

  Cores() {
    for (String line : lines("/proc/self/status")) {
      if (line.startsWith("Cpus_allowed_list:")) {
        for (String range : line.substring(line.indexOf(':') + 1).strip().split(",")) {
          String[] ends = range.split("-");
          IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
              .forEach(core -> allowed.add("cpu" + core));
        }
      }
    }
  }

  /** The share of their time since the last call in which they were so busy; 0 if unknown. */
  double busyShare() {
    long all = 0;
    long idle = 0;
    long nice = 0;
    for (String line : lines("/proc/stat")) {
      if (allowed.contains(line.substring(0, Math.max(0, line.indexOf(' '))))) {
        String[] columns = line.split(" +");
        for (int column = 1; column <= STOLEN && column < columns.length; column++) {
          long count = Long.parseLong(columns[column]);
          all += count;
          nice += column == NICE ? count : 0;
          idle += column == NICE || column == IDLE || column == WAITING_FOR_DISK ? count : 0;
        }
      }
    }
    double share = all == ticks ? 0 : 1 - (double) (idle - idleTicks) / (all - ticks);
    niceShare = all == ticks ? 0 : (double) (nice - niceTicks) / (all - ticks);
    niceTicks = nice;
    ticks = all;
    idleTicks = idle;
    return share;
  }

  /** The share that the last {@link #busyShare} has left out for its lowered priority. */
  double niceShare() {
    return niceShare;
  }

  /** A file of the kernel's, which only Linux has. */
  static List<String> lines(String path) {
    try {
      return Files.readAllLines(Path.of(path));
    } catch (IOException _) {
      return List.of();
    }
  }
}
