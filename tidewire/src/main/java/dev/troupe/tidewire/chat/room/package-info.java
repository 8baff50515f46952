/** A room, which puts its posts in order, and the checks and edits of those posts. */
package dev.troupe.tidewire.chat.room;
