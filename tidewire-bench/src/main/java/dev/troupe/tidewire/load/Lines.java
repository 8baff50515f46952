package dev.troupe.tidewire.load;

import dev.troupe.tidewire.chat.Cursor;
import dev.troupe.tidewire.load.Route.Line;
import dev.troupe.tidewire.witness.Backup;
import dev.troupe.tidewire.witness.Tally;
import dev.troupe.tidewire.workload.Popularity;
import dev.troupe.topics.Position;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Some {@link Line}s that go into a {@link ClientLog} together. */
final class Lines implements Backup {
  private ByteBuffer bytes = ByteBuffer.allocate(Line.BYTES);

  Lines add(Line kind, long client, long a, long b, long c, long d) {
    if (!bytes.hasRemaining()) {
      bytes = ByteBuffer.allocate(4 * bytes.capacity()).put(bytes.flip());
    }
    bytes.putLong((long) kind.ordinal() << Line.KIND_SHIFT | client);
    bytes.putLong(a).putLong(b).putLong(c).putLong(d);
    return this;
  }

  @Override
  public void save(Tally client, long[] slots, int at) {
    add(Line.SLOT, idOf(client), slots[at], slots[at + 1], slots[at + 2], slots[at + 3]);
  }

  @Override
  public void remove(Tally client, int room, @Nullable Position last) {
    Position at = last == null ? new Position(0, 0) : last;
    add(Line.LEFT, idOf(client), room, at.epoch(), at.offset(), 0);
  }

  Lines client(Recorder client) {
    Cursor cursor = client.cursor().orElse(null);
    long era = cursor == null ? 0 : cursor.era();
    return add(Line.CLIENT, idOf(client), era, cursor == null ? -1 : cursor.through(), 0, 0);
  }

  Lines post(Draft post) {
    long client = Popularity.session(post.user(), post.device());
    if (post.after() instanceof Position after) {
      add(Line.AFTER, client, after.epoch(), after.offset(), 0, 0);
    }
    return add(Line.POST, client, post.tag(), post.room(), post.due(), post.textSeed());
  }

  /** Call it once, and last. */
  ByteBuffer bytes() {
    return bytes.flip();
  }

  static long idOf(Tally client) {
    return Popularity.session(client.userNumber(), client.device());
  }
}
