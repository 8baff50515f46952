package dev.troupe.verify.names.drills;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.verify.names.drills.Events.Event;
import dev.troupe.verify.nodes.RealCluster;
import dev.troupe.verify.nodes.RealNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * One of five nodes dies silently, and perhaps a second while it takes over the first one's
 * processes. Each has {@code named} kept processes and twice as many others, and a fifth of the
 * kept ones are monitored from another node.
 */
public final class DeathDrill {
  private static final int NODES = 5;
  private static final int WATCHED_ONE_IN = 5;
  private static final Duration LIMIT = Duration.ofSeconds(5);

  private final RealCluster cluster;
  private final Events events;
  private final int named;

  private DeathDrill(RealCluster cluster, int named) {
    this.cluster = cluster;
    this.named = named;
    events = new Events(cluster);
  }

  /** Returns what it measured, or throws if a promise was broken. */
  public static String run(Path folder, int named, boolean secondDeath) {
    try (var cluster = RealCluster.start(folder, NODES, Rooms.class, "-Xmx2g")) {
      var drill = new DeathDrill(cluster, named);
      return drill.populate() + "; " + (secondDeath ? drill.loseTwo() : drill.loseOne());
    }
  }

  private String populate() {
    long begin = System.nanoTime();
    List<CompletableFuture<String>> starts = new ArrayList<>();
    for (int i = 0; i < NODES; i++) {
      starts.add(cluster.node(i).submit("start %d %d".formatted(i * named, (i + 1) * named)));
    }
    starts.forEach(CompletableFuture::join);
    String report =
        "%,d started and saved on each node in %.2f s"
            .formatted(named, secondsSince(begin, System.nanoTime()));
    for (int i = 0; i < NODES; i++) {
      String ids = i * named + " " + (i * named + named / WATCHED_ONE_IN);
      RealNode watcher = cluster.node((i + 2) % NODES);
      watcher.ask("watch " + ids);
      watcher.ask("tally " + ids);
      String count = cluster.node(i).ask("count");
      check(count.equals("" + named), "n%d runs %s, not its own %d", i, count, named);
    }
    Events.await(() -> check(startsSince(begin).size() == NODES * named, "starts are missing"));
    return report;
  }

  private String loseOne() {
    long death = kill(0);
    awaitAllRunning(death, named);
    Map<String, Integer> starts = startsSince(death);
    check(starts.size() == named, "%d were started, not %d", starts.size(), named);
    check(Set.copyOf(starts.values()).equals(Set.of(1)), "some were started twice");
    checkSurvivors(death, Set.of("n0"));
    return "all ran elsewhere " + checkInTime(death) + " after the death";
  }

  private String loseTwo() {
    long first = kill(0);
    while (cluster.node(1).ask("count").equals("" + named)) {
      check(System.nanoTime() - first < 4 * LIMIT.toNanos(), "n1 took over nothing");
    }
    long second = kill(1);
    awaitAllRunning(first, 2 * named);
    Map<String, Integer> starts = startsSince(first);
    check(starts.size() == 2 * named, "%d were started, not %d", starts.size(), 2 * named);
    check(Set.copyOf(starts.values()).equals(Set.of(1)), "some were started twice on survivors");
    checkSurvivors(first, Set.of("n0", "n1"));
    return "second death %.2f s after the first; all ran elsewhere %s after the second"
        .formatted(secondsSince(first, second), checkInTime(second));
  }

  /** The clock is read first, so the time that the kill takes counts against the cluster. */
  private long kill(int node) {
    long now = System.nanoTime();
    cluster.node(node).machine().killSilently();
    return now;
  }

  private void awaitAllRunning(long since, int lost) {
    Events.await(
        () -> {
          int running =
              cluster.living().stream().mapToInt(node -> Integer.parseInt(node.ask("count"))).sum();
          check(running == NODES * named, "%d run, not %d", running, NODES * named);
          check(startsSince(since).size() >= lost, "starts are missing");
        });
  }

  private String checkInTime(long death) {
    long last = events.of("started").stream().mapToLong(Event::time).max().orElseThrow();
    String took = "%.2f s".formatted(secondsSince(death, last));
    check(last - death <= LIMIT.toNanos(), "the last one started %s after the death", took);
    return took;
  }

  private void checkSurvivors(long since, Set<String> dead) {
    check(events.of("escalated").isEmpty(), "there were escalations");
    for (Event down : events.of("down")) {
      check(dead.contains(down.words().getFirst()), "a living node was suspected: %s", down);
    }
    for (RealNode node : cluster.living()) {
      boolean tookShare =
          events.of("started").stream()
              .anyMatch(e -> e.time() > since && e.node().equals(node.name()));
      check(tookShare, "%s took no share", node);
    }
  }

  /** How often each id was started on the nodes that still live. */
  private Map<String, Integer> startsSince(long time) {
    Map<String, Integer> starts = new HashMap<>();
    for (Event event : events.of("started")) {
      if (event.time() > time && cluster.node(event.node()).machine().isAlive()) {
        event.words().forEach(id -> starts.merge(id, 1, Integer::sum));
      }
    }
    return starts;
  }

  private static double secondsSince(long begin, long end) {
    return (end - begin) / 1e9;
  }
}
