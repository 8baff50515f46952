package dev.troupe.tidewire.chat;

/**
 * What a room publishes.
 *
 * @param tag that of the request which made it
 */
public record Post(String author, String text, long tag) {}
