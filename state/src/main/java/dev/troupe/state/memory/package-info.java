/**
 * Rows in memory outside the heap, where a million of them cost the collector nothing. Nothing here
 * is durable or thread-safe.
 */
package dev.troupe.state.memory;
