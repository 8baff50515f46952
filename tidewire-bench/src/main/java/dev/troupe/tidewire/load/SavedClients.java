package dev.troupe.tidewire.load;

import dev.troupe.tidewire.chat.Cursor;
import dev.troupe.tidewire.load.Route.Line;
import dev.troupe.tidewire.witness.Slots;
import dev.troupe.tidewire.workload.Popularity;
import dev.troupe.topics.Position;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The clients of one {@link Route}, as far as its log has been read. */
final class SavedClients {
  private static final Line[] KINDS = Line.values();

  /** What one client brings along. */
  static final class Saved {
    long[] slots = {};
    final Map<Integer, Position> left = new HashMap<>(0);

    /** By tag, since one client may have hundreds of thousands open. */
    final Map<Long, Draft> posts = new LinkedHashMap<>();

    /** When it lost its node, in microseconds. */
    long displacedAt;

    /** As it was when the client was enrolled. {@link #left} has the later ends. */
    @Nullable Cursor cursor;

    /** False if its node was killed before it had saved all the slots. It saves the posts first. */
    boolean whole;
  }

  /** Is given the lines that only {@link Trips} have. */
  interface Listener {
    void onLine(Line kind, long client, long[] numbers);
  }

  private final Listener listener;
  private final Path file;
  private final ClientLog.Growth growth;
  private final long faultAt;
  private final Long2ObjectMap<Saved> clients = new Long2ObjectOpenHashMap<>();
  private long offset;
  private @Nullable Position nextPostsAfter;
  private boolean hasAll;
  private boolean ended;

  /** For the log in {@code file}, of a node that was killed or drained at {@code faultAt}. */
  SavedClients(Path file, long faultAt) {
    this(file, faultAt, (_, _, _) -> {});
  }

  SavedClients(Path file, long faultAt, Listener listener) {
    this.listener = listener;
    this.file = file;
    growth = new ClientLog.Growth(file);
    this.faultAt = faultAt;
  }

  /** Reads what has been appended, and returns the clients that have departed meanwhile. */
  LongList readOn() throws IOException {
    LongList departed = new LongArrayList();
    while (growth.isBeyond(offset)) {
      ByteBuffer in = ClientLog.read(file, offset, Route.CHUNK_BYTES);
      if (!in.hasRemaining()) {
        break;
      }
      offset += in.remaining();
      while (in.hasRemaining()) {
        long head = in.getLong();
        long[] numbers = {in.getLong(), in.getLong(), in.getLong(), in.getLong()};
        long client = head & (1L << Line.KIND_SHIFT) - 1;
        apply(KINDS[(int) (head >>> Line.KIND_SHIFT)], client, numbers, departed);
      }
    }
    return departed;
  }

  /** Whether the last client has departed. */
  boolean hasEnded() {
    return ended;
  }

  /** Whether a client that has not been saved whole has never connected to that node. */
  boolean hasAll() {
    return hasAll;
  }

  /** Takes whatever was saved of a client. */
  Optional<Saved> take(int user, int device) {
    return Optional.ofNullable(clients.remove(Popularity.session(user, device)));
  }

  private void apply(Line kind, long client, long[] numbers, LongList departed) {
    switch (kind) {
      case CLIENT -> {
        saved(client).cursor =
            numbers[1] < 0 ? null : new Cursor(numbers[0], numbers[1], List.of());
        saved(client).whole = true;
      }
      case SLOT -> putSlot(saved(client), numbers);
      case LEFT -> {
        removeSlot(saved(client), (int) numbers[0]);
        if (numbers[2] > 0) {
          saved(client).left.put((int) numbers[0], new Position(numbers[1], numbers[2]));
        }
      }
      case AFTER -> nextPostsAfter = new Position(numbers[0], numbers[1]);
      case POST -> {
        int user = Popularity.user(client);
        int device = Popularity.device(client);
        var post =
            new Draft(
                user, device, (int) numbers[1], numbers[2], numbers[0], numbers[3], nextPostsAfter);
        nextPostsAfter = null;
        saved(client).posts.put(post.tag(), post);
      }
      case CONCLUDED -> saved(client).posts.remove(numbers[0]);
      case DEPARTED -> {
        saved(client).displacedAt = Math.max(faultAt, numbers[0]); // A refused one may go early.
        departed.add(client);
      }
      case ALL_SAVED -> hasAll = true;
      case END -> ended = true;
      case SENT, WENT, CAME, GO_ON, SAY, JOIN, JOINED -> listener.onLine(kind, client, numbers);
    }
  }

  private Saved saved(long client) {
    Saved saved = clients.get(client);
    if (saved == null) {
      saved = new Saved();
      saved.displacedAt = faultAt;
      clients.put(client, saved);
    }
    return saved;
  }

  private static void putSlot(Saved client, long[] numbers) {
    int slot = find(client.slots, Slots.room(numbers, 0));
    if (slot == client.slots.length) {
      client.slots = Arrays.copyOf(client.slots, slot + Slots.WIDTH);
    }
    System.arraycopy(numbers, 0, client.slots, slot, Slots.WIDTH);
  }

  private static void removeSlot(Saved client, int room) {
    int slot = find(client.slots, room);
    LongArrayList slots = LongArrayList.wrap(client.slots);
    slots.removeElements(slot, Math.min(slot + Slots.WIDTH, slots.size()));
    client.slots = slots.toLongArray();
  }

  /** Where the room's slot is, or else the end. */
  private static int find(long[] slots, int room) {
    int slot = 0;
    while (slot < slots.length && Slots.room(slots, slot) != room) {
      slot += Slots.WIDTH;
    }
    return slot;
  }
}
