package dev.troupe.state.write;

import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.ByteSink;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The {@linkplain Note notes} of one entity, and the form in which they are stored. */
final class Notebook {
  /** All notes travel with each save. One write more may come on top. */
  static final int MAX_BYTES = 1 << 20;

  private static final int FORMAT = 1;

  /**
   * @param view the number of the last view in which its delta may have been sent
   */
  private record Entry(Note note, long view, Bytes encoded) {}

  private final Map<String, List<Entry>> byKey = new LinkedHashMap<>(2);
  private int bytes;

  static Notebook decode(Bytes stored) {
    var book = new Notebook();
    ByteBuffer in = stored.asBuffer();
    if (in.hasRemaining() && in.get() != FORMAT) {
      throw new IllegalStateException("a later release has written them");
    }
    while (in.hasRemaining()) {
      long view = in.getLong();
      book.append(Note.decode(in), view);
    }
    return book;
  }

  /** Empty if there are none. */
  Bytes encode() {
    if (isEmpty()) {
      return Bytes.EMPTY;
    }
    var out = new ByteSink().writeVarint(FORMAT);
    for (List<Entry> entries : byKey.values()) {
      entries.forEach(entry -> out.writeLong(entry.view).write(entry.encoded));
    }
    return out.toBytes();
  }

  boolean isEmpty() {
    return byKey.isEmpty();
  }

  List<String> keys() {
    return List.copyOf(byKey.keySet());
  }

  List<Note> of(String key) {
    return entriesOf(key).stream().map(Entry::note).toList();
  }

  /** The largest note of the key is not counted, so that a large value can be set again. */
  boolean hasRoomFor(String key) {
    return bytes < MAX_BYTES
        || entriesOf(key).stream().anyMatch(entry -> bytes - entry.encoded.length() < MAX_BYTES);
  }

  /** Adds a note in the place of those that it supersedes, or renews it for a retry. */
  void add(Note note, long view) {
    Note merged = note;
    for (Entry old :
        remove(note.key(), it -> note.isOfTheDeltaOf(it.note) || note.supersedes(it.note))) {
      merged = note.isOfTheDeltaOf(old.note) ? old.note : merged.after(old.note);
    }
    append(merged, view);
  }

  /** Returns whether there were any. */
  boolean withdraw(String key, Predicate<Note> needless) {
    return !remove(key, entry -> needless.test(entry.note)).isEmpty();
  }

  /**
   * A delta that was sent before the horizon is on all homes, or will never be merged. Its dots may
   * be forgotten there, so its note must not be believed. Returns whether there were any.
   */
  boolean withdrawBefore(String key, long horizon) {
    return !remove(key, entry -> entry.view < horizon).isEmpty();
  }

  private List<Entry> entriesOf(String key) {
    return byKey.getOrDefault(key, List.of());
  }

  private void append(Note note, long view) {
    var entry = new Entry(note, view, note.encode());
    byKey.computeIfAbsent(note.key(), _ -> new ArrayList<>(1)).add(entry);
    bytes += entry.encoded.length();
  }

  private List<Entry> remove(String key, Predicate<Entry> unwanted) {
    var kept = new ArrayList<Entry>();
    var removed = new ArrayList<Entry>(0);
    for (Entry entry : entriesOf(key)) {
      if (unwanted.test(entry)) {
        bytes -= entry.encoded.length();
        removed.add(entry);
      } else {
        kept.add(entry);
      }
    }
    byKey.compute(key, (_, _) -> kept.isEmpty() ? null : kept);
    return removed;
  }
}
