package dev.troupe.verify.state.real;

import com.sun.management.OperatingSystemMXBean;
import dev.troupe.node.Node;
import dev.troupe.process.Pid;
import dev.troupe.state.State;
import dev.troupe.state.StateMetrics;
import dev.troupe.verify.nodes.Console;
import dev.troupe.verify.nodes.NodeProgram;
import dev.troupe.verify.nodes.RealNode;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What each node runs. It uses the public API alone. */
final class StateProgram implements NodeProgram {
  private final Map<Integer, Set<String>> subscribed = new ConcurrentHashMap<>();
  private final List<Pid<Object>> processes = new ArrayList<>();

  @Override
  public void start(Node node, Console console) {
    defineLoad(node, console);
    defineReads(node.state(), console);
    defineBulk(node, console);
    defineFigures(node, console);
  }

  private static void defineLoad(Node node, Console console) {
    var load = new Load(node, console);
    console.on(
        "load",
        words -> {
          load.start(number(words, 0));
          return "started";
        });
    console.on(
        "stop",
        _ -> {
          load.stop();
          return "stopped";
        });
    console.on(
        "turnover",
        words ->
            Thread.ofPlatform().daemon().start(new Turnover(node, number(words, 0))).getName());
    console.on("slowest", _ -> load.takeSlowestMillis());
    console.on(
        "add", words -> node.state().set(words.get(0), String.class).add(words.get(1)).outcome());
    console.on(
        "echo",
        words ->
            node.<Pid<String>>spawn((_, asker) -> asker.send(words.getFirst()))
                .<String>call(asker -> asker, RealNode.PATIENCE));
  }

  private void defineReads(State state, Console console) {
    console.on("homes", words -> String.join(" ", state.homes(Load.key(number(words, 0)))));
    console.on(
        "read",
        words ->
            state
                .replica(words.get(1))
                .set(Load.key(number(words, 0)), String.class)
                .read()
                .thenApply(elements -> "= " + String.join(" ", elements)));
    console.on("replicas", _ -> everyKey(index -> replicas(state, Load.key(index))));
    console.on(
        "subscribe",
        _ -> {
          IntStream.range(0, Load.KEYS).forEach(index -> subscribe(state, index));
          return "subscribed";
        });
    console.on(
        "subscribers",
        _ -> everyKey(index -> Long.toString(digest(subscribed.getOrDefault(index, Set.of())))));
  }

  private void defineBulk(Node node, Console console) {
    var bulk = new Bulk(node);
    console.on("fill", words -> bulk.fill(number(words, 0)));
    console.on("churn", words -> bulk.churn(number(words, 0)));
    console.on("grow", words -> bulk.grow(words.get(0), number(words, 1)));
    console.on("add-singly", words -> bulk.addSingly(words.get(0), number(words, 1)));
    console.on("count", words -> bulk.countInPages(words.get(0)));
    console.on("delete", words -> node.state().delete(words.get(0)));
    console.on("small-sets", words -> bulk.smallSets(number(words, 0)));
    console.on("read-small-sets", words -> bulk.readSmallSets(words.get(0), number(words, 1)));
    console.on(
        "spawn",
        words ->
            processes.addAll(
                Stream.generate(() -> node.spawn((_, _) -> {})).limit(number(words, 0)).toList()));
    var steady = new SteadyLoad(node, processes);
    console.on(
        "steady",
        words ->
            steady.run(number(words, 0), number(words, 1), Duration.ofSeconds(number(words, 2))));
    console.on("track", _ -> bulk.track(processes));
    console.on(
        "subscribe-small-sets",
        words -> bulk.subscribe(processes.subList(0, number(words, 1)), words.get(0)));
  }

  private static void defineFigures(Node node, Console console) {
    console.on(
        "metric",
        words -> StateMetrics.class.getMethod(words.getFirst()).invoke(node.state().metrics()));
    console.on(
        "heap",
        _ -> {
          System.gc();
          return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
        });
    console.on(
        "cpu",
        _ -> ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime());
    console.on("pid", _ -> ProcessHandle.current().pid());
    console.on("network-bytes", _ -> networkBytes());
  }

  /** All that has crossed the cluster's private network, with the headers of TLS, TCP and IP. */
  private static String networkBytes() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/net/dev")).stream()
        .map(line -> line.strip().split("[:\\s]+"))
        .filter(fields -> fields[0].equals("lo"))
        .findFirst()
        .orElseThrow()[1];
  }

  private void subscribe(State state, int index) {
    Set<String> elements = subscribed.computeIfAbsent(index, _ -> ConcurrentHashMap.newKeySet());
    state
        .set(Load.key(index), String.class)
        .subscribe(
            change -> {
              change.removed().forEach(elements::remove);
              elements.addAll(change.added());
            });
  }

  /** The digest on which a key's homes agree, each read by itself; or else all of theirs. */
  private static String replicas(State state, String key) {
    return state.homes(key).stream()
        .map(home -> state.replica(home).set(key, String.class).read())
        .toList()
        .stream()
        .map(read -> Long.toString(digest(read.join())))
        .distinct()
        .collect(Collectors.joining("|"));
  }

  private static String everyKey(IntFunction<String> text) {
    return IntStream.range(0, Load.KEYS).mapToObj(text).collect(Collectors.joining(" "));
  }

  private static long digest(Set<String> elements) {
    return elements.stream().mapToLong(e -> new SplittableRandom(e.hashCode()).nextLong()).sum();
  }

  private static int number(List<String> words, int index) {
    return Integer.parseInt(words.get(index));
  }
}
