/**
 * Turns the memberships of data folders up to format 8 into records. They were kept in shared
 * state, and in the notes of an entity for each user.
 *
 * <p>Invariant: a user without a record is neither read nor changed until all have been converted,
 * and nothing old is deleted until that is on disk. Each step can be repeated, so any node may be
 * killed at any time.
 *
 * <p>Start at {@link dev.troupe.tidewire.conversion.Conversion}.
 */
package dev.troupe.tidewire.conversion;
