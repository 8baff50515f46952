package dev.troupe.suite.runner;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * How this machine keeps a JVM to some cores and to a network of its own, if it can.
 *
 * @param cores those that this program may use
 * @param network the command that runs another in a new network namespace; empty if there is none
 */
record Confinement(List<Integer> cores, boolean pins, List<String> network) {
  private static final String LOOPBACK_UP = "PATH=$PATH:/usr/sbin:/sbin ip link set lo up && exec ";

  private static final List<String> AS_ROOT =
      List.of("unshare", "--net", "sh", "-c", LOOPBACK_UP + "\"$@\"", "-");

  /** It gives up the namespace's rights again, so that a test may do no more than its user. */
  private static final List<String> AS_USER =
      List.of(
          "unshare",
          "--net",
          "--map-current-user",
          "--keep-caps",
          "sh",
          "-c",
          LOOPBACK_UP + "setpriv --inh-caps=-all --ambient-caps=-all \"$@\"",
          "-");

  private static final List<String> WHEN_IDLE = List.of("chrt", "--idle", "0");

  static Confinement ofThisMachine() throws IOException {
    // A container's quota can allow fewer cores than its affinity does.
    int count = Runtime.getRuntime().availableProcessors();
    List<Integer> cores = allowedCores().limit(count).boxed().toList();
    List<String> network =
        Stream.of(AS_ROOT, AS_USER).filter(Confinement::works).findFirst().orElse(List.of());
    return new Confinement(cores, works(taskset(cores)), network);
  }

  /**
   * The command that runs {@code java} with these arguments on some of the cores, or with none in
   * their spare time.
   */
  List<String> java(List<Integer> own, List<String> arguments) {
    var words = new ArrayList<>(network);
    if (own.isEmpty()) {
      // Being nice also books its time apart, so that a test can tell it from a lack of cores.
      words.addAll(List.of("nice", "-n", "19"));
      words.addAll(works(WHEN_IDLE) ? WHEN_IDLE : List.of());
    } else if (pins) {
      words.addAll(taskset(own));
    }
    words.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    if (!pins && !own.isEmpty()) {
      words.add("-XX:ActiveProcessorCount=" + own.size());
    }
    words.addAll(arguments);
    return words;
  }

  @Override
  public String toString() {
    return "%d cores%s%s"
        .formatted(
            cores.size(),
            pins ? "" : ", unpinned for want of taskset",
            network.isEmpty() ? ", in one network for want of namespaces" : "");
  }

  private static List<String> taskset(List<Integer> cores) {
    return List.of("taskset", "-c", cores.stream().map(String::valueOf).collect(joining(",")));
  }

  private static IntStream allowedCores() throws IOException {
    Path status = Path.of("/proc/self/status");
    if (!Files.exists(status)) {
      return IntStream.iterate(0, core -> core + 1);
    }
    return Files.readAllLines(status).stream()
        .filter(line -> line.startsWith("Cpus_allowed_list:"))
        .flatMap(line -> Stream.of(line.split(":")[1].strip().split(",")))
        .map(range -> Stream.of(range.split("-")).map(Integer::valueOf).toList())
        .flatMapToInt(ends -> IntStream.rangeClosed(ends.getFirst(), ends.getLast()));
  }

  private static boolean works(List<String> prefix) {
    var probe = new ProcessBuilder(Stream.concat(prefix.stream(), Stream.of("true")).toList());
    try {
      return probe.redirectError(Redirect.DISCARD).start().onExit().join().exitValue() == 0;
    } catch (IOException notInstalled) {
      return false;
    }
  }
}
