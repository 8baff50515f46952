package dev.troupe.names.simulation;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.names.keeping.Worker;
import dev.troupe.names.lock.Hold;
import dev.troupe.names.protocol.NamesProtocol;
import dev.troupe.process.Reason;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Stands in for a process, with the same check of its hold that the runtime makes. */
class Puppet implements Worker {
  final String name;
  final SimulatedNode node;
  final NamesProtocol protocol;
  private final Stage stage;
  private final long number;
  private final BiConsumer<Puppet, Reason> onDeath;
  private @Nullable Hold hold;
  private boolean alive = true;

  Puppet(Stage stage, SimulatedNode node, String name, BiConsumer<Puppet, Reason> onDeath) {
    this.stage = stage;
    this.node = node;
    this.name = name;
    this.onDeath = onDeath;
    protocol = node.part(NamesProtocol.class);
    number = stage.nextNumber();
  }

  /** From now on it acts under its name. */
  final void begin(Hold hold) {
    this.hold = hold;
    stage.enter(this);
  }

  final void resign() {
    hold = null;
    stage.exit(this);
  }

  /** Whether the runtime would let it handle a message, were its node to run this instant. */
  final boolean mayAct() {
    return isAlive() && hold != null && protocol.holder.isValid(hold);
  }

  @Override
  public final long number() {
    return number;
  }

  @Override
  public final boolean isAlive() {
    return alive && node.isRunning();
  }

  @Override
  public final void evict(Reason reason) {
    if (isAlive()) {
      alive = false;
      stage.onDeath(this, reason);
      protocol.site.soon(() -> onDeath.accept(this, reason));
    }
  }

  @Override
  public final boolean wasDisplaced() {
    return false;
  }

  @Override
  public final void stopAfterBacklog(Reason reason) {
    protocol.site.retry(3, () -> evict(reason));
  }

  @Override
  public final int countIdleness() {
    return 1;
  }

  @Override
  public final String toString() {
    return "process %d of %s as '%s'".formatted(number, node, name);
  }
}
