package dev.troupe.node;

import dev.troupe.process.Processes;
import dev.troupe.process.Reason;
import dev.troupe.process.supervision.DynamicSupervisor;
import dev.troupe.process.supervision.DynamicSupervisorSpec;
import dev.troupe.process.supervision.Supervisor;
import dev.troupe.process.supervision.SupervisorSpec;
import java.time.Duration;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The tops of a node's supervision trees. The node is their parent: it ends if one gives up. */
final class Roots implements AutoCloseable {
  private static final Duration STOP_TIME = Duration.ofSeconds(30);

  private record Root(String name, Supplier<CompletableFuture<?>> stop) {}

  private final Processes processes;
  private final Lifetime lifetime;
  private final Deque<Root> roots = new ConcurrentLinkedDeque<>();

  Roots(Processes processes, Lifetime lifetime) {
    this.processes = processes;
    this.lifetime = lifetime;
  }

  Supervisor start(SupervisorSpec spec) {
    Supervisor root = Supervisor.startRoot(processes, spec, failNode(spec.name()));
    roots.push(new Root(spec.name(), root::stop));
    return root;
  }

  <K, M> DynamicSupervisor<K, M> start(DynamicSupervisorSpec<K, M> spec) {
    var root = DynamicSupervisor.startRoot(processes, spec, failNode(spec.name()));
    roots.push(new Root(spec.name(), root::stop));
    return root;
  }

  /** The longest that {@link #close} waits. */
  Duration patience() {
    return STOP_TIME.multipliedBy(roots.size());
  }

  @Override
  public void close() {
    for (Root root : roots) {
      // Stopping fails only if it is gone already.
      var gone = root.stop.get().exceptionally(_ -> null);
      Lifetime.await(gone, STOP_TIME, "Stopping supervisor '" + root.name + "'");
    }
  }

  private Consumer<Reason> failNode(String root) {
    return reason -> lifetime.fail("root supervisor '" + root + "' is down: " + reason, null);
  }
}
