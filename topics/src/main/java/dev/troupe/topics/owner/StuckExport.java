package dev.troupe.topics.owner;

import dev.troupe.topics.Position;
import java.time.Duration;

/**
 * A topic whose export does not get on.
 *
 * @param topic its kind and its id
 * @param next the first message that has yet to be exported
 * @param cause in words for an operator
 */
public record StuckExport(String topic, Position next, String cause, Duration since) {}
