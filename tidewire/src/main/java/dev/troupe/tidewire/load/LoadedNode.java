package dev.troupe.tidewire.load;

import dev.troupe.cluster.NodeEvent;
import dev.troupe.node.Node;
import dev.troupe.node.NodeBuilder;
import dev.troupe.process.Pid;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.report.Result;
import dev.troupe.tidewire.witness.Witness;
import dev.troupe.tidewire.workload.Event;
import dev.troupe.tidewire.workload.Workload;
import dev.troupe.tidewire.workload.World;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The life of one node in a run: set up, follow the workload, wait for the last delivery, report.
 */
public final class LoadedNode {
  /** Among the results: the positions that clients carry from node to node. */
  public static final String CLIENTS_FOLDER = "clients";

  private static final Duration SET_UP_PATIENCE = Duration.ofMinutes(10);
  private static final Duration HEAD_START = Duration.ofSeconds(1);
  private static final Duration SETTLE_PATIENCE = Duration.ofSeconds(30);
  private static final Duration FAREWELL_PATIENCE = Duration.ofSeconds(5);
  private static final Duration LAST_TURNS = Duration.ofMillis(200);

  /** Within this time a fault has been signalled, and a request answered if it ever will be. */
  private static final double AFTERMATH = 6;

  private static final int COPIES = 3;
  private static final int ENOUGH_LISTINGS = 20;

  private final NodePlan plan;
  private final Workload workload;
  private final ResultFiles files;
  private final Stage stage;
  private final Traffic traffic;
  private final Sampler sampler;
  private final Crew sampling = new Crew();

  private LoadedNode(NodePlan plan, Node node, RunClock clock, ResultFiles files, boolean late) {
    this.plan = plan;
    this.workload = plan.file().workload();
    this.files = files;
    World world = new World(workload);
    Workload.RestartLimit limit = workload.restartLimit();
    Chat chat = new Chat(node, new RestartLimit(limit.max(), duration(limit.within())));
    Witness witness =
        new Witness(world, plan.index(), !plan.oneClock(), clock::micros, files.ledger());
    // On separate machines each node has its own, so that merging their folders overwrites nothing.
    String owner = plan.oneClock() ? "" : "-of-" + Ids.node(plan.index());
    Path clients = plan.results().resolve(CLIENTS_FOLDER + owner);
    stage =
        new Stage(
            world, plan.index(), node, chat, clock, files.ledger(), witness, new Crew(), clients);
    traffic = new Traffic(stage, clock.seconds(), !late, plan.oneClock());
    sampler = new Sampler(stage, traffic.crowd().posts(), files);
  }

  /** Runs a node to the end of its part, printing its results. The JVM should exit afterwards. */
  public static void run(NodePlan plan, PrintStream out) throws IOException, InterruptedException {
    RunClock clock = new RunClock();
    Instant start = plan.start();
    boolean late = start != null && Instant.now().isAfter(start);
    if (start != null) {
      clock.set(start, plan.file().workload().warmup());
    }
    ResultFiles files = new ResultFiles(plan.results(), plan.index(), out);
    files.accept(new Result.Started(plan.index(), plan.file().text(), !plan.oneClock()));
    Node node = builder(plan).start();
    if (!late) {
      node.found(plan.file().workload().nodes());
    }
    node.awaitReady(SET_UP_PATIENCE);
    new LoadedNode(plan, node, clock, files, late).live(late);
  }

  private static NodeBuilder builder(NodePlan plan) {
    Workload workload = plan.file().workload();
    NodeBuilder builder =
        Certificates.builder(plan.certificates())
            .name(Ids.node(plan.index()))
            .zone("z" + plan.index() % workload.zones())
            .address(plan.addresses().get(plan.index()))
            .seeds(plan.addresses().subList(0, workload.nodes()).toArray(String[]::new))
            .dataFolder(plan.data())
            .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
            .messages(Barrier.Arrival.class, Crashes.Poison.class, Collector.Chunk.class)
            .messages(Courier.Chunk.class);
    if (workload.nodes() < COPIES) {
      builder.unsafeSingleCopy();
    }
    return builder.environment();
  }

  private void live(boolean late) throws IOException, InterruptedException {
    watchNodes();
    if (!late) {
      setUp();
    }
    double from = Math.max(-workload.warmup(), stage.clock().seconds());
    sampling.start("sampler", () -> sampler.run(from));
    sampling.start("open posts", traffic.crowd().posts()::sweep);
    traffic.start(from);
    if (traffic.moves().end().orElse(null) instanceof Event.Drain drain) {
      stage.clock().sleepUntil(drain.at());
      traffic.moves().dismissClients();
      stage.crew().stop();
      if (drain.restartAfter().isPresent()) {
        terminate();
      } else {
        leave(drain);
      }
    } else {
      finish();
    }
  }

  private void watchNodes() {
    Pid<Integer> watcher =
        stage
            .node()
            .spawn(
                (_, lost) -> {
                  if (lost >= 0 && !traffic.crowd().isOver()) {
                    files.accept(new Result.NodeDown(stage.clock().seconds(), lost));
                  }
                });
    stage
        .node()
        .cluster()
        .subscribe(
            watcher,
            event -> event instanceof NodeEvent.Down ? Ids.number(event.node().name()) : -1);
  }

  private void setUp() throws InterruptedException {
    var founders = IntStream.range(0, workload.nodes()).boxed().collect(Collectors.toSet());
    Barrier barrier = new Barrier(stage, founders, SET_UP_PATIENCE);
    new SetUp(stage, traffic, barrier).run();
    double seconds = ManagementFactory.getRuntimeMXBean().getUptime() / 1000.0;
    long heap = Sampler.liveHeapBytes();
    Instant ready = barrier.pass("ready");
    Instant start = Objects.requireNonNullElse(plan.start(), ready.plus(HEAD_START));
    if (ready.isAfter(start)) {
      throw new IllegalStateException(
          "The set-up ended at %s, after the start at %s. Start later".formatted(ready, start));
    }
    stage.clock().set(start, workload.warmup());
    files.accept(new Result.Ready(start, seconds, processes(), heap));
  }

  private void leave(Event.Drain drain) throws InterruptedException {
    CompletableFuture<Void> left = stage.node().leave();
    RunClock.await(left::isDone, duration(workload.end() - drain.at()).plus(SETTLE_PATIENCE));
    stopRecording();
    files.accept(new Result.Stopping(failures()));
    if (left.isDone()) {
      left.join();
      files.accept(new Result.Drained(stage.clock().seconds() - drain.at()));
    }
    stage.node().close();
  }

  /** As in a deployment, the JVM gets a real SIGTERM. */
  private void terminate() throws IOException, InterruptedException {
    stopRecording();
    files.accept(new Result.Stopping(failures()));
    new ProcessBuilder("sh", "-c", "kill -TERM " + ProcessHandle.current().pid()).start();
    Thread.sleep(SET_UP_PATIENCE); // The JVM ends once the node has drained and closed.
  }

  private void finish() throws IOException, InterruptedException {
    stage.clock().sleepUntil(workload.duration());
    for (Event.Fault fault : workload.events(Event.Fault.class)) {
      stage.clock().sleepUntil(fault.until() + AFTERMATH);
    }
    Barrier barrier = new Barrier(stage, workload.survivors(), SETTLE_PATIENCE.plus(HEAD_START));
    RunClock.await(this::isSettled, SETTLE_PATIENCE);
    // Another node may still have been posting, and none may go while another is still watching.
    barrier.tryPass("settled");
    RunClock.await(sampler::isQuiet, SETTLE_PATIENCE);
    List<String> violations = violations();
    stopRecording();
    barrier.tryPass("recorded");
    long outsideHeap = Sampler.bytesOutsideHeap();
    files.accept(
        new Result.Finished(processes(), Sampler.liveHeapBytes(), outsideHeap, violations));
    if (plan.collect()) {
      Collector.exchange(
          stage, new Barrier(stage, barrier.nodes(), SET_UP_PATIENCE), files.all(), plan.results());
    }
    new Barrier(stage, barrier.nodes(), FAREWELL_PATIENCE).tryPass("finished");
    Thread.sleep(HEAD_START); // The others may need this node's replicas to learn the same.
  }

  private boolean isSettled() {
    Crowd crowd = traffic.crowd();
    return stage.crew().isDone()
        && crowd.isSettled()
        && crowd.posts().isEmpty()
        && (crowd.requests().areAllAnswered()
            || stage.clock().seconds() > workload.duration() + AFTERMATH)
        && sampler.isQuiet()
        && crowd.misinformed().findAny().isEmpty();
  }

  private List<String> failures() {
    return Stream.of(stage.crew().failures(), sampling.failures(), traffic.moves().failures())
        .flatMap(List::stream)
        .toList();
  }

  private List<String> violations() {
    List<String> violations = new ArrayList<>(failures());
    long outside = traffic.crowd().all().filter(client -> !client.hasSignedIn()).count();
    if (outside > 0) {
      violations.add(outside + " sessions never signed in");
    }
    if (traffic.crowd().requests().listingsInVain() >= ENOUGH_LISTINGS) {
      violations.add("The members of a room were never listed");
    }
    List<Recorder> misinformed = traffic.crowd().misinformed().toList();
    if (!misinformed.isEmpty()) {
      Recorder one = misinformed.getFirst();
      int watched = stage.world().watchedBy(one.userNumber()).orElseThrow();
      violations.add(
          "P4: %d watchers of presence are wrong; %s sees %d sessions of user %d, who has %d"
              .formatted(
                  misinformed.size(),
                  one,
                  one.watchedSessions(),
                  watched,
                  stage.world().sessions(watched)));
    }
    return violations.stream().map(what -> "On node " + plan.index() + ": " + what).toList();
  }

  private void stopRecording() throws InterruptedException {
    stage.crew().stop();
    traffic.crowd().stopRecording();
    Thread.sleep(LAST_TURNS);
    sampling.stop();
    RunClock.await(sampling::isDone, SETTLE_PATIENCE);
    traffic.crowd().finish();
    stage.ledger().flush();
  }

  private long processes() {
    return traffic.crowd().all().count() + stage.chat().usersAndRooms();
  }

  private static Duration duration(double seconds) {
    return Duration.ofMillis(Math.round(seconds * 1000));
  }
}
