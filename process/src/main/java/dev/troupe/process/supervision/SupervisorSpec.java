package dev.troupe.process.supervision;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;

/**
 * What a {@link Supervisor} keeps running, and how.
 *
 * @param name is for logs, and is the supervisor's id among its parent's children
 * @param children in the order in which they start
 * @param limit is shared by all children; restarting a group of them counts once
 * @param registered whether {@code name} is also its local name, for {@link Supervisor#find}
 */
public record SupervisorSpec(
    String name,
    Strategy strategy,
    List<ChildSpec> children,
    RestartLimit limit,
    Backoff backoff,
    AutoShutdown autoShutdown,
    boolean registered) {
  /** Checks that no two children share an id. */
  public SupervisorSpec {
    Objects.requireNonNull(name, "name");
    Objects.requireNonNull(strategy, "strategy");
    Objects.requireNonNull(limit, "limit");
    Objects.requireNonNull(backoff, "backoff");
    Objects.requireNonNull(autoShutdown, "autoShutdown");
    children = List.copyOf(children);
    var ids = new HashSet<String>();
    for (ChildSpec child : children) {
      if (!ids.add(child.id())) {
        throw new IllegalArgumentException(
            "Supervisor '%s' has two children with the id '%s'".formatted(name, child.id()));
      }
    }
  }

  /** A supervisor with {@link RestartLimit#DEFAULT} and no backoff. */
  public static SupervisorSpec of(String name, Strategy strategy, ChildSpec... children) {
    return new SupervisorSpec(
        name,
        strategy,
        List.of(children),
        RestartLimit.DEFAULT,
        Backoff.NONE,
        AutoShutdown.NEVER,
        false);
  }

  /** This supervisor, with another restart limit. */
  public SupervisorSpec withLimit(RestartLimit limit) {
    return new SupervisorSpec(name, strategy, children, limit, backoff, autoShutdown, registered);
  }

  /**
   * This supervisor, waiting before each restart. It answers requests meanwhile.
   *
   * <p>With it, a short outage of something that a child needs does not use up the limit; that gain
   * was not measured. It is off by default, as in OTP, because it delays every restart, and can let
   * a child fail for ever within the limit. Use it for a child that depends on a database or the
   * like ({@code journal/supervising-many-children.md}).
   */
  public SupervisorSpec withBackoff(Backoff backoff) {
    return new SupervisorSpec(name, strategy, children, limit, backoff, autoShutdown, registered);
  }

  /** This supervisor, ending with its significant children. */
  public SupervisorSpec withAutoShutdown(AutoShutdown autoShutdown) {
    return new SupervisorSpec(name, strategy, children, limit, backoff, autoShutdown, registered);
  }

  /** This supervisor, holding its name on its node. */
  public SupervisorSpec asRegistered() {
    return new SupervisorSpec(name, strategy, children, limit, backoff, autoShutdown, true);
  }

  void checkAdmits(ChildSpec child) {
    if (child.significant() && autoShutdown == AutoShutdown.NEVER) {
      throw new IllegalArgumentException(
          "Child '%s' is significant, so supervisor '%s' needs withAutoShutdown(...)"
              .formatted(child.id(), name));
    }
  }
}
