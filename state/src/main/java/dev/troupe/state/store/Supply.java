package dev.troupe.state.store;

import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Delta;
import java.util.List;

/**
 * Facts that another replica lacks.
 *
 * @param complete whether these are all of them
 * @param hash of the supplier's causal context at that moment
 * @param toOutline the bits of the {@linkplain dev.troupe.state.crdt.OutlineDigest buckets} that
 *     the other replica has to outline before it can get the rest
 */
public record Supply(Delta facts, boolean complete, long hash, Bytes toOutline) {
  private static final int MOST_BYTES = 2 << 20;

  /** For a replica whose outline was enough. */
  public Supply(Delta facts, boolean complete, long hash) {
    this(facts, complete, hash, Bytes.EMPTY);
  }

  /** Whether so many rows are enough for a {@linkplain Delta#weight weight}, or for a message. */
  public static boolean isFull(int rows, int bytes, int weight) {
    return Delta.weight(rows, bytes) >= weight || bytes >= MOST_BYTES;
  }

  /** The same for some supplies together. */
  public static boolean areFull(List<Supply> supplies, int weight) {
    return isFull(
        supplies.stream().mapToInt(supply -> supply.facts.weight()).sum(),
        supplies.stream().mapToInt(supply -> supply.facts.bytes()).sum(),
        weight);
  }
}
