package dev.troupe.verify.faults.history;

/** A fact, with who recorded it and when. */
public record Entry<F extends Fact>(long time, Life life, F fact) {
  @Override
  public String toString() {
    String text = fact.toString();
    return "%9.3f %s %s"
        .formatted(time / 1e6, life, text.length() > 300 ? text.substring(0, 300) + "..." : text);
  }
}
