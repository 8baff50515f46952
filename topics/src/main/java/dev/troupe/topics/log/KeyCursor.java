package dev.troupe.topics.log;

/** Goes through some keys in the order of their hashes. It begins before the first. */
public abstract class KeyCursor {
  long hash;
  long offset;

  KeyCursor() {}

  /** Returns false at the end. */
  abstract boolean advance() throws KeyFile.DamageException;
}
