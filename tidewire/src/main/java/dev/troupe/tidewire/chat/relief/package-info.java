/** How a node that is behind turns clients over to nodes that have room for them. */
package dev.troupe.tidewire.chat.relief;
