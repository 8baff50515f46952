package dev.troupe.cluster.simulation;

import dev.troupe.cluster.remote.RemoteProcesses;
import dev.troupe.process.Context;
import dev.troupe.process.MailboxLimit;
import dev.troupe.process.runtime.Engine;
import dev.troupe.process.runtime.EngineSettings;
import dev.troupe.process.schedule.Wait;
import dev.troupe.process.spi.AnyPid;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The real engine and the real remote pids of a simulated node. */
public record SimulatedProcesses(Engine engine, RemoteProcesses remote) {
  private static final long MAILBOX_BUDGET_BYTES = 256 << 20;

  /** Gives a booting node its processes, which {@link SimulatedNode#part} finds later. */
  public static SimulatedProcesses install(Simulation simulation, SimulatedNode node) {
    Engine engine =
        Engine.start(
            new EngineSettings(node.id(), 1, MailboxLimit.DEFAULT, MAILBOX_BUDGET_BYTES),
            new SimulatedClock(simulation, node),
            new SimulatedScheduler(simulation, node));
    var remote =
        new RemoteProcesses(engine, node.tcp.streamManager, () -> node.view().orElse(null));
    return node.attach(new SimulatedProcesses(engine, remote));
  }

  /** Blocks a process, in simulated time, until a future is done. */
  public static <T> T join(Context<?> self, CompletableFuture<T> future, Duration timeout) {
    var done = new Wait();
    var _ = future.whenComplete((_, _) -> done.open());
    AnyPid.of(self.pid()).engine().await(done, timeout.toNanos());
    Violation.check(future.isDone(), "%s has waited %s for a future", self.pid(), timeout);
    return future.join();
  }
}
