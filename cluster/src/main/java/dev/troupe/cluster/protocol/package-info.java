/**
 * The contract between a protocol and whatever runs it: a real node or the simulator.
 *
 * <p>A protocol is a state machine. It does no I/O, reads no clock, starts no thread and draws no
 * random number except through its {@link dev.troupe.cluster.protocol.Host}, and its effects never
 * depend on the iteration order of an identity hash, {@code Set.of} or {@code Map.of}. So a seed
 * replays it exactly.
 */
package dev.troupe.cluster.protocol;
