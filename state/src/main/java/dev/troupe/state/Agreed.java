package dev.troupe.state;

/**
 * A value that several replicas have confirmed; see {@link Shared#readAgreed}.
 *
 * @param byAllHomes false if a home was out of reach or did not answer. It may hold a write that
 *     was acknowledged beyond a cut.
 */
public record Agreed<V>(V value, boolean byAllHomes) {}
