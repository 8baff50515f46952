package dev.troupe.log.store;

import dev.troupe.state.disk.Table;
import dev.troupe.state.disk.Volumes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What the table knows of one of the {@link Volumes}. */
final class Volume {
  final int number;
  final int stripe;

  /** In its row, so much of it is synced. */
  int size;

  /** The extents that rows point to, with their labels. */
  int liveBytes;

  /** By then it is to be emptied, since it has records that have expired. */
  long dueMillis = LogSlot.NEVER;

  /** Its file is shorter by so much, until the opening has mended it. */
  int missingBytes;

  /** See {@link Payloads#isSettled}. */
  boolean hasMoved;

  Volume(int number, int stripe) {
    this.number = number;
    this.stripe = stripe;
  }

  /**
   * Reads all of them, and sees to it that the files agree.
   *
   * <pre>
   * a file without a row           no row has ever pointed to it, so it is deleted
   * a file longer than its row     the same for its end
   * a file missing or too short    see {@link ShortVolumes}, unless nothing in it is live
   * </pre>
   */
  static List<Volume> recoverAll(Table table, Volumes files) {
    List<Volume> all = new ArrayList<>();
    table.scan(
        new byte[] {LogLayout.VOLUMES},
        new byte[] {LogLayout.VOLUMES + 1},
        (key, row) -> all.add(read(ByteBuffer.wrap(key).getInt(1), ByteBuffer.wrap(row))));
    Map<Integer, Integer> sizes = new TreeMap<>(files.sizes());
    for (Volume volume : all) {
      int size = sizes.remove(volume.number) instanceof Integer found ? found : 0;
      if (size < volume.size && volume.liveBytes > 0) {
        volume.missingBytes = volume.size - size;
      } else if (size > volume.size) {
        files.truncate(volume.number, volume.size);
      }
    }
    sizes.keySet().forEach(files::delete);
    return all;
  }

  private static Volume read(int number, ByteBuffer in) {
    var volume = new Volume(number, in.getShort());
    volume.size = in.getInt();
    volume.liveBytes = in.getInt();
    volume.dueMillis = in.getLong();
    return volume;
  }

  byte[] row() {
    var row = ByteBuffer.allocate(Short.BYTES + 2 * Integer.BYTES + Long.BYTES);
    return row.putShort((short) stripe).putInt(size).putInt(liveBytes).putLong(dueMillis).array();
  }
}
