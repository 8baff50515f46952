package dev.troupe.tidewire.lease;

/**
 * The news that a membership has ended.
 *
 * @param id is random, and tells a repeat of this news from a later end
 * @param leftAtMillis tells this membership from the user's others in that room
 */
public record End(String user, String room, long id, long leftAtMillis) {
  /** Stands for the time if the user was not in the room, as when a leave is sent again. */
  public static final long OF_NO_MEMBERSHIP = 0;
}
