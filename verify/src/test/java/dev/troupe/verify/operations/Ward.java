package dev.troupe.verify.operations;

import dev.troupe.names.Kept;
import dev.troupe.node.Node;
import dev.troupe.process.Pid;
import dev.troupe.verify.nodes.Console;
import dev.troupe.verify.nodes.NodeProgram;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** A node with one entity, which says where it runs, and with two tasks for a drain. */
final class Ward implements NodeProgram {
  @Override
  public void start(Node node, Console console) {
    Kept<Pid<String>> nurse =
        node.<Pid<String>>keepAlive("nurse", _ -> (_, caller) -> caller.send(node.id().name()))
            .get("ada");
    List<String> tasks = new CopyOnWriteArrayList<>();
    node.onDrain(
        () -> CompletableFuture.completedFuture(tasks.add("dismiss")), () -> tasks.add("admit"));
    node.onDrain(() -> CompletableFuture.completedFuture(tasks.add("close for good")));
    var meters = new SimpleMeterRegistry();
    node.metrics().bindTo(meters);

    console.on("tasks", _ -> tasks.toString());
    console.on(
        "gauge",
        name ->
            (int) meters.get(name.getFirst()).gauges().stream().mapToDouble(Gauge::value).sum());
    console.on("call", _ -> nodeOf(nurse));
    console.on(
        "move",
        to ->
            nurse
                .start()
                .thenCompose(_ -> nurse.moveTo(to.getFirst()))
                .exceptionally(_ -> false)
                .thenCompose(_ -> nodeOf(nurse)));
  }

  private static CompletableFuture<String> nodeOf(Kept<Pid<String>> entity) {
    return entity.<String>ask(caller -> caller, Duration.ofSeconds(5)).exceptionally(_ -> "none");
  }
}
