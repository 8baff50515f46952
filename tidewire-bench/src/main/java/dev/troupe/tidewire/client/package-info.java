/** A client of the gateway, for programs that hold thousands of connections at once. */
package dev.troupe.tidewire.client;
