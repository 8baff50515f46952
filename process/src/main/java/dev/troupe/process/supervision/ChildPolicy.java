package dev.troupe.process.supervision;

import dev.troupe.process.Reason;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * How a {@link DynamicSupervisor} treats each of its children.
 *
 * @param restart which deaths lead to a restart: a {@link Restart}, or a rule of your own
 * @param limit for each child on its own. Past it, that child is given up and the others go on.
 * @param startTimeout how long {@code onStart} may take before the child is killed
 * @param shutdown how long a child may take to obey {@link Reason#SHUTDOWN} before it is killed;
 *     zero kills it straight away
 */
public record ChildPolicy(
    Predicate<Reason> restart,
    RestartLimit limit,
    Backoff backoff,
    Duration startTimeout,
    Duration shutdown) {
  /** Transient; 5 restarts a minute, after 10 ms up to 1 s; 5 s to start and to stop. */
  public static final ChildPolicy DEFAULT =
      new ChildPolicy(
          Restart.TRANSIENT,
          new RestartLimit(5, Duration.ofMinutes(1)),
          Backoff.between(Duration.ofMillis(10), Duration.ofSeconds(1)),
          ChildSpec.WORKER_TIMEOUT,
          ChildSpec.WORKER_TIMEOUT);

  /** Checks the timeouts. */
  public ChildPolicy {
    Objects.requireNonNull(restart, "restart");
    Objects.requireNonNull(limit, "limit");
    Objects.requireNonNull(backoff, "backoff");
    if (!startTimeout.isPositive() || shutdown.isNegative()) {
      throw new IllegalArgumentException(
          "A child needs a positive time to start and 0 or more to stop, not %s and %s"
              .formatted(startTimeout, shutdown));
    }
  }

  /** This policy, restarting after other deaths. */
  public ChildPolicy withRestart(Predicate<Reason> restart) {
    return new ChildPolicy(restart, limit, backoff, startTimeout, shutdown);
  }

  /** This policy, with another limit for each child. */
  public ChildPolicy withLimit(RestartLimit limit) {
    return new ChildPolicy(restart, limit, backoff, startTimeout, shutdown);
  }

  /** This policy, with another wait before each restart. */
  public ChildPolicy withBackoff(Backoff backoff) {
    return new ChildPolicy(restart, limit, backoff, startTimeout, shutdown);
  }

  /** This policy, with another time to start. */
  public ChildPolicy withStartTimeout(Duration startTimeout) {
    return new ChildPolicy(restart, limit, backoff, startTimeout, shutdown);
  }

  /** This policy, with another time to stop. */
  public ChildPolicy withShutdown(Duration shutdown) {
    return new ChildPolicy(restart, limit, backoff, startTimeout, shutdown);
  }
}
