package dev.troupe.cluster.membership;

import dev.troupe.cluster.protocol.Disk;
import java.io.IOException;
import java.util.List;

/**
 * How far a data folder has come. See {@link RollbackDetector}.
 *
 * @param lineage changes whenever the folder is found to have been rolled back
 * @param beats rises while a member runs on the folder, from one start to the next
 */
public record FolderPulse(long lineage, long beats) {
  /** Its name on the disk of membership. */
  public static final String FILE = "pulse";

  static final FolderPulse NONE = new FolderPulse(0, 0);

  /**
   * For a restored folder: the copies of one backup differ in age, and none of them is a rollback.
   */
  public static void forgetOthers(Disk disk) throws IOException {
    PulseFile found;
    try {
      found = PulseFile.readFrom(disk);
    } catch (IOException _) {
      return; // Its node will not read them either.
    }
    found.own().writeTo(disk);
  }

  /** Returns once it is synced to the disk of membership. */
  public void writeTo(Disk disk) throws IOException {
    new PulseFile(this, List.of()).writeTo(disk);
  }

  boolean isBehind(FolderPulse other) {
    return lineage == other.lineage && beats < other.beats;
  }
}
