/** One node's facts, laid out in a sorted table: the dot store. Everything here blocks. */
package dev.troupe.state.store;
