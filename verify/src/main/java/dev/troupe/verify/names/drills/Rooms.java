package dev.troupe.verify.names.drills;

import dev.troupe.cluster.NodeEvent;
import dev.troupe.names.Escalation;
import dev.troupe.names.KeepAlive;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.node.Node;
import dev.troupe.node.NodeBuilder;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Script;
import dev.troupe.process.SpawnOptions;
import dev.troupe.verify.nodes.Console;
import dev.troupe.verify.nodes.NodeProgram;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Kept rooms with numbers for ids, each with two linked helpers. Its events are {@code started
 * ID...}, {@code heard ID TALKER FIRST LAST TIME}, {@code down NODE} and {@code escalated ID}.
 */
final class Rooms implements NodeProgram {
  sealed interface Request {}

  /** The talker's message of that number to this room. */
  record Say(String talker, int number) implements Request {}

  /** Report what you have heard. */
  record Tally(Pid<Boolean> replyTo) implements Request {}

  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Behavior<String> HELPER = (_, _) -> {};

  private final BlockingQueue<String> started = new LinkedBlockingQueue<>();
  private final AtomicBoolean hushed = new AtomicBoolean();
  private final CompletableFuture<String> said = new CompletableFuture<>();

  @Override
  public void configure(NodeBuilder builder) {
    builder.messages(Request.class);
  }

  @Override
  public void start(Node node, Console console) {
    Pid<Escalation> owner = node.spawn((_, given) -> console.report("escalated " + given.id()));
    Pid<NodeEvent> lookout = node.spawn((_, event) -> report(event, console));
    node.cluster().subscribe(lookout, Function.identity());
    KeepAlive<Request> rooms =
        node.keepAlive(
            "room", id -> new Room(id, console), KeepAliveOptions.DEFAULT.withOwner(owner));
    Thread.ofPlatform().daemon().start(() -> reportStarts(console));

    console.on("count", _ -> rooms.localCount());
    console.on(
        "start", ids -> all(range(rooms, ids).map(room -> room.start(Placement.NEAR_CALLER))));
    console.on("stop", ids -> all(range(rooms, ids).map(Kept::stop)));
    console.on("tally", ids -> all(range(rooms, ids).map(room -> room.ask(Tally::new, PATIENCE))));
    console.on(
        "watch",
        ids -> range(rooms, ids).map(room -> node.spawn(new Watcher(room))).toList().size());
    console.on(
        "talk",
        ids -> node.spawn(Script.<String>of(self -> talk(self, range(rooms, ids).toList()))));
    console.on(
        "hush",
        _ -> {
          hushed.set(true);
          return said;
        });
  }

  /** Sends to every room in turn, and in the end tells its name and how many each room is owed. */
  private void talk(Context<String> self, List<Kept<Request>> rooms) {
    String talker = self.pid().node().toString();
    int rounds = 0;
    while (!hushed.get()) {
      var say = new Say(talker, ++rounds);
      rooms.forEach(room -> room.send(say));
      self.processes().sleep(Duration.ofMillis(10));
    }
    said.complete(talker + " " + rounds);
  }

  private void reportStarts(Console console) {
    try {
      while (true) {
        List<String> ids = new ArrayList<>(List.of(started.take()));
        started.drainTo(ids);
        console.report("started " + String.join(" ", ids));
        Thread.sleep(10);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static void report(NodeEvent event, Console console) {
    if (event instanceof NodeEvent.Down down) {
      console.report("down " + down.node().name());
    }
  }

  private static Stream<Kept<Request>> range(KeepAlive<Request> rooms, List<String> bounds) {
    return IntStream.range(Integer.parseInt(bounds.get(0)), Integer.parseInt(bounds.get(1)))
        .mapToObj(id -> rooms.get(Integer.toString(id)));
  }

  private static CompletableFuture<Void> all(Stream<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new));
  }

  /** Monitors a room for ever, as its members would. */
  private record Watcher(Kept<Request> room) implements Behavior<String> {
    @Override
    public void onStart(Context<String> self) {
      self.monitor(room);
    }

    @Override
    public void onDown(Context<String> self, Down down) {
      self.monitor(room);
    }

    @Override
    public void onMessage(Context<String> self, String message) {}
  }

  /** Reports each unbroken run of numbers that it has heard from a talker. */
  private final class Room implements Behavior<Request> {
    private record Run(int first, int last) {}

    private final String id;
    private final Console console;
    private final Map<String, Run> runs = new HashMap<>(0);

    Room(String id, Console console) {
      this.id = id;
      this.console = console;
    }

    @Override
    public void onStart(Context<Request> self) {
      self.spawn(HELPER, SpawnOptions.LINKED);
      self.spawn(HELPER, SpawnOptions.LINKED);
      started.add(id);
    }

    @Override
    public void onMessage(Context<Request> self, Request request) {
      switch (request) {
        case Say(String talker, int number) -> {
          Run run = runs.get(talker);
          if (run != null && run.last() + 1 != number) {
            report();
            run = null;
          }
          runs.put(talker, new Run(run == null ? number : run.first(), number));
        }
        case Tally(var replyTo) -> {
          report();
          replyTo.send(true);
        }
      }
    }

    @Override
    public void onStop(Context<Request> self, Reason reason) {
      report();
    }

    private void report() {
      runs.forEach(
          (talker, run) ->
              console.report(
                  "heard %s %s %d %d %d"
                      .formatted(id, talker, run.first(), run.last(), System.nanoTime())));
      runs.clear();
    }
  }
}
