package dev.troupe.state.upgrade;

import java.util.Arrays;

/** The two ways in which values were encoded in folders of format 3. */
public enum Encoding {
  /** See {@link dev.troupe.cluster.codec.EarlyEncoding}. */
  EARLY("before-3be63e8f"),
  /** What is still read today. */
  PRESENT("since-3be63e8f");

  private final String builds;

  Encoding(String builds) {
    this.builds = builds;
  }

  /** The one that an operator has named by its builds. */
  public static Encoding ofBuilds(String builds) {
    return Arrays.stream(values())
        .filter(each -> each.builds.equals(builds))
        .findAny()
        .orElseThrow(
            () -> new IllegalArgumentException("it must be %s or %s".formatted(EARLY, PRESENT)));
  }

  @Override
  public String toString() {
    return builds;
  }
}
