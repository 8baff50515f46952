package dev.troupe.tidewire.workload;

/** A workload file cannot be run. The message names the field at fault. */
final class InvalidWorkloadException extends IllegalArgumentException {
  /** {@code problem} says what is wrong and what is expected. */
  InvalidWorkloadException(String problem) {
    super(problem);
  }
}
