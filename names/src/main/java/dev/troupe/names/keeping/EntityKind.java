package dev.troupe.names.keeping;

import dev.troupe.names.Escalation;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.resource.Resource;
import dev.troupe.names.wire.NamesAnswer;
import dev.troupe.process.Reason;
import dev.troupe.process.supervision.RestartBudget;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A kind of kept process that this node has declared. */
public final class EntityKind {
  final String name;
  final KeepAliveOptions options;
  final EntityProcess.Factory factory;

  /** Null unless each name of this kind has a resource. */
  final Resource.@Nullable Factory<?> resources;

  final Map<String, Reason> givenUp = new ConcurrentHashMap<>();
  final AtomicInteger running = new AtomicInteger();
  RestartBudget budget;

  /**
   * Null unless it has passed its limit for all, and some of its processes are yet to be given up.
   */
  @Nullable KindSweep sweep;

  private final Consumer<Escalation> owner;
  private final AtomicLong escalations = new AtomicLong();

  public EntityKind(
      String name,
      KeepAliveOptions options,
      EntityProcess.Factory factory,
      Resource.@Nullable Factory<?> resources,
      Consumer<Escalation> owner) {
    this.name = name;
    this.options = options;
    this.factory = factory;
    this.resources = resources;
    this.owner = owner;
    budget = new RestartBudget(options.limitForAll());
  }

  /** How many run on this node. Thread-safe. */
  public int running() {
    return running.get();
  }

  /** The ids of those on this node that were given up and are still down, and why. Thread-safe. */
  public Map<String, Reason> givenUp() {
    return Collections.unmodifiableMap(givenUp);
  }

  /** How often one has been given up on this node. Thread-safe. */
  public long escalations() {
    return escalations.get();
  }

  /** Whether no other node still needs something from this kind's resources here. */
  boolean isDrained() {
    return resources == null || resources.isDrained();
  }

  boolean storesStarts() {
    return !startsOnDemand() && (resources == null || resources.storesStarts());
  }

  boolean startsOnDemand() {
    return options.onDemand();
  }

  void onGivenUp(String id, Reason reason) {
    givenUp.put(id, NamesAnswer.GivenUp.shorten(reason));
    escalations.incrementAndGet();
    owner.accept(new Escalation(name, id, reason));
  }
}
