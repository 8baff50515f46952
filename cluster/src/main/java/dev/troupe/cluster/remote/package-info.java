/**
 * Makes a pid of another node work like a local one, over the stream to that node.
 *
 * <p>Invariant: every link and monitor across two nodes belongs to one {@link
 * dev.troupe.cluster.remote.Session}, which lasts as long as one stream. A stream loses nothing
 * until it ends. When it does, all that its session holds fires, and the next session neither sends
 * nor delivers before that is done. Without a session a message is dropped, but a new link or
 * monitor fires at once. The same goes for a session whose other end is not yet known to be open,
 * though that one already sends. So no watcher misses a loss, or sees a later message before its
 * signal.
 *
 * <p>Messages and signals share one lane, which keeps them in order. Nothing here does I/O, and the
 * only clock is the engine's.
 */
package dev.troupe.cluster.remote;
