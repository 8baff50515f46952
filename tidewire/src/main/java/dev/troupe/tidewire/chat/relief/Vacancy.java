package dev.troupe.tidewire.chat.relief;

/**
 * What a node that takes clients tells one that is pressed.
 *
 * @param waitMillis what a new client would have to wait there
 * @param signInsASecond the asker's part of its room
 */
public record Vacancy(long waitMillis, int signInsASecond) {}
