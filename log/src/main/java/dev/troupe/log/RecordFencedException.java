package dev.troupe.log;

/** A {@linkplain RecordPromise#commit commit} has met a later promise. Get a new one. */
public final class RecordFencedException extends RuntimeException {
  /** {@code name} is the record's kind and id. */
  public RecordFencedException(String name) {
    super(
        "The record '%s' has been promised to a later writer. A new promise tells whether this commit has taken effect"
            .formatted(name),
        null,
        true,
        false);
  }
}
