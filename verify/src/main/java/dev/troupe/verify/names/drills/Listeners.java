package dev.troupe.verify.names.drills;

import dev.troupe.cluster.NodeEvent;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Placement;
import dev.troupe.node.Node;
import dev.troupe.process.Pid;
import dev.troupe.process.WorkClass;
import dev.troupe.topics.EntityTopics;
import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import dev.troupe.verify.nodes.Console;
import dev.troupe.verify.nodes.NodeProgram;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Kept rooms with topics, and a process for each subscription. The command {@code tally} gives how
 * often one has turned live, how often one has been suspended, and when the last turned live.
 */
final class Listeners implements NodeProgram {
  private final AtomicInteger live = new AtomicInteger();
  private final AtomicInteger suspended = new AtomicInteger();
  private final AtomicLong lastLive = new AtomicLong();

  @Override
  public void start(Node node, Console console) {
    EntityTopics<String, String> rooms =
        node.entityTopics("room", String.class, _ -> (_, _) -> {}, KeepAliveOptions.DEFAULT);
    console.on(
        "start",
        bounds ->
            CompletableFuture.allOf(
                ids(bounds)
                    .map(id -> rooms.entities().get(id).start(Placement.NEAR_CALLER))
                    .toArray(CompletableFuture[]::new)));
    console.on(
        "subscribe",
        bounds -> {
          subscribe(node, rooms, bounds);
          return true;
        });
    console.on(
        "subscribe-after-a-death",
        bounds -> {
          Pid<NodeEvent> lookout =
              node.spawn(
                  (_, event) -> {
                    if (event instanceof NodeEvent.Down) {
                      WorkClass.RECOVERY.run(() -> subscribe(node, rooms, bounds));
                    }
                  });
          node.cluster().subscribe(lookout, Function.identity());
          return true;
        });
    console.on("tally", _ -> live + " " + suspended + " " + lastLive);
  }

  private void subscribe(Node node, EntityTopics<String, String> rooms, List<String> bounds) {
    ids(bounds)
        .forEach(
            id -> {
              Pid<Event<String>> listener = node.spawn((_, event) -> count(event));
              rooms.get(id).subscribe(listener, From.now(), Function.identity());
            });
  }

  private void count(Event<String> event) {
    if (event instanceof Event.Live) {
      lastLive.set(System.nanoTime());
      live.incrementAndGet();
    } else if (event instanceof Event.Suspended) {
      suspended.incrementAndGet();
    }
  }

  private static Stream<String> ids(List<String> bounds) {
    return IntStream.range(Integer.parseInt(bounds.get(0)), Integer.parseInt(bounds.get(1)))
        .mapToObj(Integer::toString);
  }
}
