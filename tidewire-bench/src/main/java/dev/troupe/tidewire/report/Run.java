package dev.troupe.tidewire.report;

import dev.troupe.tidewire.audit.Audit;
import dev.troupe.tidewire.audit.Circumstances;
import dev.troupe.tidewire.audit.Explanations;
import dev.troupe.tidewire.audit.Findings;
import dev.troupe.tidewire.audit.Traces;
import dev.troupe.tidewire.workload.Event;
import dev.troupe.tidewire.workload.Workload;
import dev.troupe.tidewire.workload.WorkloadFile;
import dev.troupe.tidewire.workload.World;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** All that the nodes of a run have written, added up and audited. */
final class Run {
  static final double CAPACITY_P99_MILLIS = 10;

  final List<NodeResults> starts;
  final Workload workload;
  final Totals whole = new Totals();

  /** Without the warm-up and the wait at the end, for averages of CPU and memory. */
  final Totals measured = new Totals();

  /** The seconds before the first event, which the figures for a whole run would bury. */
  final Totals calm = new Totals();

  /** The same seconds as {@link #measured}, of the client processes alone. */
  final Totals clients = new Totals();

  final NavigableMap<Integer, Totals> bySecond = new TreeMap<>();
  final SortedMap<Integer, Totals> byNode = new TreeMap<>();
  final Findings findings;

  final Circumstances circumstances;
  private final Explanations explanations;

  Run(List<Path> folders, Duration skew) throws IOException {
    starts = NodeResults.under(folders);
    workload = WorkloadFile.of(starts.getFirst().started().workload()).workload();
    for (NodeResults start : starts) {
      start.all(Result.Sample.class).forEach(sample -> add(start.started(), sample));
    }
    circumstances =
        new Circumstances(
            hasSeparateClocks() ? skew.toNanos() / 1000 : 0,
            nodes(ofNodes()),
            nodes(ofNodes().filter(NodeResults::hasFinished)),
            isAboveCapacityInCalm(),
            easySeconds(),
            yields(),
            fullSeconds());
    World world = new World(workload);
    explanations = new Explanations(world, circumstances);
    List<Path> ledgers = new ArrayList<>(NodeResults.filesUnder(folders, Result.STORED_SUFFIX));
    starts.forEach(start -> ledgers.add(start.ledger()));
    findings = Audit.of(world, circumstances, ledgers);
  }

  private Map<Integer, Double> yields() {
    Map<Integer, Double> first = new HashMap<>();
    for (NodeResults start : starts) {
      start.all(Result.Yielding.class).forEach(it -> first.merge(start.node(), it.at(), Math::min));
    }
    return first;
  }

  private Map<Integer, Set<Integer>> fullSeconds() {
    Map<Integer, Set<Integer>> full = new HashMap<>();
    for (NodeResults start : ofNodes().toList()) {
      Set<Integer> own = full.computeIfAbsent(start.node(), _ -> new HashSet<>());
      start.all(Result.Full.class).forEach(it -> own.add(it.second()));
    }
    return full;
  }

  /** What the ledgers were not whole enough to show. */
  List<String> checksNotMade() {
    List<String> checks = new ArrayList<>();
    if (!explanations.ledgersAreWhole()) {
      checks.add("Whether clients got more posts than were made, in rooms that were not read back");
    }
    long unchecked = findings.traces().count(Traces.Kind.POSTS_UNCHECKED);
    if (unchecked > 0) {
      checks.add(
          "Whether %d stored posts were made, since a ledger is missing".formatted(unchecked));
    }
    if (!circumstances.yieldedAt().isEmpty() && !workload.events(Event.Fault.class).isEmpty()) {
      checks.add(
          "Whether the rooms that were suspended after a node had yielded were on a faulty one");
    }
    return checks;
  }

  boolean hasSeparateClocks() {
    return starts.getFirst().started().separateClocks();
  }

  /** The last line of a kind from each start that has one. */
  <R extends Result> List<R> lastOfEach(Class<R> kind) {
    return starts.stream().flatMap(start -> start.last(kind).stream()).toList();
  }

  List<String> unplannedNodeDowns() {
    return starts.stream()
        .flatMap(
            start ->
                start
                    .all(Result.NodeDown.class)
                    .filter(
                        down ->
                            !explanations.explainsNodeDown(start.node(), down.node(), down.at()))
                    .map(
                        down ->
                            "node %d lost node %d at %.1f s"
                                .formatted(start.node(), down.node(), down.at())))
        .toList();
  }

  /** The seconds in which a mailbox overflowed without a reason. */
  List<Integer> unexplainedOverflows() {
    return bySecond.keySet().stream()
        .filter(second -> Objects.requireNonNull(bySecond.get(second)).overflows() > 0)
        .filter(second -> !explanations.explainsOverflow(second))
        .filter(second -> !explanations.explainsOverflow(second + 1))
        .toList();
  }

  /** The nodes that should have run to the end, but did not. */
  List<Integer> missingNodes() {
    return workload.survivors().stream()
        .filter(node -> !circumstances.finished().contains(node))
        .toList();
  }

  /** The starts of nodes, without those of client processes. */
  Stream<NodeResults> ofNodes() {
    return starts.stream().filter(start -> !start.started().isClients());
  }

  /** The client processes that should have run to the end, but did not. */
  List<Integer> missingClients() {
    Set<Integer> finished =
        nodes(starts.stream().filter(start -> start.started().isClients() && start.hasFinished()));
    int expected = lastOfEach(Result.Listening.class).isEmpty() ? 0 : workload.nodes();
    return IntStream.range(0, expected).filter(it -> !finished.contains(it)).boxed().toList();
  }

  private void add(Result.Started start, Result.Sample sample) {
    BiConsumer<Totals, Result.Sample> adding =
        start.isClients() ? Totals::addDeliveries : Totals::add;
    adding.accept(whole, sample);
    if (sample.second() >= 0 && sample.second() < workload.duration()) {
      adding.accept(measured, sample);
      if (start.isClients()) {
        clients.add(sample);
      }
    }
    if (sample.second() >= 0 && sample.second() + 2 <= workload.calmUntil()) {
      adding.accept(calm, sample);
    }
    adding.accept(bySecond.computeIfAbsent(sample.second(), _ -> new Totals()), sample);
    adding.accept(byNode.computeIfAbsent(start.node(), _ -> new Totals()), sample);
  }

  /**
   * The rate is above capacity if most seconds before the first event show it. A stall or a storm
   * does not, so it cannot be its own excuse. If those seconds are too few, the warm-up's count
   * too.
   */
  private boolean isAboveCapacityInCalm() {
    int until = (int) workload.calmUntil();
    Collection<Totals> calm = bySecond.subMap(Math.min(0, until - 3), until).values();
    long strained = calm.stream().filter(Run::isStrained).count();
    return strained * 2 > calm.size();
  }

  private Set<Integer> easySeconds() {
    return bySecond.entrySet().stream()
        .filter(second -> !isStrained(second.getValue()))
        .map(Map.Entry::getKey)
        .collect(Collectors.toUnmodifiableSet());
  }

  /** Slow deliveries beside idle cores are a defect or noise, and excuse nothing. */
  private static boolean isStrained(Totals second) {
    return second.mostBusy() >= Result.Usage.SATURATED;
  }

  private static Set<Integer> nodes(Stream<NodeResults> starts) {
    return starts.map(NodeResults::node).collect(Collectors.toUnmodifiableSet());
  }
}
