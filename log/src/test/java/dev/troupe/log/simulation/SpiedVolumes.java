package dev.troupe.log.simulation;

import dev.troupe.state.disk.Volumes;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;

/** Passes every call on, for a test to override. */
public class SpiedVolumes implements Volumes {
  private final Volumes real;

  public SpiedVolumes(Volumes real) {
    this.real = real;
  }

  @Override
  public int volumeBytes() {
    return real.volumeBytes();
  }

  @Override
  public Map<Integer, Integer> sizes() {
    return real.sizes();
  }

  @Override
  public void append(int volume, int offset, ByteBuffer bytes) {
    real.append(volume, offset, bytes);
  }

  @Override
  public void sync(int volume) {
    real.sync(volume);
  }

  @Override
  public byte[] read(int volume, Range range) {
    return real.read(volume, range);
  }

  @Override
  public void wipe(int volume, List<Range> ranges) {
    real.wipe(volume, ranges);
  }

  @Override
  public void truncate(int volume, int size) {
    real.truncate(volume, size);
  }

  @Override
  public void delete(int volume) {
    real.delete(volume);
  }
}
