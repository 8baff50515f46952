/**
 * The half of the check that runs inside sessions, for every delivery.
 *
 * <p>The offsets of an epoch have no holes, and a post's tag vouches for its text. So a client
 * needs to remember only its position in each room to see a post that is dropped, doubled, swapped
 * or changed in between. What is missing <em>before</em> the first or <em>after</em> the last only
 * the posters know: that is left to the audit, through the ledger.
 */
package dev.troupe.tidewire.witness;
