package dev.troupe.tidewire.load;

import dev.troupe.tidewire.client.Protocol;
import dev.troupe.tidewire.client.WebSockets;
import dev.troupe.tidewire.report.Result;
import dev.troupe.tidewire.witness.Witness;
import dev.troupe.tidewire.workload.Event;
import dev.troupe.tidewire.workload.Hosting;
import dev.troupe.tidewire.workload.Workload;
import dev.troupe.tidewire.workload.World;
import java.io.IOException;
import java.io.PrintStream;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * The life of one client process in a run through sockets. It has the clients of the users that
 * start on one node, and keeps them to the end, whichever nodes they have to connect to. No fault
 * is done to it.
 */
public final class ClientProcess {
  private final ClientPlan plan;
  private final Workload workload;
  private final ResultFiles files;
  private final Access.Sockets access;
  private final Stage stage;
  private final Traffic traffic;
  private final Crowd crowd;
  private final Recording recording;

  private ClientProcess(ClientPlan plan, Protocol protocol, ResultFiles files) {
    this.plan = plan;
    this.workload = plan.file().workload();
    this.files = files;
    var world = new World(workload);
    var clock = new RunClock();
    access =
        new Access.Sockets(
            new WebSockets(), protocol, plan.gateways(), new Hosting(world), new LongAdder());
    var witness = new Witness(world, plan.index(), false, clock::micros, files.ledger());
    stage = new Stage(world, plan.index(), access, clock, files.ledger(), witness, new Crew());
    traffic = new Traffic(stage, true);
    crowd = traffic.crowd();
    recording = new Recording(stage, crowd, new Sampler(stage, crowd.posts(), null, files));
  }

  /** Runs to the end of the workload, printing its results. The JVM should exit afterwards. */
  public static void run(ClientPlan plan, Protocol protocol, PrintStream out)
      throws IOException, InterruptedException {
    var files = new ResultFiles(plan.results(), Ids.clients(plan.index()), out);
    files.accept(new Result.Started(plan.index(), plan.file().text(), false, true));
    var process = new ClientProcess(plan, protocol, files);
    process.setUp();
    process.follow();
    process.finish();
  }

  private void setUp() throws InterruptedException {
    var founders = IntStream.range(0, workload.nodes()).boxed().toList();
    Barrier all = barrier(founders, LoadedNode.SET_UP_PATIENCE);
    Barrier clients = barrier(List.of(), LoadedNode.SET_UP_PATIENCE);
    List<Double> seconds = new ArrayList<>();
    Instant began = all.pass("listening");
    crowd.admit(traffic.residents().users());
    seconds.add(awaitLive(began));
    for (int round = 0; round < plan.reconnects(); round++) {
      clients.pass("live" + round);
      began = Instant.now();
      crowd.all().toList().forEach(crowd::drop);
      seconds.add(awaitLive(began));
    }
    files.accept(new Result.Connected(crowd.all().count(), seconds, access.failures().sum()));
    all.pass("connected");
    Instant start = all.pass("ready").plus(LoadedNode.HEAD_START);
    stage.clock().set(start, workload.warmup());
    files.accept(new Result.Ready(start, 0, crowd.all().count(), 0));
  }

  /** Returns how many seconds it has taken. */
  private double awaitLive(Instant began) throws InterruptedException {
    SetUp.await(stage, "clients to be live in all their rooms", crowd::isSettled);
    return Duration.between(began, Instant.now()).toMillis() / 1000.0;
  }

  private void follow() {
    double from = -workload.warmup();
    recording.start(from);
    traffic.start(from, () -> false);
    for (Event.Kill kill : workload.events(Event.Kill.class)) {
      stage.crew().start("noticing a kill", () -> notice(kill));
    }
  }

  /** A silent kill closes no connection. Clients give it up after as long as in any other run. */
  private void notice(Event.Kill kill) throws InterruptedException {
    stage.clock().sleepUntil(kill.at() + Arrival.RECONNECT_AFTER);
    crowd
        .all()
        .filter(client -> client instanceof SocketRecorder it && it.hasLostItsNodeTo(kill))
        .toList()
        .forEach(Recorder::close);
  }

  private void finish() throws InterruptedException {
    Barrier barrier = barrier(workload.survivors(), Recording.TO_PASS_A_BARRIER);
    List<String> violations =
        recording.finish(barrier, List.of()).stream()
            .map(what -> "In client process " + plan.index() + ": " + what)
            .toList();
    files.accept(new Result.Finished(crowd.all().count(), 0, 0, violations));
    barrier.tryPass("finished"); // The nodes measure their heaps with the connections open.
  }

  private Barrier barrier(Collection<Integer> nodes, Duration timeout) {
    return Barrier.inFolder(
        plan.results(),
        Ids.clients(plan.index()),
        plan.awaitsNodes() ? nodes : List.of(),
        workload.nodes(),
        timeout);
  }
}
