package dev.troupe.tidewire.load;

import dev.troupe.tidewire.workload.Draw;
import dev.troupe.tidewire.workload.Hosting;
import dev.troupe.tidewire.workload.Popularity;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Where the clients are that a node has sent away or refused, as far as this process has heard. All
 * others are where the {@link Hosting} says, and so are these once their node goes. Thread-safe.
 */
final class Whereabouts {
  // As in the client libraries.
  private static final long FIRST_BACKOFF_MILLIS = 200;
  private static final long LONGEST_BACKOFF_MILLIS = 5000;
  private static final long LASTING_MICROS = 30_000_000;

  /** A node that goes within so many seconds might not have taken a client in by then. */
  private static final double TO_ARRIVE = 5;

  /**
   * A client's way to another node.
   *
   * @param number how many it has made, with this one
   * @param failures how many of those followed each other with no lasting service in between
   * @param at in microseconds
   */
  record Trip(int node, int number, int failures, long at) {}

  private final Stage stage;
  private final Hosting hosting;
  private final Map<Long, Trip> latest = new ConcurrentHashMap<>();

  Whereabouts(Stage stage) {
    this.stage = stage;
    hosting = new Hosting(stage.world());
  }

  void note(long client, Trip trip) {
    latest.merge(client, trip, (one, other) -> one.number() > other.number() ? one : other);
  }

  boolean isEmpty() {
    return latest.isEmpty();
  }

  /** The clients that have made a trip. */
  LongStream travellers() {
    return latest.keySet().stream().mapToLong(Long::longValue);
  }

  /** How many of the workload's moves came before the client's last trip. */
  int movesBefore(int user, int device) {
    return last(user, device) instanceof Trip trip ? hosting.movesBy(trip.at() / 1e6) : 0;
  }

  /**
   * The client's node after so many of the workload's moves, or after its trip if that is later.
   */
  int nodeOf(int user, int device, int moves) {
    if (!(last(user, device) instanceof Trip trip)) {
      return hosting.host(user, moves);
    }
    int node = trip.node();
    for (int move = hosting.movesBy(trip.at() / 1e6); move < moves; move++) {
      boolean isGone = hosting.moves().get(move).fault().nodes().contains(node);
      node = isGone ? hosting.host(user, move + 1) : node;
    }
    return node;
  }

  /** Whether a trip has taken the client to another node than this. */
  boolean isAway(int user, int device) {
    return last(user, device) != null && nodeNow(user, device) != stage.index();
  }

  int nodeNow(int user, int device) {
    return nodeOf(user, device, hosting.movesBy(stage.clock().seconds()));
  }

  /** How long the client waits before it tries another node. */
  long backoffMillis(int user, int device) {
    long backoff = FIRST_BACKOFF_MILLIS << Math.min(failures(last(user, device)), 10);
    double jitter = 0.5 + ThreadLocalRandom.current().nextDouble();
    return (long) (Math.min(backoff, LONGEST_BACKOFF_MILLIS) * jitter);
  }

  /**
   * The client's next trip, unless no other node runs. It knows nothing of the others' load. A
   * user's clients choose alike, as they do when their node dies.
   */
  Optional<Trip> next(int user, int device, int from) {
    long now = stage.clock().micros();
    List<Integer> others =
        hosting.hosts(now / 1e6, TO_ARRIVE).stream().filter(node -> node != from).toList();
    if (others.isEmpty()) {
      return Optional.empty();
    }
    Trip last = last(user, device);
    int number = last == null ? 1 : last.number() + 1;
    int node = others.get(Draw.HOST.below(others.size(), stage.workload().seed() - number, user));
    return Optional.of(new Trip(node, number, failures(last) + 1, now));
  }

  private int failures(@Nullable Trip last) {
    return last == null || stage.clock().micros() - last.at() >= LASTING_MICROS
        ? 0
        : last.failures();
  }

  private @Nullable Trip last(int user, int device) {
    return latest.isEmpty() ? null : latest.get(Popularity.session(user, device));
  }
}
