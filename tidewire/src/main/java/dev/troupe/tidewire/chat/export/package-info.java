/** Passes durable posts to the hooks, with the members who were offline for each. */
package dev.troupe.tidewire.chat.export;
