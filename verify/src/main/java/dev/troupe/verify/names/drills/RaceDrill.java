package dev.troupe.verify.names.drills;

import static dev.troupe.cluster.simulation.Violation.check;
import static java.util.stream.Collectors.groupingBy;

import dev.troupe.testkit.cluster.Damage;
import dev.troupe.verify.names.drills.Events.Event;
import dev.troupe.verify.nodes.RealCluster;
import dev.troupe.verify.nodes.RealNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Five nodes race for the same names, through a pause of one and then a cut of two from three. */
public final class RaceDrill {
  private static final int NODES = 5;
  private static final Duration PAUSE = Duration.ofSeconds(4);
  private static final long TO_PAUSE = Duration.ofMillis(500).toNanos();

  /** No hold outlasts a cut from its majority by more than this. */
  private static final long LEASE = Duration.ofSeconds(3).toNanos();

  private record Reign(
      String name, String node, long from, long until, long token, String end, long asked) {
    static Reign of(Event event) {
      List<String> words = event.words();
      return new Reign(
          words.get(0),
          event.node(),
          event.number(1),
          event.number(2),
          event.number(3),
          words.get(4),
          event.number(5));
    }

    /**
     * Whether the name was given before a pause and lost in it, so that its holder never acted. The
     * racer read the clock only after the pause, and so {@code from} is no time of this reign.
     */
    boolean wasSleptThrough(String pausedNode, long resumed) {
      return node.equals(pausedNode)
          && asked < resumed
          && resumed < from
          && until == from
          && token < 0
          && end.equals("NAME_LOST");
    }
  }

  private final RealCluster cluster;
  private final Events events;

  private RaceDrill(RealCluster cluster) {
    this.cluster = cluster;
    events = new Events(cluster);
  }

  /** Returns what it saw, or throws if a promise was broken. */
  public static String run(Path folder, int names, Duration cut) {
    try (var cluster = RealCluster.start(folder, NODES, Racers.class)) {
      var drill = new RaceDrill(cluster);
      long begin = System.nanoTime();
      cluster.nodes().forEach(node -> node.ask("race " + names));
      drill.awaitEveryNodeWinsAfter(begin);
      RealNode paused = cluster.node(4);
      long resumed = drill.pause(paused);
      drill.cut(cut);
      return drill.checkReigns(reign -> !reign.wasSleptThrough(paused.name(), resumed));
    }
  }

  /** Returns a time just before the node went on. */
  private long pause(RealNode node) {
    awaitAHolderOn(node);
    node.machine().pause();
    Events.pass(PAUSE);
    long resumed = System.nanoTime();
    node.machine().resume();
    awaitEveryNodeWinsAfter(resumed);
    check(
        count(reign -> reign.node().equals(node.name()) && reign.end().equals("NAME_LOST")) > 0,
        "the pause met no holder");
    return resumed;
  }

  private void awaitAHolderOn(RealNode node) {
    Predicate<Event> staysOn =
        event -> event.node().equals(node.name()) && event.number(0) > System.nanoTime() + TO_PAUSE;
    Events.await(
        () -> check(events.of("holds").stream().anyMatch(staysOn), "%s holds nothing", node));
  }

  private void cut(Duration time) {
    Set<String> minority = Set.of("n0", "n1");
    long cutAt;
    long healedAt;
    try (Damage _ = cluster.isolate(cluster.node(0), cluster.node(1))) {
      cutAt = System.nanoTime();
      Events.pass(time);
      healedAt = System.nanoTime();
    }
    awaitEveryNodeWinsAfter(healedAt);
    Predicate<Reign> during = reign -> reign.until() > cutAt + LEASE && reign.from() < healedAt;
    check(
        count(during.and(reign -> minority.contains(reign.node()))) == 0,
        "the minority held a name");
    check(count(during.and(reign -> reign.from() > cutAt)) > 0, "the majority registered nothing");
    check(
        events.of("refused").stream()
            .anyMatch(event -> minority.contains(event.node()) && event.time() > cutAt),
        "the minority never said that it had no majority");
    for (Reign reign : reigns()) {
      boolean keptItsMajority = Set.of("n2", "n3").contains(reign.node());
      check(
          !(keptItsMajority && reign.end().equals("NAME_LOST")),
          "%s died with a majority in reach; the cut was at %d",
          reign,
          cutAt);
    }
    check(
        count(reign -> reign.end().equals("NAME_LOST") && reign.until() > healedAt) == 0,
        "the heal ended a holder");
  }

  private void awaitEveryNodeWinsAfter(long time) {
    for (RealNode node : cluster.nodes()) {
      Events.await(
          () ->
              check(
                  count(reign -> reign.from() > time && reign.node().equals(node.name())) > 0,
                  "%s wins nothing",
                  node));
    }
  }

  private String checkReigns(Predicate<Reign> hasKnownTimes) {
    List<Reign> all = reigns().stream().filter(hasKnownTimes).toList();
    for (List<Reign> ofName : all.stream().collect(groupingBy(Reign::name)).values()) {
      Reign last = null;
      long token = -1;
      for (Reign next : ofName.stream().sorted(Comparator.comparingLong(Reign::from)).toList()) {
        check(
            last == null || last.until() < next.from(),
            "two holders: %s and %s",
            String.valueOf(last),
            next);
        check(next.token() < 0 || next.token() > token, "%s follows the token %d", next, token);
        token = Math.max(token, next.token());
        last = next;
      }
    }
    return "%,d reigns without overlap, %,d with rising tokens; %d ended by name_lost; %d refusals"
        .formatted(
            all.size(),
            count(reign -> reign.token() >= 0),
            count(reign -> reign.end().equals("NAME_LOST")),
            events.of("refused").size());
  }

  private long count(Predicate<Reign> condition) {
    return reigns().stream().filter(condition).count();
  }

  private List<Reign> reigns() {
    return events.of("reign").stream().map(Reign::of).toList();
  }
}
