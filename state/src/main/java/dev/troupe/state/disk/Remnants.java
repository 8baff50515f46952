package dev.troupe.state.disk;

import java.util.List;
import java.util.function.BiPredicate;

/**
 * What can still be read of contents that were {@linkplain Storage#setAsideForRescue set aside}.
 * Whatever is damaged is passed over in silence. The methods block.
 */
public interface Remnants extends AutoCloseable {
  /**
   * As {@link Table#scan}, and its visitor may scan too. Each key comes with the values that it has
   * had, in no order. Beside damage, the last of those may be missing, or the key may have been
   * deleted since.
   */
  void scan(byte[] from, byte[] to, BiPredicate<byte[], List<byte[]>> visitor);

  /** As {@link Segments#list}. */
  List<Integer> segments();

  /** As {@link Segments#read}. It is empty if it cannot be read. */
  byte[] readSegment(int segment);

  /** As {@link Volumes#read}, with zeros for what is not there. */
  byte[] readVolume(int volume, Volumes.Range range);

  /** What was wanted of them is synced elsewhere, so they are not offered again. */
  void onRescued();

  @Override
  void close();
}
