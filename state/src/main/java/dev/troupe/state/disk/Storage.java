package dev.troupe.state.disk;

import java.time.Duration;
import java.util.Optional;

/** Where one node keeps its rows. The methods block, and throw {@link StorageException}. */
public interface Storage {
  /** Why contents were set aside. */
  enum SetAside {
    /** None were, or they have been deleted. */
    NEVER,
    /** By {@link #setAside}. */
    AS_DAMAGED,
    /** By {@link #setAsideAsStale}. */
    AS_STALE
  }

  /** Opens what is there, or an empty table. Whatever was opened before is closed first. */
  Table open();

  /** The segments beside the table that is open. They are closed with it. */
  Segments segments();

  /** The same for its volumes. */
  Volumes volumes();

  /** Whether it may be opened yet. It does not block. */
  default boolean mayOpen() {
    return true;
  }

  /**
   * That start is in no doubt about the contents, or with 0, none is. The next start may learn this
   * even after a crash. It does not block.
   */
  default void vouch(long incarnation) {}

  /** Tells the contents that are open from those of any other store. It does not block. */
  long identity();

  /** How far the synced rows have come. It rises with each commit, and does not block. */
  long position();

  /** What its file system has room for. At 0 or less, what can be refused should be. */
  default long freeBytes() {
    return Long.MAX_VALUE;
  }

  /** For how long writes have waited for flushes and compactions. It does not block. */
  default Duration stalled() {
    return Duration.ZERO;
  }

  /** How much memory may hold recent rows, which spares the table most of its work. */
  long memoryBytes();

  /** Moves damaged contents out of the way, so that the next {@link #open} starts empty. */
  void setAside();

  /** The same, and {@link #openRemnants} offers them from now on, also to later starts. */
  default void setAsideForRescue() {
    setAside();
  }

  /** The oldest such contents that have not been rescued. */
  default Optional<Remnants> openRemnants() {
    return Optional.empty();
  }

  /** As {@link #setAside}, for sound contents that are too old to be used. */
  void setAsideAsStale();

  /** Why contents were last set aside, by any start of the node. */
  SetAside lastSetAside();

  /** Opens the stale contents that were last set aside, beside the present ones. */
  Table openStale();

  /** Closes them again, if they are open. */
  void closeStale();

  /** Closes for good, once any call in progress has returned. */
  void close();
}
