/**
 * Brings every fact to its three homes. One exchange serves for hints, for healing and for moving
 * shards: whoever holds facts offers their hash to the homes, and a home that has another hash
 * pulls what it lacks. A hint is simply a fact of a shard that lives elsewhere.
 */
package dev.troupe.state.repair;
