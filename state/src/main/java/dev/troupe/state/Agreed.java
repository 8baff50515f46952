package dev.troupe.state;

/**
 * A value that several replicas have confirmed; see {@link Shared#readAgreed}.
 *
 * @param byAllHomes true if it lacks no write that was acknowledged before the read began. It is
 *     false if a home was out of reach or did not answer; or if three other nodes, members or
 *     former ones that have not handed over, could not be asked. Those may hold a write that was
 *     acknowledged beyond a cut. Beside any of those, a node whose disk may have lost writes counts
 *     too.
 */
public record Agreed<V>(V value, boolean byAllHomes) {}
