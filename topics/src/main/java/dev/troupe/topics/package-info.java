/**
 * Topics. A subscriber gets every message of a topic once and in order, or a {@link
 * dev.troupe.topics.Event.Gap} before the hole, whatever fails. Start at {@link
 * dev.troupe.topics.PubSub}.
 */
package dev.troupe.topics;
