/**
 * Streams of frames between nodes: everything between two nodes below the level of processes.
 *
 * <p>Two incarnations share at most one numbered stream at a time. On each lane of a stream, what
 * arrives is a prefix of what was sent, however often the connection under it breaks. Each end
 * learns that a stream has ended before it learns of the next one.
 *
 * <p>Those who use streams see {@link dev.troupe.cluster.stream.Streams}. The protocol does no I/O
 * and reads no clock except through a {@link dev.troupe.cluster.stream.Network}, so the same code
 * runs over sockets and in the simulator.
 */
package dev.troupe.cluster.stream;
