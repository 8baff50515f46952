package dev.troupe.state.replica;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.state.peer.OnDemandTimer;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Keeps room in memory for a burst of writes or a heal, by moving the oldest rows to the table. Its
 * commits also take the fences over many rows further, while nothing else is written.
 */
public final class Settler {
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);
  private static final Duration WHILE_FENCES_ARE_UNFINISHED = Duration.ofMillis(10);
  private static final int WEIGHT = 512;

  private record Left(boolean isCrowded, boolean hasUnfinishedFences) {}

  private final JobQueue line;
  private final BooleanSupplier isRepairing;
  private final OnDemandTimer nextLook;
  private final OnDemandTimer nextStep;

  /** It waits its turn among the clients, and keeps its syncs out of the way of a heal. */
  public Settler(Host<?> host, StoreQueue queue, BooleanSupplier isRepairing) {
    this.isRepairing = isRepairing;
    line = queue.clients();
    nextLook = new OnDemandTimer(host, BETWEEN_LOOKS, this::settle);
    nextStep = new OnDemandTimer(host, WHILE_FENCES_ARE_UNFINISHED, this::settle);
  }

  /** Sets the first look. */
  public void start() {
    nextLook.set();
  }

  private void settle() {
    boolean mayMove = !isRepairing.getAsBoolean();
    line.change(
        WEIGHT,
        store -> new Left(mayMove && store.settle(), store.hasUnfinishedFences()),
        this::settled,
        nextLook::set);
  }

  private void settled(Left left) {
    if (left.isCrowded) {
      settle();
    } else if (left.hasUnfinishedFences) {
      nextStep.set();
    } else {
      nextLook.set();
    }
  }
}
