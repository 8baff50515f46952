/**
 * The chat service: one process for each session, user and room. A post travels {@code session ->
 * room -> each member's forwarder -> each of that member's sessions}.
 *
 * <p>Invariant: a client gets every post of its rooms once and in order, or a {@link
 * dev.troupe.topics.Event.Gap} before the hole, and none from before its user joined. {@link
 * dev.troupe.topics} sees to that. A room is an entity with a topic, a forwarder passes feeds on,
 * and a session is a reader, which holds the positions and fetches what it has missed.
 *
 * <p>This package has the public types, and {@link dev.troupe.tidewire.chat.Chat}, which assembles
 * the parts in the packages below it. No part calls {@code Chat}, and they form no cycle. Read
 * {@code room}, {@code forwarder} and {@code session}. {@link dev.troupe.tidewire.membership}
 * writes joins and leaves, and {@code session.Trust} keeps a session from going by one that has
 * ended.
 */
package dev.troupe.tidewire.chat;
