package dev.troupe.state.disk;

import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;

/** The {@link Remnants} of a {@link MemoryStorage}, which are a copy of it. */
record MemoryRemnants(MemoryStorage copy, Runnable forget) implements Remnants {
  @Override
  public void scan(byte[] from, byte[] to, BiPredicate<byte[], List<byte[]>> visitor) {
    copy.scan(from, to, (key, row) -> visitor.test(key, List.of(row)));
  }

  @Override
  public List<Integer> segments() {
    return copy.segments().list();
  }

  @Override
  public byte[] readSegment(int segment) {
    return copy.segments().read(segment);
  }

  @Override
  public byte[] readVolume(int volume, Volumes.Range range) {
    int size = copy.volumes().sizes().getOrDefault(volume, 0);
    int there = Math.min(size - range.offset(), range.length());
    return there <= 0
        ? new byte[range.length()]
        : Arrays.copyOf(
            copy.volumes().read(volume, new Volumes.Range(range.offset(), there)), range.length());
  }

  @Override
  public void onRescued() {
    forget.run();
  }

  @Override
  public void close() {}
}
