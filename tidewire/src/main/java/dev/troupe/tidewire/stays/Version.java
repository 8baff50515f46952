package dev.troupe.tidewire.stays;

/**
 * A version of one user's record.
 *
 * @param era changes at a restore or a loss of disks, after which numbers may come a second time
 */
public record Version(long era, long number) {
  /** From before every change, in every era. */
  public static final Version NONE = new Version(0, 0);
}
