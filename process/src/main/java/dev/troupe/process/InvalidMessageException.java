package dev.troupe.process;

/** A message is mutable or cannot be encoded. Thrown in the sender, naming the field. */
public final class InvalidMessageException extends IllegalArgumentException {
  /** {@code problem} says which field is at fault and what to use instead. */
  public InvalidMessageException(String problem) {
    super(problem);
  }
}
