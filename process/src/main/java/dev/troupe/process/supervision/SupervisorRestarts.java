package dev.troupe.process.supervision;

import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.HostingEngine;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One supervisor's restarts: each is paid for from its limit, and shown to operators. */
final class SupervisorRestarts {
  private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);

  private final String name;
  private final RestartLimit limit;
  private final RestartBudget budget;

  SupervisorRestarts(String name, RestartLimit limit) {
    this.name = name;
    this.limit = limit;
    this.budget = new RestartBudget(limit);
  }

  /** See {@link RestartBudget#leaveOut}. */
  void leaveOut(long nanos) {
    budget.leaveOut(nanos);
  }

  /**
   * Counts a restart. If it is one too many, returns the reason that the supervisor must end with.
   *
   * @param loss see {@link RestartBudget#isLoss}
   * @param history the child's failures before this one
   */
  Optional<Reason> spend(
      Context<?> supervisor, Object child, Reason failure, boolean loss, Failures history) {
    long now = supervisor.processes().nanoTime();
    int inARow = history.countRestart(now, limit);
    if (loss ? budget.spendOnLoss(now, inARow) : budget.spend(now)) {
      ((HostingEngine) supervisor.processes()).restarts().add(name, child, failure);
      return Optional.empty();
    }
    // Reasons nest as the failure climbs the tree, so the root's names the first cause.
    String why =
        "Supervisor '%s' gave up after %s: child '%s' ended with %s"
            .formatted(name, limit, child, failure);
    LOG.error(why);
    AnyPid.of(supervisor.pid()).escalate();
    return Optional.of(new Reason.Shutdown(why));
  }
}
