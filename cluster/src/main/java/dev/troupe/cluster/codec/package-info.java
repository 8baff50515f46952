/**
 * Turns messages into bytes and back, with no annotations and no generated code. Start at {@link
 * dev.troupe.cluster.codec.Codec}; {@link dev.troupe.cluster.codec.ValueKind} lays out the bytes.
 */
package dev.troupe.cluster.codec;
