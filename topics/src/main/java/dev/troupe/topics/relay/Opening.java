package dev.troupe.topics.relay;

import dev.troupe.process.Behavior;
import dev.troupe.process.runtime.ReceiverRows;
import dev.troupe.process.spi.HandlerShortcut;
import dev.troupe.topics.Event;
import dev.troupe.topics.Sink;
import dev.troupe.topics.Update;
import dev.troupe.topics.reader.Cursor;
import dev.troupe.topics.wire.TopicEntry;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How the receivers of one entry take it, each in its own turn: as the message that their function
 * makes, or straight into a {@link Sink}.
 *
 * @param asEvent whether that function is for events, and not for updates
 */
record Opening(
    RelayKind kind, String topic, TopicEntry entry, Function<?, ?> toMessage, boolean asEvent)
    implements Supplier<Object>, HandlerShortcut {
  private static final int CURSOR = 1;
  private static final int SINK = 2;
  private static final int HINTS = 3;

  @Override
  @SuppressWarnings("unchecked") // See asEvent.
  public Object get() {
    Update<Object> update = kind.open(topic, entry);
    return ((Function<Object, ?>) toMessage)
        .apply(asEvent ? ProcessReader.eventOf(update) : update);
  }

  /** A cursor that its reader has removed is not live, so a row that is out of date is noticed. */
  @Override
  @SuppressWarnings("unchecked") // Its reader reads this topic.
  public boolean take(@Nullable Object[] rows, int row, Behavior<?> behavior) throws Exception {
    if (!(kind.open(topic, entry) instanceof Event.Published<Object> published)) {
      return false;
    }
    boolean isTaken =
        (rows[row + SINK] == behavior
                && rows[row + CURSOR] instanceof Cursor cursor
                && cursor.advanceIfLive(published.position()))
            || (fill(rows, row, behavior) instanceof Cursor found
                && found.advanceIfLive(published.position()));
    if (isTaken) {
      ((Sink<Object>) behavior).onPublished(published);
    }
    return isTaken;
  }

  @Override
  public int readAhead(@Nullable Object[] rows, int row) {
    return readRestOfRow(rows, row);
  }

  static int readRestOfRow(@Nullable Object[] rows, int row) {
    int sum = rows[row + CURSOR] instanceof Cursor cursor && cursor.isLive() ? 1 : 0;
    for (int slot = SINK; slot < ReceiverRows.WIDTH; slot++) {
      sum += ReceiverRows.touch(rows[row + slot]);
    }
    return sum;
  }

  /** Brings a row up to date, and returns its cursor. */
  private @Nullable Cursor fill(@Nullable Object[] rows, int row, Behavior<?> behavior) {
    if (!(behavior instanceof Sink<?> sink && sink.reader() instanceof ProcessReader reader)) {
      return null;
    }
    if (rows[row + SINK] != sink) {
      List<?> hints = sink.readAhead();
      for (int hint = 0; hint < ReceiverRows.WIDTH - HINTS; hint++) {
        rows[row + HINTS + hint] = hint < hints.size() ? hints.get(hint) : null;
      }
      rows[row + SINK] = sink;
    }
    Cursor cursor = reader.cursorAt(topic, entry.position());
    rows[row + CURSOR] = cursor;
    return cursor;
  }
}
