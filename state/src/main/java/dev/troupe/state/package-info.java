/**
 * Values that every node of a cluster can read, write and subscribe to. Start at {@link
 * dev.troupe.state.State}.
 */
package dev.troupe.state;
