package dev.troupe.tidewire.lease;

/**
 * The news that a membership has ended.
 *
 * @param id is random, and tells a repeat of this news from a later end
 */
public record End(String user, String room, long id) {}
