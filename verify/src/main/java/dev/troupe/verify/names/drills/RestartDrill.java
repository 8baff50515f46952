package dev.troupe.verify.names.drills;

import static dev.troupe.cluster.simulation.Violation.check;
import static java.util.stream.Collectors.groupingBy;

import dev.troupe.testkit.cluster.LocalNode.Disk;
import dev.troupe.verify.names.drills.Events.Event;
import dev.troupe.verify.nodes.RealCluster;
import dev.troupe.verify.nodes.RealNode;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Three nodes talk to kept rooms by name while each is drained and restarted and a fourth joins.
 * Then all four are killed at once.
 */
public final class RestartDrill {
  private static final int NODES = 3;
  private static final int TALKED_TO = 100;
  private static final int STOPPED = 10;

  private final RealCluster cluster;
  private final Events events;
  private final int rooms;

  /** How many messages each talker sent to each room. */
  private final Map<String, Integer> said = new HashMap<>();

  private RestartDrill(RealCluster cluster, int rooms) {
    this.cluster = cluster;
    this.rooms = rooms;
    events = new Events(cluster);
  }

  /** Returns what it saw, or throws if a promise was broken. */
  public static String run(Path folder, int rooms) {
    try (var cluster = RealCluster.start(folder, NODES, Rooms.class, "-Xmx2g")) {
      var drill = new RestartDrill(cluster, rooms);
      cluster.node(0).ask("start 0 " + rooms);
      cluster.nodes().forEach(node -> node.ask("talk 0 " + TALKED_TO));
      return String.join("; ", drill.roll(), drill.join(), drill.checkHeard(), drill.killAll());
    }
  }

  private String roll() {
    long longest = 0;
    for (RealNode node : cluster.nodes()) {
      long begin = System.nanoTime();
      node.ask("drain");
      longest = Math.max(longest, System.nanoTime() - begin);
      check(count(node) == 0, "%s was drained, but still runs rooms", node);
      hush(node);
      node.machine().jvm().terminate();
      node.machine().jvm().awaitExit(RealNode.PATIENCE);
      node.restart(Disk.KEPT).awaitReady().ask("talk 0 " + TALKED_TO);
      awaitRunning(rooms);
    }
    return "the longest drain took %.2f s".formatted(longest / 1e9);
  }

  private String join() {
    RealNode joiner = cluster.join().awaitReady();
    Events.await(
        () ->
            check(
                count(joiner) >= rooms / (NODES + 1) - NODES,
                "the joiner has only %d",
                count(joiner)));
    awaitRunning(rooms);
    return "the joiner took %,d of %,d".formatted(count(joiner), rooms);
  }

  private String checkHeard() {
    cluster.nodes().subList(0, NODES).forEach(this::hush);
    Events.await(
        () -> {
          cluster.node(0).ask("tally 0 " + TALKED_TO);
          Map<List<String>, List<Event>> runs =
              events.of("heard").stream().collect(groupingBy(event -> event.words().subList(0, 2)));
          for (int room = 0; room < TALKED_TO; room++) {
            for (String talker : said.keySet()) {
              checkRuns(room, talker, runs.getOrDefault(List.of("" + room, talker), List.of()));
            }
          }
        });
    long messages = said.values().stream().mapToLong(rounds -> (long) rounds * TALKED_TO).sum();
    return "%,d messages arrived once and in order".formatted(messages);
  }

  private void checkRuns(int room, String talker, List<Event> runs) {
    long heard = 0;
    for (Event run :
        runs.stream().sorted(Comparator.comparingLong(run -> run.number(4))).toList()) {
      check(run.number(2) == heard + 1, "after %d came %s", heard, run);
      heard = run.number(3);
    }
    long owed = said.getOrDefault(talker, 0);
    check(heard == owed, "room %d heard %d of %d from %s", room, heard, owed, talker);
  }

  private String killAll() {
    cluster.node(1).ask("stop %d %d".formatted(rooms - STOPPED, rooms));
    cluster.nodes().forEach(node -> node.machine().kill());
    long begin = System.nanoTime();
    cluster.nodes().forEach(node -> node.restart(Disk.KEPT));
    Set<String> owed =
        IntStream.range(0, rooms - STOPPED).mapToObj(Integer::toString).collect(Collectors.toSet());
    Events.await(() -> check(startedSince(begin).containsAll(owed), "some have not come back"));
    double seconds = (System.nanoTime() - begin) / 1e9;
    awaitRunning(owed.size());
    check(startedSince(begin).equals(owed), "a stopped room came back");
    check(events.of("escalated").isEmpty(), "there were escalations");
    return "all were back %.1f s after the whole cluster was restarted".formatted(seconds);
  }

  private Set<String> startedSince(long time) {
    return events.of("started").stream()
        .filter(event -> event.time() > time)
        .flatMap(event -> event.words().stream())
        .collect(Collectors.toSet());
  }

  private void hush(RealNode node) {
    String[] answer = node.ask("hush").split(" ");
    said.put(answer[0], Integer.parseInt(answer[1]));
  }

  private void awaitRunning(int expected) {
    Events.await(
        () -> {
          int running = cluster.nodes().stream().mapToInt(RestartDrill::count).sum();
          check(running == expected, "%d rooms run, not %d", running, expected);
        });
  }

  private static int count(RealNode node) {
    return Integer.parseInt(node.ask("count"));
  }
}
