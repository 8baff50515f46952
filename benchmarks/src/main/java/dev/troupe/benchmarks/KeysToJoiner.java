package dev.troupe.benchmarks;

import dev.troupe.node.Node;
import dev.troupe.state.State;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * A fourth node joins three that hold 20,000 keys. As for the Pekko peer, the clock starts when it
 * is a member. It stops when the joiner has its share, three quarters of the keys, on its own disk
 * and answers for them.
 */
final class KeysToJoiner {
  private static final int KEYS = 20_000;
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private KeysToJoiner() {}

  static void fill(State state) {
    IntStream.range(0, KEYS)
        .mapToObj(i -> state.set("key-" + i, String.class).add("user-" + i))
        .toList()
        .forEach(CompletableFuture::join);
  }

  static Map<String, Number> take(String key) throws Exception {
    try (Nodes nodes = Nodes.onlyFar(3)) {
      nodes.fillFromFar();
      long started = System.nanoTime();
      Node joiner = nodes.near();
      await(() -> joiner.cluster().view().isPresent());
      long admitted = System.nanoTime();
      await(() -> homes(joiner) > 0);
      long seated = System.nanoTime();
      await(() -> hasItsShare(joiner));
      long done = System.nanoTime();
      return Map.of(
          key,
          (done - admitted) / 1e9,
          "keys_to_joiner_from_start_s",
          (done - started) / 1e9,
          "keys_to_joiner_from_first_seat_s",
          (done - seated) / 1e9,
          "keys_on_joiner",
          readItsShare(joiner));
    }
  }

  private static boolean hasItsShare(Node joiner) {
    String name = joiner.id().name();
    var groups = joiner.cluster().view().orElseThrow().groups();
    // The figures lag the view a little, but a listing fails until every shard answers.
    return homes(joiner) >= groups.size() * 3 / 4
        && joiner.state().replica(name).keys("none", 1).handle((page, _) -> page != null).join();
  }

  private static long homes(Node joiner) {
    return joiner.cluster().view().orElseThrow().groups().stream()
        .filter(group -> group.homes().contains(joiner.id().name()))
        .count();
  }

  private static int readItsShare(Node joiner) {
    String name = joiner.id().name();
    State own = joiner.state().replica(name);
    List<Integer> share =
        IntStream.range(0, KEYS).filter(i -> own.homes("key-" + i).contains(name)).boxed().toList();
    for (int i : share) {
      if (!own.set("key-" + i, String.class).read().join().equals(Set.of("user-" + i))) {
        throw new IllegalStateException("The joiner has a wrong value for key-" + i);
      }
    }
    return share.size();
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    long start = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - start > PATIENCE.toNanos()) {
        throw new IllegalStateException("The joiner did not get its share in time");
      }
      Thread.sleep(10);
    }
  }
}
