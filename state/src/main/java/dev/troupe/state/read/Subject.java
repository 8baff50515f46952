package dev.troupe.state.read;

import dev.troupe.process.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * What is followed: the rows within a place.
 *
 * @param replica the only node to take them from, if any
 */
public record Subject(String key, Bytes scope, @Nullable String replica) {}
