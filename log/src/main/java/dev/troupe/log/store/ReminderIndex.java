package dev.troupe.log.store;

import dev.troupe.log.wire.Head;
import dev.troupe.process.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The names on one disk that have a reminder, by when their first is due. */
public final class ReminderIndex {
  /** A name's place in it. With an empty name, it is the place before all of that time. */
  public record Due(long millis, int shard, Bytes name) {
    public static Due before(long millis) {
      return new Due(millis, 0, Bytes.EMPTY);
    }

    private byte[] key() {
      return LogLayout.reminderKey(millis, shard, name);
    }
  }

  private final Draft draft;

  ReminderIndex(Draft draft) {
    this.draft = draft;
  }

  /** The next names after a place that are due before a time. */
  public List<Due> between(Due after, long endMillis, int most) {
    List<Due> found = new ArrayList<>();
    if (after.millis() < endMillis) {
      byte[] last = after.key();
      draft.scan(
          Arrays.copyOf(last, last.length + 1),
          Due.before(endMillis).key(),
          (key, _) -> {
            ByteBuffer in = ByteBuffer.wrap(key).position(1);
            found.add(
                new Due(in.getLong(), Short.toUnsignedInt(in.getShort()), LogLayout.bytes(in)));
            return found.size() < most;
          });
    }
    return found;
  }

  /** Its rows are committed together with the journal's page, so a replay leaves them alone. */
  void onChange(int shard, Bytes name, Head before, Head after) {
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
