package dev.troupe.state.store;

import dev.troupe.state.fact.Delta;

/**
 * Facts that another replica lacks.
 *
 * @param complete whether these are all of them
 * @param hash of the supplier's ledger at that moment
 */
public record Supply(Delta facts, boolean complete, long hash) {}
