package dev.troupe.tidewire.load;

import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.workload.Event;
import dev.troupe.tidewire.workload.Event.Fault;
import dev.troupe.tidewire.workload.Hosting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's part in a run's kills, drains and trips: clients come from others, and leave it. */
final class Moves {
  private static final Logger LOG = LoggerFactory.getLogger(Moves.class);

  /** At least so many seconds before a kill the node begins to save its clients. */
  private static final double LEAD = 2;

  /** A busy node saves the clients of so many users a second. The unsaved would return as new. */
  private static final double USERS_A_SECOND = 50_000;

  /** Between machines they must also be sent, and a dense node has 100 MB of them. */
  private static final double LEAD_TO_SEND = 10;

  private static final Duration TO_SEND = Duration.ofSeconds(5);

  private static final Duration FOR_EVER = Duration.ofDays(1);

  private final Crowd crowd;
  private final Stage stage;
  private final Hosting hosting;
  private final boolean sharesFolder;
  private final Courier courier;
  private final Crew background = new Crew();
  private final Map<Route, ClientLog> tripLogs = new ConcurrentHashMap<>();

  /** When the last start of this node went, in microseconds. Later trips are meant for this one. */
  private final long lastWentAt;

  /** The moves that bring clients to this start of the node are those from first up to own. */
  private final int first;

  /** The move that takes the clients of this start of the node, or else the number of moves. */
  private final int own;

  private volatile boolean draining;

  /** For a node that starts at {@code now}. */
  Moves(Crowd crowd, double now, NodePlan plan) {
    this.crowd = crowd;
    this.stage = crowd.stage();
    this.hosting = new Hosting(stage.world());
    this.sharesFolder = plan.oneClock();
    this.courier = new Courier(stage, plan.addresses());
    int past = hosting.movesBy(now);
    OptionalInt last = IntStream.range(0, past).filter(this::stopsThisNode).max();
    first = last.orElse(0);
    lastWentAt =
        last.isEmpty() ? Long.MIN_VALUE : Math.round(hosting.moves().get(first).fault().at() * 1e6);
    int all = hosting.moves().size();
    own = IntStream.range(past, all).filter(this::stopsThisNode).findFirst().orElse(all);
  }

  /** The numbers of the moves that may bring clients here. */
  IntStream inbound() {
    return IntStream.range(first, own);
  }

  /** Whether a move brings a user's clients here. */
  boolean brings(int move, int user) {
    return hosting.displaces(user, move) && hosting.host(user, move + 1) == stage.index();
  }

  /** Starts to take in a move's clients, and returns when the first of them come. */
  double expect(int move, int[] users) {
    Arrival arrival = new Arrival(crowd, hosting, move);
    stage.crew().start("displaced clients", () -> arrival.run(users, this::isDraining));
    return arrival.begins();
  }

  /** Starts what runs for as long as the node does. */
  void start() {
    var trips = new Trips(crowd, hosting, this::tripsTo, lastWentAt);
    crowd.travelBy(trips);
    stage.chat().addEntrance(() -> !crowd.isOver());
    background.start("taking in trips", trips::receive);
    if (!sharesFolder) {
      background.start("receiving clients", courier::receive);
      // Finding a node's port takes the cluster, which may be in trouble when a client must go.
      IntStream.range(0, stage.workload().nodes()).forEach(this::tripsTo);
    }
    if (ownMoves().findFirst().orElse(null) instanceof Event.Degrade degrade) {
      background.start("leaving clients", () -> leaveSickNode(degrade));
    } else if (end().orElse(null) instanceof Event.Kill kill) {
      background.start(
          "saving clients",
          () -> {
            stage.clock().sleepUntil(savingBegins(kill));
            prepare(halfwayTo(kill));
          });
    }
  }

  private ClientLog tripsTo(int node) {
    return tripLogs.computeIfAbsent(
        Route.ofTrips(own, stage.index(), node),
        route -> {
          try {
            var log = new ClientLog(route.file(stage));
            if (!sharesFolder && node != stage.index()) {
              background.start("sending trips", () -> courier.sendTrips(route, log));
            }
            return log;
          } catch (IOException failure) {
            throw new UncheckedIOException("Cannot send clients to node " + node, failure);
          }
        });
  }

  /** The kill or the drain that ends this start of the node. */
  Optional<Fault> end() {
    return ownMoves().filter(fault -> !(fault instanceof Event.Degrade)).findFirst();
  }

  private Stream<Fault> ownMoves() {
    return hosting.moves().stream()
        .skip(own)
        .map(Hosting.Move::fault)
        .filter(fault -> fault.nodes().contains(stage.index()));
  }

  /** Clients go as the node sends them away. If it never does, they go when the fault ends. */
  private void leaveSickNode(Event.Degrade degrade) throws IOException, InterruptedException {
    stage.clock().sleepUntil(savingBegins(degrade));
    Departure departure = prepare(halfwayTo(degrade));
    RunClock.await(
        () -> stage.node().isResting() || stage.clock().seconds() >= degrade.until(), FOR_EVER);
    draining = true;
    RunClock.await(() -> crowd.isEmpty() || !stage.node().isResting(), Chat.TO_DISMISS_ALL);
    seeOff(departure);
  }

  boolean isDraining() {
    return draining;
  }

  /**
   * Begins the node's drain, in which the chat dismisses its clients. Returns when they are gone.
   */
  void dismissClients() throws IOException, InterruptedException {
    if (draining) {
      return;
    }
    draining = true;
    Departure departure = prepare(0);
    CompletableFuture<Void> drained = stage.node().drain();
    RunClock.await(() -> drained.isDone() || crowd.isEmpty(), Chat.TO_DISMISS_ALL.plus(TO_SEND));
    seeOff(departure);
  }

  private void seeOff(Departure departure) throws InterruptedException {
    // A client that is stuck, or was reconnecting, notices when its connection is closed.
    RunClock.await(crowd::isEmpty, Duration.ofSeconds(1));
    for (List<Recorder> left; !(left = crowd.all().toList()).isEmpty(); ) {
      left.forEach(crowd::onDismissed);
    }
    departure.end();
    RunClock.await(
        () ->
            toSend(departure).stream().allMatch(it -> courier.hasSent(it.getKey(), it.getValue())),
        TO_SEND);
  }

  Crew background() {
    return background;
  }

  /** Half of the seconds that are left, which are fewer than the lead if the run has just begun. */
  private double halfwayTo(Fault fault) {
    return Math.clamp(fault.at() - stage.clock().seconds(), 0, lead()) / 2;
  }

  /** How many seconds before a fault the saving begins. */
  private double lead() {
    double toSave = stage.workload().usersPerNode() / USERS_A_SECOND;
    return Math.max(toSave, sharesFolder ? LEAD : LEAD_TO_SEND);
  }

  /** A node saves nothing while it is paused, and little while it catches up afterwards. */
  private double savingBegins(Fault fault) {
    double lead = lead();
    double begins = fault.at() - lead;
    for (Event.Pause pause : stage.workload().events(Event.Pause.class).reversed()) {
      if (pause.nodes().contains(stage.index()) && pause.until() >= begins) {
        begins = Math.min(begins, pause.at() - lead);
      }
    }
    return begins;
  }

  private Departure prepare(double seconds) throws IOException, InterruptedException {
    Departure departure = new Departure(stage, hosting, own);
    stage.ledger().writeThrough();
    for (var log : toSend(departure)) {
      background.start("sending clients", () -> courier.send(log.getKey(), log.getValue()));
    }
    double began = stage.clock().seconds();
    crowd.prepare(departure, seconds);
    LOG.info(
        "All clients were saved in {} ms", Math.round((stage.clock().seconds() - began) * 1000));
    return departure;
  }

  private List<Map.Entry<Route, ClientLog>> toSend(Departure departure) {
    return departure.logs().entrySet().stream()
        .filter(log -> !sharesFolder && log.getKey().to() != stage.index())
        .toList();
  }

  private boolean stopsThisNode(int move) {
    return hosting.moves().get(move).fault().nodes().contains(stage.index());
  }
}
