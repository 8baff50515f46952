package dev.troupe.cluster.membership;

/**
 * How far a data folder has come. See {@link Pulses}.
 *
 * @param lineage changes whenever the folder is found to have been rolled back
 * @param beats rises while a member runs on the folder, from one start to the next
 */
public record Pulse(long lineage, long beats) {
  /** Its name on the disk of membership. */
  public static final String FILE = "pulse";

  static final Pulse NONE = new Pulse(0, 0);

  boolean isBehind(Pulse other) {
    return lineage == other.lineage && beats < other.beats;
  }
}
