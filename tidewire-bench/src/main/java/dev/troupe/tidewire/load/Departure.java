package dev.troupe.tidewire.load;

import dev.troupe.tidewire.ledger.Entry;
import dev.troupe.tidewire.load.Route.Line;
import dev.troupe.tidewire.witness.Backup;
import dev.troupe.tidewire.witness.Tally;
import dev.troupe.tidewire.workload.Hosting;
import dev.troupe.tidewire.workload.Popularity;
import dev.troupe.topics.Position;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps this node's clients alive beyond a kill or a drain. From just before that, every change of
 * a client's positions and open posts is appended to a log for the node that it will go to.
 *
 * <p>Invariant: a post is entered in the ledger by the node that its client is on. Once a client
 * has departed, nothing more of it is written here.
 */
final class Departure implements Backup {
  private static final int STRIPES = 4099;

  private record Exit(Route route, ClientLog log) {}

  private final Stage stage;
  private final Hosting hosting;
  private final int move;
  private final Int2ObjectMap<Exit> exits = new Int2ObjectOpenHashMap<>();

  /** The clients that have departed. Each set is the lock of its users, and so seldom awaited. */
  private final List<LongSet> departed =
      Stream.<LongSet>generate(LongOpenHashSet::new).limit(STRIPES).toList();

  Departure(Stage stage, Hosting hosting, int move) throws IOException {
    this.stage = stage;
    this.hosting = hosting;
    this.move = move;
    List<Integer> survivors = hosting.moves().get(move).survivors();
    for (int heir : survivors.isEmpty() ? hosting.moves().get(move).fault().nodes() : survivors) {
      Route route = new Route(move, stage.index(), heir);
      ClientLog log = new ClientLog(route.file(stage));
      exits.put(heir, new Exit(route, log));
    }
  }

  Map<Route, ClientLog> logs() {
    return exits.values().stream().collect(Collectors.toMap(Exit::route, Exit::log));
  }

  /** Saves all of a client's rooms. */
  void enrol(Recorder client) {
    synchronized (client) {
      client.backUp();
      append(Lines.idOf(client), new Lines().client(client));
    }
  }

  @Override
  public void save(Tally client, long[] slots, int at) {
    var lines = new Lines();
    lines.save(client, slots, at);
    append(Lines.idOf(client), lines);
  }

  @Override
  public void remove(Tally client, int room, @Nullable Position last) {
    var lines = new Lines();
    lines.remove(client, room, last);
    append(Lines.idOf(client), lines);
  }

  void opened(Draft post) {
    append(Popularity.session(post.user(), post.device()), new Lines().post(post));
  }

  /** The ledger comes first: a kill in between makes one more retry, and loses nothing. */
  void concluded(Draft post, Entry entry) {
    LongSet gone = departedBeside(post.user());
    synchronized (gone) {
      if (!gone.contains(Popularity.session(post.user(), post.device()))) {
        stage.ledger().accept(entry);
        append(Line.CONCLUDED, post.user(), post.device(), post.tag(), 0, 0, 0);
      }
    }
  }

  void departed(Recorder client) {
    LongSet gone = departedBeside(client.userNumber());
    synchronized (gone) {
      append(Line.DEPARTED, client.userNumber(), client.device(), stage.clock().micros(), 0, 0, 0);
      gone.add(Popularity.session(client.userNumber(), client.device()));
    }
  }

  /** All clients have departed. */
  void end() {
    appendToAll(Line.END);
  }

  /** All clients that are here have been enrolled. */
  void enrolledAll() {
    appendToAll(Line.ALL_SAVED);
  }

  private void appendToAll(Line kind) {
    for (Exit exit : exits.values()) {
      exit.log.append(new Lines().add(kind, 0, 0, 0, 0, 0).bytes());
    }
  }

  private void append(Line kind, int user, int device, long a, long b, long c, long d) {
    long client = Popularity.session(user, device);
    append(client, new Lines().add(kind, client, a, b, c, d));
  }

  private void append(long client, Lines lines) {
    int user = Popularity.user(client);
    LongSet gone = departedBeside(user);
    synchronized (gone) {
      if (!gone.contains(client)) {
        exits.get(hosting.host(user, move + 1)).log.append(lines.bytes());
      }
    }
  }

  private LongSet departedBeside(int user) {
    return departed.get(user % STRIPES);
  }
}
