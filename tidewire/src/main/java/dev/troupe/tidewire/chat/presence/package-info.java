/**
 * Who is online: the presence of sessions, the nodes that vouch for it, and the closing of all
 * connections of a user.
 */
package dev.troupe.tidewire.chat.presence;
