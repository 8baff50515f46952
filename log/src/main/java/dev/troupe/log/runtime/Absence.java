package dev.troupe.log.runtime;

/** Why a stretch of a log shows no record. Both may hold, each for a part of it. */
public record Absence(boolean isExpired, boolean isLost) {
  public static final Absence NONE = new Absence(false, false);
  public static final Absence EXPIRED = new Absence(true, false);
}
