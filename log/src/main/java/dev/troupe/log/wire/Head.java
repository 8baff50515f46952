package dev.troupe.log.wire;

import dev.troupe.process.Bytes;

/**
 * The register that a name's seats agree on. Each commit replaces all of it.
 *
 * @param state empty if none is saved
 */
public record Head(Version version, Bytes state) {
  /** That of a log that was never opened. */
  public static final Head NONE = new Head(Version.NONE, Bytes.EMPTY);

  public Head max(Head other) {
    return other.version.isAbove(version) ? other : this;
  }
}
