/** A node as a keeper of facts: it stores writes, answers reads and feeds subscribers. */
package dev.troupe.state.replica;
