package dev.troupe.log;

import java.util.concurrent.CompletableFuture;

/**
 * The right to write one record, until another {@linkplain RecordStore#promise promise} is given.
 * Thread-safe.
 *
 * @param <S> the type of the record
 */
public interface RecordPromise<S> {
  /** The id of the record. */
  String id();

  /**
   * The value that the promise has found. It includes every acknowledged commit, but may itself be
   * of one that failed. So reveal it only after a commit.
   */
  S value();

  /** See {@link RecordRead.Settled#era}. */
  long era();

  /**
   * Replaces the record. Fields that only another version of the application knows are carried
   * over. The store's initial value takes no room, so committing it deletes a record that has no
   * such fields. Once a commit has succeeded, another may follow.
   *
   * @return fails with {@link RecordFencedException} if the promise no longer holds. After any
   *     failure the commit may yet take effect, and the next promise tells whether it has
   * @throws SavedStateException if the value is too large, or has no place for what only another
   *     version knows, or the cluster has one member and needs more. Nothing has changed then
   * @throws dev.troupe.process.InvalidMessageException if it would not read back equal
   * @throws IllegalStateException if an earlier commit of this promise has not succeeded
   */
  CompletableFuture<RecordCommit> commit(S next);

  /**
   * Commits the store's initial value, and erases what only another version knows too. It fails as
   * {@link #commit} does.
   */
  default CompletableFuture<RecordCommit> delete() {
    throw new UnsupportedOperationException(getClass() + " does not implement delete");
  }
}
