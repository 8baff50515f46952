/**
 * The record that decides a user's rooms, and the rules by which it changes. These are values, with
 * no clock and no I/O.
 *
 * <p>Invariant: each change raises the record's version by one, and alters a membership only if its
 * room has not been touched since its sender last showed that it was waiting.
 *
 * <p>Start at {@link dev.troupe.tidewire.stays.Stays}.
 */
package dev.troupe.tidewire.stays;
