/**
 * The chat service: one process for each session, user and room. A post travels {@code session ->
 * room -> each member's user -> each of that user's sessions}.
 *
 * <p>Invariant: between a {@link dev.troupe.tidewire.chat.Notice.Live} and the next {@link
 * dev.troupe.tidewire.chat.Notice.Gap}, a client gets every post of that room, once and in order.
 * It needs no acknowledgements or buffers. A receiver monitors its sender <em>before</em> asking to
 * be sent to, and Troupe loses no message without firing that monitor.
 *
 * <p>Start at {@link dev.troupe.tidewire.chat.Chat}; then read {@code Room}, {@code User} and
 * {@code Session}. A user that runs apart from its sessions is fetched by their node's {@code
 * Porter}; {@code Parting} tells how, and only then does a room hold any posts.
 */
package dev.troupe.tidewire.chat;
