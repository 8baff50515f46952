/**
 * The chat's door for real clients: JSON over WebSocket, as {@code docs/protocol.md} describes.
 *
 * <p>Invariant: a client receives a prefix of what its session tells it, and a prefix that stops
 * short ends with the connection. Nothing but a signal is skipped to keep a connection going, and
 * no session ever waits for a socket.
 *
 * <p>A frame passes {@code Handshake} (once), {@code Meter} and {@code Connection} on its way in,
 * on an event loop. On its way out the session's own thread writes it, through the {@code Outbox}.
 */
package dev.troupe.tidewire.gateway;
