/**
 * One connection of one user: it reads the user's rooms, and carries out its client's requests.
 * Start at {@link dev.troupe.tidewire.chat.session.Session}.
 */
package dev.troupe.tidewire.chat.session;
