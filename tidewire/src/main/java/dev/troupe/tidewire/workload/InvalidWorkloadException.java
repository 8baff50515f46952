package dev.troupe.tidewire.workload;

/** A workload file cannot be run. The message names the field at fault. */
public final class InvalidWorkloadException extends IllegalArgumentException {
  /** {@code problem} says what is wrong and what is expected. */
  public InvalidWorkloadException(String problem) {
    super(problem);
  }
}
