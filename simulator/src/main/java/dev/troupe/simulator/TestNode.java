package dev.troupe.simulator;

import dev.troupe.cluster.simulation.SimulatedProcesses;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.log.runtime.LogService;
import dev.troupe.log.simulation.SavingNode;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.node.Node;
import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import dev.troupe.process.Script;
import dev.troupe.process.supervision.DynamicSupervisor;
import dev.troupe.process.supervision.DynamicSupervisorSpec;
import dev.troupe.process.supervision.Supervisor;
import dev.troupe.process.supervision.SupervisorSpec;
import dev.troupe.topics.Retention;
import dev.troupe.topics.runtime.TopicsService;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One start of a simulated node, with the parts that a real one has. */
final class TestNode {
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(10);

  /** The process in which an action runs. */
  private static final ScopedValue<Context<?>> ACTING = ScopedValue.newInstance();

  private final Simulation simulation;
  private final WholeNode whole;
  private final List<Object> parts;
  private final List<Supplier<?>> drainTasks = new ArrayList<>();
  private final Node node;

  TestNode(Simulation simulation, WholeNode whole) {
    this.simulation = simulation;
    this.whole = whole;
    var processes = whole.simulated().part(SimulatedProcesses.class);
    LogService log = SavingNode.install(simulation, whole);
    var topics =
        new TopicsService(
            processes.engine(),
            whole.simulated().streams(),
            whole.simulated()::view,
            processes.remote().codec(),
            whole.resources(),
            () -> log,
            Retention.DEFAULT,
            simulation.random()::nextLong,
            () -> simulation.now() / 1_000_000);
    topics.dateBy(log);
    parts = List.of(whole.processes(), whole.names(), log, topics);
    node =
        (Node)
            Proxy.newProxyInstance(
                Node.class.getClassLoader(), new Class<?>[] {Node.class}, this::invoke);
  }

  /** If the caller is an action, blocks it in virtual time until the future is done. */
  static boolean awaitInAnAction(CompletableFuture<?> future, Duration timeout) {
    if (ACTING.isBound()) {
      SimulatedProcesses.join(ACTING.get(), future, timeout);
    }
    return ACTING.isBound();
  }

  Node asNode() {
    return node;
  }

  boolean isRunning() {
    return whole.simulated().isRunning();
  }

  boolean isReady() {
    return isRunning() && whole.isReady();
  }

  /** The future completes when the action has returned. */
  <T> CompletableFuture<?> spawn(TestCluster.Action<T> action, T argument) {
    var returned = new CompletableFuture<Boolean>();
    Script<Object> script =
        self -> {
          try {
            ScopedValue.where(ACTING, self)
                .call(
                    () -> {
                      action.run(argument);
                      return returned.complete(true);
                    });
          } catch (Throwable failure) { // It would only end this process.
            simulation.fail(failure);
          }
        };
    whole.processes().spawn(script);
    return returned;
  }

  /** A method that a node inherits goes to the part with that interface, so none is listed here. */
  private @Nullable Object invoke(Object proxy, Method method, Object[] arguments)
      throws Throwable {
    Class<?> owner = method.getDeclaringClass();
    for (Object part : parts) {
      if (owner != Object.class && owner.isInstance(part)) {
        try {
          return method.invoke(part, arguments);
        } catch (InvocationTargetException thrown) {
          throw thrown.getTargetException();
        }
      }
    }
    return switch (method.getName()) {
      case "cluster" -> whole.cluster();
      case "state" -> whole.state();
      case "supervise" -> supervise(arguments[0]);
      case "isReady" -> isReady();
      case "awaitReady" -> awaitReady((Duration) arguments[0]);
      case "onDrain" -> drainTasks.add((Supplier<?>) arguments[0]);
      case "drain" -> drain();
      case "whenStopped" -> new CompletableFuture<Void>(); // A node that is killed runs nothing.
      case "equals" -> proxy == arguments[0];
      case "hashCode" -> whole.simulated().id().hashCode();
      case "toString" -> "Node " + whole;
      default ->
          throw new UnsupportedOperationException(
              "A simulated node has no " + method.getName() + "(). Test that on a LocalCluster");
    };
  }

  private Object supervise(Object spec) {
    return spec instanceof DynamicSupervisorSpec<?, ?> dynamic
        ? DynamicSupervisor.startRoot(whole.processes(), dynamic, this::onRootDown)
        : Supervisor.startRoot(whole.processes(), (SupervisorSpec) spec, this::onRootDown);
  }

  private void onRootDown(Reason reason) {
    simulation.fail(new AssertionError("A root supervisor of " + whole + " is down: " + reason));
  }

  private Node awaitReady(Duration timeout) {
    for (Duration left = timeout; !isReady(); left = left.minus(BETWEEN_LOOKS)) {
      if (!left.isPositive()) {
        throw new IllegalStateException(whole + " is not ready after " + timeout);
      }
      whole.processes().sleep(BETWEEN_LOOKS);
    }
    return node;
  }

  private CompletableFuture<Void> drain() {
    return CompletableFuture.allOf(
        Stream.concat(Stream.of(whole.drain()), drainTasks.stream().map(Supplier::get))
            .toArray(CompletableFuture<?>[]::new));
  }
}
