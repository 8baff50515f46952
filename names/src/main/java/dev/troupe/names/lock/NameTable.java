package dev.troupe.names.lock;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.names.wire.Utf8Name;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A map from names to a few shared values that makes no object per name, since a node is a replica
 * of five times as many names as it holds. The texts lie end to end in one array, each behind its
 * length, and a table with linear probing points into it.
 */
final class NameTable<V> {
  private static final int LENGTH_BYTES = 2;
  private static final int LEAST_SLOTS = 8;

  private final long secret;
  private byte[] texts = new byte[0];
  private int textsEnd;
  private int[] offsets = new int[LEAST_SLOTS];
  private @Nullable Object[] values = new Object[LEAST_SLOTS];
  private int size;

  /** Removed names keep their slot and their text until the next rebuild. */
  private int occupied;

  /** Clients choose names. Without the secret, they cannot choose ones that collide. */
  NameTable(long secret) {
    this.secret = secret;
  }

  int size() {
    return size;
  }

  @Nullable V get(Utf8Name name) {
    return valueAt(slotOf(name));
  }

  void put(Utf8Name name, V value) {
    int slot = slotOf(name);
    if (offsets[slot] == 0) {
      if (occupied >= offsets.length * 3 / 4) {
        rebuild();
        slot = slotOf(name);
      }
      append(slot, name.bytes, name.from, name.length());
    }
    size += values[slot] == null ? 1 : 0;
    values[slot] = value;
  }

  void remove(Utf8Name name) {
    int slot = slotOf(name);
    if (values[slot] != null) {
      values[slot] = null;
      size--;
      shrinkIfSparse();
    }
  }

  void removeIf(Predicate<V> condition) {
    for (int slot = 0; slot < values.length; slot++) {
      V value = valueAt(slot);
      if (value != null && condition.test(value)) {
        values[slot] = null;
        size--;
      }
    }
    shrinkIfSparse();
  }

  void replaceAll(UnaryOperator<V> replacement) {
    for (int slot = 0; slot < values.length; slot++) {
      V value = valueAt(slot);
      if (value != null) {
        values[slot] = replacement.apply(value);
      }
    }
  }

  List<String> namesWhere(Predicate<V> condition) {
    List<String> names = new ArrayList<>();
    for (int slot = 0; slot < values.length; slot++) {
      V value = valueAt(slot);
      if (value != null && condition.test(value)) {
        names.add(nameAt(slot));
      }
    }
    return names;
  }

  /** One name for each value that meets the condition; {@code chance} decides which. */
  Map<V, String> samplesWhere(Predicate<V> condition, int chance) {
    Map<V, String> samples = new LinkedHashMap<>();
    V last = null;
    for (int i = 0; i < values.length; i++) {
      int slot = (chance + i) & (values.length - 1);
      V value = valueAt(slot);
      if (value != null && value != last && condition.test(value)) {
        last = value;
        samples.computeIfAbsent(value, _ -> nameAt(slot));
      }
    }
    return samples;
  }

  @SuppressWarnings("unchecked")
  private @Nullable V valueAt(int slot) {
    return (V) values[slot];
  }

  private String nameAt(int slot) {
    return new String(texts, offsets[slot], lengthAt(texts, offsets[slot]), UTF_8);
  }

  private int slotOf(Utf8Name name) {
    return slotOf(name.bytes, name.from, name.to);
  }

  /** The slot that has this text, or else the unused one where it belongs. */
  private int slotOf(byte[] source, int from, int to) {
    int mask = offsets.length - 1;
    for (int slot = hash(source, from, to) & mask; ; slot = (slot + 1) & mask) {
      int offset = offsets[slot];
      if (offset == 0
          || Arrays.equals(texts, offset, offset + lengthAt(texts, offset), source, from, to)) {
        return slot;
      }
    }
  }

  private void append(int slot, byte[] source, int from, int length) {
    int offset = textsEnd + LENGTH_BYTES;
    textsEnd = offset + length;
    if (textsEnd > texts.length) {
      texts = Arrays.copyOf(texts, textsEnd + textsEnd / 4);
    }
    texts[offset - 2] = (byte) (length >> 8);
    texts[offset - 1] = (byte) length;
    System.arraycopy(source, from, texts, offset, length);
    offsets[slot] = offset;
    occupied++;
  }

  private void shrinkIfSparse() {
    if (offsets.length > LEAST_SLOTS && size < occupied / 2) {
      rebuild();
    }
  }

  private void rebuild() {
    byte[] oldTexts = texts;
    int[] oldOffsets = offsets;
    @Nullable Object[] oldValues = values;
    int slots = Math.max(LEAST_SLOTS, Integer.highestOneBit(size * 7 / 4) * 2);
    texts = new byte[(int) ((long) textsEnd * size / occupied)];
    offsets = new int[slots];
    values = new Object[slots];
    textsEnd = 0;
    occupied = 0;
    for (int old = 0; old < oldValues.length; old++) {
      if (oldValues[old] != null) {
        int from = oldOffsets[old];
        int length = lengthAt(oldTexts, from);
        int slot = slotOf(oldTexts, from, from + length);
        append(slot, oldTexts, from, length);
        values[slot] = oldValues[old];
      }
    }
  }

  private static int lengthAt(byte[] texts, int offset) {
    return (texts[offset - 2] & 0xff) << 8 | (texts[offset - 1] & 0xff);
  }

  private int hash(byte[] source, int from, int to) {
    long hash = secret;
    for (int i = from; i < to; i++) {
      // Without the rotation, some texts would collide whatever the secret.
      hash = Long.rotateLeft((hash ^ source[i]) * 0x9e3779b97f4a7c15L, Integer.SIZE);
    }
    return (int) hash;
  }
}
