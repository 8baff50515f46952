/** Puts the state machines of shared state together into one protocol. */
package dev.troupe.state.protocol;
