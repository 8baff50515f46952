/**
 * The subscribing side. A node has one <i>relay</i> for each topic that its processes use. The
 * relay attaches to the owner once for all of them, hands out the frames, and fetches for their
 * readers.
 *
 * <p>Invariant: a subscriber that has missed a frame is later told a head or a frame beyond it, or
 * that it is suspended. Nothing else is needed from a relay, since the readers check and repair.
 */
package dev.troupe.topics.relay;
