package dev.troupe.state.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** How many settled rows of each type a key has. Only a race leaves it with more than one type. */
final class Contents {
  /** Of a key without any. It must not be changed. */
  static final Contents NONE = new Contents();

  private final Map<String, Long> rowsByType = new TreeMap<>();
  private boolean changed;

  static Contents decode(byte @Nullable [] encoded) {
    var contents = new Contents();
    for (var in = ByteBuffer.wrap(encoded == null ? new byte[0] : encoded); in.hasRemaining(); ) {
      long rows = in.getLong();
      byte[] type = new byte[in.getChar()];
      in.get(type);
      contents.rowsByType.put(new String(type, UTF_8), rows);
    }
    return contents;
  }

  /** Null when the key has no rows. */
  byte @Nullable [] encode() {
    var out = new ByteArrayOutputStream();
    rowsByType.forEach(
        (type, rows) -> {
          byte[] text = type.getBytes(UTF_8);
          var entry = ByteBuffer.allocate(Long.BYTES + Character.BYTES + text.length);
          out.writeBytes(entry.putLong(rows).putChar((char) text.length).put(text).array());
        });
    return rowsByType.isEmpty() ? null : out.toByteArray();
  }

  boolean has(String type) {
    return rowsByType.containsKey(type);
  }

  Optional<String> anyType() {
    return rowsByType.keySet().stream().findFirst();
  }

  boolean hasChanged() {
    return changed;
  }

  void count(String type, long change) {
    changed = true;
    if (rowsByType.merge(type, change, Long::sum) == 0) {
      rowsByType.remove(type);
    }
  }
}
