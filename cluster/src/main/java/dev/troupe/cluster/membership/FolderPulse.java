package dev.troupe.cluster.membership;

import dev.troupe.cluster.protocol.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;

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

  static FolderPulse readFrom(Disk disk) throws IOException {
    return disk.read(FILE)
        .map(ByteBuffer::wrap)
        .map(in -> new FolderPulse(in.getLong(), in.getLong()))
        .orElse(NONE);
  }

  /** Returns once it is synced to the disk of membership. */
  public void writeTo(Disk disk) throws IOException {
    disk.write(FILE, ByteBuffer.allocate(2 * Long.BYTES).putLong(lineage).putLong(beats).array());
  }

  boolean isBehind(FolderPulse other) {
    return lineage == other.lineage && beats < other.beats;
  }
}
