package dev.troupe.tidewire.load;

import dev.troupe.tidewire.witness.Slots;
import dev.troupe.tidewire.workload.Hosting;
import dev.troupe.tidewire.workload.Popularity;
import java.nio.file.Path;

/** The clients that one of the {@link Hosting#moves} takes from one node to another. */
record Route(int move, int from, int to) {
  /** A line of the route's {@link ClientLog}: its kind, a client, and four numbers. */
  enum Line {
    /**
     * All of the client's state has been saved, and every change will be. It has its cursor's era
     * and version, or -1 for none.
     */
    CLIENT,
    /** Its slot for one room, as {@link Slots} lays it out. */
    SLOT,
    /** It has left a room: the room, and the epoch and offset that it had reached, or zeros. */
    LEFT,
    /** The post in the next line is made after this epoch and offset. */
    AFTER,
    /** It has a post that has not got through: tag, room, due time and the seed of the text. */
    POST,
    /** The post with that tag is in the ledger. */
    CONCLUDED,
    /** It was dismissed at that time, and may sign in elsewhere. */
    DEPARTED,
    /** Each client that is on the node has been saved, and each that comes will be at once. */
    ALL_SAVED,
    /** No client is left. */
    END;

    static final int BYTES = 5 * Long.BYTES;

    /** The kind is in the first long, above the client's {@link Popularity#session}. */
    static final int KIND_SHIFT = 56;
  }

  /** The most that is read or sent at once: whole lines, and about 256 KiB. */
  static final int CHUNK_BYTES = Line.BYTES * 6500;

  /** Its log. The name has the start of the run in it, so that an old one is never read. */
  Path file(Stage stage) {
    String name = "%d-move%d-n%d-to-n%d".formatted(stage.clock().startMillis(), move, from, to);
    return stage.clientsFolder().resolve(name);
  }
}
