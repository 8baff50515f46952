/**
 * The chat's door for real clients: JSON over WebSocket, as {@code docs/protocol.md} describes.
 *
 * <p>Invariant: a client receives a prefix of what its session tells it, and a prefix that stops
 * short ends with the connection. Nothing is skipped to keep a connection going, and no session
 * ever waits for a socket.
 *
 * <p>The {@code Acceptor} gives each socket to a {@code Loop}, which reads it through its {@code
 * Connection}: first the {@code Handshake}, and then frames, whose messages go through a {@code
 * Conversation} to the session. What the session says, its own thread writes through the {@code
 * Outbox}.
 */
package dev.troupe.tidewire.gateway;
