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
    END,
    /** The lines up to the next such one were written at that time. Only {@link Trips} have it. */
    SENT,
    /** It has made a {@link Whereabouts.Trip}. */
    WENT,
    /** Its trip ends here; see {@link Recorder#packInto}. */
    CAME,
    /** The post in the line before has followed it: the tag, and its setback in three numbers. */
    GO_ON,
    /**
     * It is to make a post: the room, the seed of the text, and how often this may be passed on.
     */
    SAY,
    /** It is to join a room: the room, the node that asks, and the request's number. */
    JOIN,
    /** The request with that number has this answer. */
    JOINED;

    static final int BYTES = 5 * Long.BYTES;

    /** The kind is in the first long, above the client's {@link Popularity#session}. */
    static final int KIND_SHIFT = 56;
  }

  /** The most that is read or sent at once: whole lines, and about 256 KiB. */
  static final int CHUNK_BYTES = Line.BYTES * 6500;

  /** For the {@link Trips} from that start of a node which the move numbered {@code end} ends. */
  static Route ofTrips(int end, int from, int to) {
    return new Route(~end, from, to);
  }

  /** Its log. The name has the start of the run in it, so that an old one is never read. */
  Path file(Stage stage) {
    String name = "%d-move%d-n%d-to-n%d".formatted(stage.clock().startMillis(), move, from, to);
    return stage.clientsFolder().resolve(name);
  }
}
