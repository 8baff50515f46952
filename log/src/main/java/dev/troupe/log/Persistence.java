package dev.troupe.log;

import dev.troupe.names.KeepAlive;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Names;
import dev.troupe.process.Behavior;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Declares kept processes that have a {@linkplain Saved saved state}, and {@linkplain RecordStore
 * records} that have no process. Thread-safe.
 */
public interface Persistence {
  /**
   * Like {@link Names#keepAlive}, for processes that remember. A process that is stopped keeps its
   * state. One whose state this version cannot read crashes at its start with a {@link
   * SavedStateException}, and the state is left as it is.
   *
   * @param initial the state of an id that has saved none
   * @param factory runs inside each new process, once its state is loaded
   * @throws IllegalArgumentException if {@code type} can never be encoded
   */
  <M, S> KeepAlive<M> keepSaved(
      String kind,
      Class<S> type,
      S initial,
      Function<Saved<S>, ? extends Behavior<M>> factory,
      KeepAliveOptions options);

  /** The same, with the default options. */
  default <M, S> KeepAlive<M> keepSaved(
      String kind, Class<S> type, S initial, Function<Saved<S>, ? extends Behavior<M>> factory) {
    return keepSaved(kind, type, initial, factory, KeepAliveOptions.DEFAULT);
  }

  /**
   * Like {@link #keepSaved}, for a state that is mostly {@linkplain Saved#clear cleared}: notes of
   * work that a process has begun elsewhere, and that its successor must know of.
   *
   * <p>A process without notes starts after one read, with no write to any disk, and its first save
   * takes one more round trip. A save needs only a majority of the name's seats. In a cluster of
   * three that is two disks, so it goes on while a node is dead, and survives only one lost disk.
   *
   * <p>Neither its start nor its end is written to disk, which suits many that each run briefly. So
   * after a restart of the whole cluster, or the loss of its node while the name's seats change,
   * only a use or a {@linkplain Saved#remind reminder} starts it again. Save a reminder with notes
   * that it must act on unasked.
   *
   * @param none the state of an id that has no notes
   */
  <M, S> KeepAlive<M> keepWithNotes(
      String kind,
      Class<S> type,
      S none,
      Function<Saved<S>, ? extends Behavior<M>> factory,
      KeepAliveOptions options);

  /**
   * Declares records that have no process. Only the nodes that use them need to. If the kind was
   * once that of processes, their saved states are its records, and a commit drops their reminders.
   * No node may still run those.
   *
   * @param initial the value of an id that has no record
   * @throws IllegalArgumentException if {@code type} can never be encoded, or {@code kind} is that
   *     of processes with a saved state, or of durable topics
   */
  <S> RecordStore<S> recordStore(String kind, Class<S> type, S initial);

  /**
   * Asks whether a process of a kind {@linkplain #keepWithNotes with notes} has none. Any node may
   * ask. That starts no process, and disturbs none that runs.
   *
   * @return true only if all notes that were saved before this call have been cleared. False,
   *     within 5 s, if there are any or that is not sure; then ask the process
   */
  CompletableFuture<Boolean> hasNoNotes(String kind, String id);
}
