package dev.troupe.suite.runner;

/**
 * How one test ended.
 *
 * @param reason why it failed or was skipped
 */
record Outcome(Verdict verdict, String test, String reason) {
  enum Verdict {
    PASSED,
    FAILED,
    SKIPPED
  }

  private static final int LONGEST_REASON = 400;

  static Outcome parse(String line) {
    String[] columns = line.split("\t", -1);
    return new Outcome(Verdict.valueOf(columns[0]), columns[1], columns[2]);
  }

  /** One line, with tabs between its columns. */
  String line() {
    String brief = oneLine(reason);
    return "%s\t%s\t%s"
        .formatted(
            verdict, oneLine(test), brief.substring(0, Math.min(brief.length(), LONGEST_REASON)));
  }

  private static String oneLine(String text) {
    return text.strip().replaceAll("\\s+", " ");
  }
}
