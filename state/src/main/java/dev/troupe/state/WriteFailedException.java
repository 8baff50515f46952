package dev.troupe.state;

/** A {@link Write} was refused, or its outcome is unknown. */
public final class WriteFailedException extends RuntimeException {
  private final WriteOutcome outcome;

  /** For an outcome other than an acknowledgement. */
  public WriteFailedException(WriteOutcome outcome) {
    super(describe(outcome), null, false, false);
    this.outcome = outcome;
  }

  /** Which of the two it is, and why. */
  public WriteOutcome outcome() {
    return outcome;
  }

  private static String describe(WriteOutcome outcome) {
    return switch (outcome) {
      case WriteOutcome.Refused(var _, var detail) -> "The write was refused: " + detail;
      case WriteOutcome.Unknown(var detail) ->
          "The write may or may not take effect: " + detail + ". Call retry() on it to settle that";
      case WriteOutcome.Acknowledged _ -> throw new IllegalArgumentException("It did not fail");
    };
  }
}
