package dev.troupe.tidewire.bench;

import com.sun.management.OperatingSystemMXBean;
import dev.troupe.tidewire.workload.Workload;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Shares this machine's cores and memory among the nodes.
 *
 * @param cpus empty if nodes cannot be pinned
 */
public record Machine(List<Integer> cpus) {
  /** The rest is for RocksDB, direct buffers and the JVM itself. */
  private static final double HEAP_SHARE = 0.6;

  /** A workload that names no figure gets no more heap than this, however large the machine. */
  private static final long DEFAULT_HEAP_MIB = 4096;

  private static final int LARGE_USERS_PER_NODE = 20_000;
  private static final int LARGE_WITH_SOCKETS = 5_000;

  /** The cores that this process may use. */
  public static Machine available() throws IOException {
    Path status = Path.of("/proc/self/status");
    return (Files.exists(status) ? Files.readAllLines(status) : List.<String>of())
        .stream()
            .filter(line -> line.startsWith("Cpus_allowed_list:"))
            .map(line -> of(line.substring(line.indexOf(':') + 1).strip()))
            .findAny()
            .orElse(new Machine(List.of()));
  }

  /** The cores in a list such as {@code 0-3,8}. */
  public static Machine of(String list) {
    List<Integer> cpus = new ArrayList<>();
    if (list.matches("\\d{1,4}(-\\d{1,4})?(,\\d{1,4}(-\\d{1,4})?)*")) {
      for (String part : list.split(",")) {
        String[] ends = part.split("-");
        IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
            .forEach(cpus::add);
      }
    }
    if (cpus.isEmpty()) {
      throw new IllegalArgumentException("'" + list + "' is not a list of cores such as 0-3,8");
    }
    return new Machine(List.copyOf(cpus));
  }

  /** The first half of the cores, or the one that there is. */
  public Machine firstHalf() {
    return first(Math.ceilDiv(cpus.size(), 2));
  }

  /** So many of the cores, or all that there are. */
  Machine first(int count) {
    return new Machine(cpus.subList(0, Math.min(count, cpus.size())));
  }

  /** The cores that are not the other's. If it has all, they must be shared. */
  public Machine without(Machine other) {
    List<Integer> rest = cpus.stream().filter(cpu -> !other.cpus.contains(cpu)).toList();
    return rest.isEmpty() ? this : new Machine(rest);
  }

  /** As a list for {@code taskset}. */
  public String all() {
    return cpus.stream().map(String::valueOf).collect(Collectors.joining(","));
  }

  /** Whether some nodes have to share cores. */
  boolean isCrowded(Workload workload) {
    return workload.coresPerNode().orElse(1) * workload.nodesEver() > cpus.size();
  }

  /** With less than a core each and no figure in the workload, all nodes share all cores. */
  String cpusOf(int node, Workload workload) {
    int even = cpus.size() / workload.nodesEver();
    int cores =
        Math.min(cpus.size(), workload.coresPerNode().orElse(even == 0 ? cpus.size() : even));
    return IntStream.range(node * cores, (node + 1) * cores)
        .mapToObj(index -> cpus.get(index % cpus.size()).toString())
        .collect(Collectors.joining(","));
  }

  /** A heap that grows during a run stalls it, but a small run is a test and should start fast. */
  List<String> heapOptions(Workload workload, boolean hasSockets) {
    String size = heapMib(workload) + "m";
    List<String> options = new ArrayList<>(List.of("-XX:+ExitOnOutOfMemoryError", "-Xmx" + size));
    if (workload.usersPerNode() >= (hasSockets ? LARGE_WITH_SOCKETS : LARGE_USERS_PER_NODE)) {
      options.addAll(List.of("-Xms" + size, "-XX:+AlwaysPreTouch", "-XX:+UseTransparentHugePages"));
    }
    return options;
  }

  private long heapMib(Workload workload) {
    if (workload.memoryMibPerNode().isPresent()) {
      return Math.round(workload.memoryMibPerNode().getAsInt() * HEAP_SHARE);
    }
    long total =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return Math.min(
        DEFAULT_HEAP_MIB, Math.round((total >> 20) * HEAP_SHARE / workload.nodesEver()));
  }
}
