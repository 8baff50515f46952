package dev.troupe.log.simulation;

import dev.troupe.state.disk.Segments;
import java.nio.ByteBuffer;
import java.util.List;

/** Passes every call on, so that a test overrides only what it watches. */
public class SpiedSegments implements Segments {
  private final Segments real;

  public SpiedSegments(Segments real) {
    this.real = real;
  }

  @Override
  public int sectorBytes() {
    return real.sectorBytes();
  }

  @Override
  public int segmentBytes() {
    return real.segmentBytes();
  }

  @Override
  public long newIdentity() {
    return real.newIdentity();
  }

  @Override
  public List<Integer> list() {
    return real.list();
  }

  @Override
  public byte[] read(int segment) {
    return real.read(segment);
  }

  @Override
  public void write(int segment, int offset, ByteBuffer sectors) {
    real.write(segment, offset, sectors);
  }

  @Override
  public void clear(int segment, int dirtyBytes) {
    real.clear(segment, dirtyBytes);
  }

  @Override
  public void delete(int segment) {
    real.delete(segment);
  }

  @Override
  public long marked() {
    return real.marked();
  }

  @Override
  public void mark(long number) {
    real.mark(number);
  }
}
