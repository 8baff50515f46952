package dev.troupe.process.supervision;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Launch;
import dev.troupe.process.SpawnOptions;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Function;

/**
 * What a {@link DynamicSupervisor} keeps running, and how.
 *
 * @param name its local name, and its id among its parent's children
 * @param limit on the restarts of all children together. Past it, the supervisor gives up.
 * @param maxChildren further starts are refused
 * @param <K> what a child is made from and found by. Its {@code equals} must never change.
 * @param <M> the messages that the children accept
 */
public record DynamicSupervisorSpec<K, M>(
    String name,
    Launcher<K, M> launcher,
    ChildPolicy policy,
    RestartLimit limit,
    int maxChildren,
    ChildListener<K, M> listener) {
  /** Spawns a child. It runs in the supervisor, so slow work belongs in the child's start. */
  @FunctionalInterface
  public interface Launcher<K, M> {
    /** Returns the result of {@code supervisor.launch}, with a <b>link</b> among the options. */
    Launch<M> launch(Context<?> supervisor, K key) throws Exception;
  }

  /** Checks the bound. */
  public DynamicSupervisorSpec {
    Objects.requireNonNull(name, "name");
    Objects.requireNonNull(launcher, "launcher");
    Objects.requireNonNull(policy, "policy");
    Objects.requireNonNull(limit, "limit");
    Objects.requireNonNull(listener, "listener");
    if (maxChildren < 1) {
      throw new IllegalArgumentException("maxChildren must be positive, not " + maxChildren);
    }
  }

  /**
   * Up to a million children with {@link ChildPolicy#DEFAULT}, which together may be restarted
   * 10,000 times in ten seconds.
   */
  public static <K, M> DynamicSupervisorSpec<K, M> of(
      String name, Function<K, ? extends Behavior<M>> behavior) {
    return launching(
        name, (parent, key) -> parent.launch(behavior.apply(key), SpawnOptions.LINKED));
  }

  /** Like {@link #of}, for children that need a name or a mailbox limit. */
  public static <K, M> DynamicSupervisorSpec<K, M> launching(String name, Launcher<K, M> launcher) {
    var limit = new RestartLimit(10_000, Duration.ofSeconds(10));
    return new DynamicSupervisorSpec<>(
        name, launcher, ChildPolicy.DEFAULT, limit, 1_000_000, new ChildListener<K, M>() {});
  }

  /** This supervisor, treating each child differently. */
  public DynamicSupervisorSpec<K, M> withPolicy(ChildPolicy policy) {
    return new DynamicSupervisorSpec<>(name, launcher, policy, limit, maxChildren, listener);
  }

  /** This supervisor, with another limit for all children together. */
  public DynamicSupervisorSpec<K, M> withLimit(RestartLimit limit) {
    return new DynamicSupervisorSpec<>(name, launcher, policy, limit, maxChildren, listener);
  }

  /** This supervisor, with room for another number of children. */
  public DynamicSupervisorSpec<K, M> withMaxChildren(int maxChildren) {
    return new DynamicSupervisorSpec<>(name, launcher, policy, limit, maxChildren, listener);
  }

  /** This supervisor, reporting to {@code listener}. */
  public DynamicSupervisorSpec<K, M> withListener(ChildListener<K, M> listener) {
    return new DynamicSupervisorSpec<>(name, launcher, policy, limit, maxChildren, listener);
  }
}
