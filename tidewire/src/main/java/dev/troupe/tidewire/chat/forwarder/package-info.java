/**
 * The one process of each user on a node. It keeps a leased copy of the user's record, and passes
 * the updates of its rooms to the user's sessions.
 */
package dev.troupe.tidewire.chat.forwarder;
