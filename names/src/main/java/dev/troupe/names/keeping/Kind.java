package dev.troupe.names.keeping;

import dev.troupe.names.Escalation;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.process.supervision.RestartBudget;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** A kind of kept process that this node has declared. */
public final class Kind {
  final String name;
  final KeepAliveOptions options;
  final Worker.Factory factory;
  final Consumer<Escalation> owner;
  final AtomicInteger running = new AtomicInteger();
  RestartBudget budget;

  public Kind(
      String name, KeepAliveOptions options, Worker.Factory factory, Consumer<Escalation> owner) {
    this.name = name;
    this.options = options;
    this.factory = factory;
    this.owner = owner;
    budget = new RestartBudget(options.limitForAll());
  }

  /** How many run on this node. Thread-safe. */
  public int running() {
    return running.get();
  }
}
