package dev.troupe.tidewire.audit;

import it.unimi.dsi.fastutil.io.FastBufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** Bytes in memory. One busy room's entries can be more than an array holds. */
final class Chunks extends OutputStream {
  private final List<InputStream> chunks = new ArrayList<>();

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    chunks.add(new ByteArrayInputStream(Arrays.copyOfRange(bytes, offset, offset + length)));
  }

  /** All that has been written. It can be read once. */
  InputStream read() {
    return new FastBufferedInputStream(new SequenceInputStream(Collections.enumeration(chunks)));
  }
}
