package dev.troupe.state.repair;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.process.NodeId;
import dev.troupe.state.message.Holding;
import dev.troupe.state.message.StateMessage;
import dev.troupe.state.message.StateMessage.Census;
import dev.troupe.state.message.StateMessage.Covered;
import dev.troupe.state.message.StateMessage.Holdings;
import dev.troupe.state.message.StateMessage.Offers;
import dev.troupe.state.message.StateMessage.Pull;
import dev.troupe.state.message.StateMessage.Supplies;
import dev.troupe.state.store.Supply;
import java.time.Duration;
import java.util.List;

/** Sends repair's messages on their own lane, and counts their bytes. */
public final class RepairTraffic {
  private static final int HOLDING_BYTES = 16;
  private static final long BUSY_FOR = Duration.ofSeconds(2).toNanos();

  private final Host<StateMessage> host;
  private volatile long sentBytes;
  private volatile long repairedBytes;
  private long busyUntil;

  /** With nothing counted yet. */
  public RepairTraffic(Host<StateMessage> host) {
    this.host = host;
    busyUntil = host.nanoTime();
  }

  /** All that was sent. Thread-safe. */
  public long sentBytes() {
    return sentBytes;
  }

  /** The rows that arrived and were news. Thread-safe. */
  public long repairedBytes() {
    return repairedBytes;
  }

  void send(NodeId to, StateMessage message) {
    if (host.send(to, Lane.REPAIR, message)) {
      sentBytes = sentBytes + bytes(message);
    }
  }

  /** An answer that could not hold all that was asked for means that a replica is far behind. */
  void noteSupplies(List<Supply> supplies) {
    if (supplies.stream()
        .anyMatch(supply -> !supply.complete() && supply.toOutline().length() == 0)) {
      busyUntil = host.nanoTime() + BUSY_FOR;
    }
  }

  /** Whether this node is filling a replica or being filled, so that tidying up should wait. */
  boolean isBusy() {
    return host.nanoTime() - busyUntil < 0;
  }

  void countRepaired(int bytes) {
    repairedBytes = repairedBytes + bytes;
  }

  private static int bytes(List<Holding> holdings) {
    return holdings.stream()
        .mapToInt(holding -> HOLDING_BYTES + holding.writers().size() * Long.BYTES)
        .sum();
  }

  private static int bytes(StateMessage message) {
    return switch (message) {
      case Offers(var holdings) -> bytes(holdings);
      case Holdings(var _, var _, var holdings) -> bytes(holdings);
      case Covered(var _, var _, var holdings) -> bytes(holdings);
      case Census(var shards) -> shards.size() * Integer.BYTES;
      case Pull(var wants, var _) -> wants.stream().mapToInt(Pull.Want::bytes).sum();
      case Supplies(var _, var _, var _, var supplies, var _) ->
          supplies.stream()
              .mapToInt(
                  supply -> HOLDING_BYTES + supply.facts().bytes() + supply.toOutline().length())
              .sum();
      default -> throw new IllegalArgumentException("Repair does not send " + message);
    };
  }
}
