package dev.troupe.state.author;

import dev.troupe.process.Bytes;
import java.util.concurrent.CompletableFuture;

/**
 * Where an entity keeps the notes of its writes, as one holder of its name sees them. A later
 * holder loads the last save that was confirmed, or a later one.
 *
 * <p>It has one call in flight at a time, the first of which is {@link #load}. Each ends within
 * seconds, on any thread. Once one has failed, no more may be made.
 */
public interface NoteLog {
  /** What earlier holders have left. */
  CompletableFuture<Bytes> load();

  /** Replaces the notes. If it fails, a later holder may load them all the same. */
  CompletableFuture<?> save(Bytes notes);
}
