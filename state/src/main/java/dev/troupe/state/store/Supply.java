package dev.troupe.state.store;

import dev.troupe.process.Bytes;
import dev.troupe.state.fact.Delta;

/**
 * Facts that another replica lacks.
 *
 * @param complete whether these are all of them
 * @param hash of the supplier's ledger at that moment
 * @param toOutline the bits of the {@linkplain dev.troupe.state.fact.Digest buckets} that the other
 *     replica has to outline before it can get the rest
 */
public record Supply(Delta facts, boolean complete, long hash, Bytes toOutline) {
  /** For a replica whose outline was enough. */
  public Supply(Delta facts, boolean complete, long hash) {
    this(facts, complete, hash, Bytes.EMPTY);
  }
}
