package dev.troupe.log.store;

import dev.troupe.log.wire.Head;
import dev.troupe.process.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * The names on one disk that have a reminder, by when their first is due, and by when their latest
 * delay began.
 */
public final class ReminderIndex {
  /** A name's place in it. With an empty name, it is the place before all of that time. */
  public record Due(long millis, int shard, Bytes name) {
    public static Due before(long millis) {
      return new Due(millis, 0, Bytes.EMPTY);
    }

    private byte[] key() {
      return LogLayout.reminderKey(millis, shard, name);
    }

    private byte[] delayKey() {
      return LogLayout.delayKey(millis, shard, name);
    }
  }

  private final Draft draft;

  ReminderIndex(Draft draft) {
    this.draft = draft;
  }

  /** The next names after a place that are due before a time. */
  public List<Due> between(Due after, long endMillis, int most) {
    return scan(Due::key, after, endMillis, most);
  }

  /** The next names after a place, in the order of {@link Head#setMillis}. */
  public List<Due> setAfter(Due after, int most) {
    return scan(Due::delayKey, after, Long.MAX_VALUE, most);
  }

  private List<Due> scan(Function<Due, byte[]> keyOf, Due after, long endMillis, int most) {
    List<Due> found = new ArrayList<>();
    if (after.millis() < endMillis) {
      byte[] last = keyOf.apply(after);
      draft.scan(
          Arrays.copyOf(last, last.length + 1),
          keyOf.apply(Due.before(endMillis)),
          (key, _) -> {
            ByteBuffer in = ByteBuffer.wrap(key).position(1);
            found.add(
                new Due(in.getLong(), Short.toUnsignedInt(in.getShort()), LogLayout.bytes(in)));
            return found.size() < most;
          });
    }
    return found;
  }

  /** Only together with the writing of the name's slot. */
  void onChange(int shard, Bytes name, Head before, Head after) {
    if (before.setMillis() != after.setMillis()) {
      if (before.setMillis() > 0) {
        draft.delete(LogLayout.delayKey(before.setMillis(), shard, name));
      }
      if (after.setMillis() > 0) {
        draft.put(LogLayout.delayKey(after.setMillis(), shard, name), new byte[0]);
      }
    }
    if (before.dueMillis() == after.dueMillis()) {
      return;
    }
    if (!before.reminders().isEmpty()) {
      draft.delete(new Due(before.dueMillis(), shard, name).key());
    }
    if (!after.reminders().isEmpty()) {
      draft.put(new Due(after.dueMillis(), shard, name).key(), new byte[0]);
    }
  }
}
