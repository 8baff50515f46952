package dev.troupe.verify.state.real;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.node.Node;
import dev.troupe.process.Bytes;
import dev.troupe.process.Pid;
import dev.troupe.state.Page;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import dev.troupe.state.Write;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Writes that are made as fast as a node takes them. Each method returns the seconds that it took.
 */
final class Bulk {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final Node node;
  private final State state;

  Bulk(Node node) {
    this.node = node;
    state = node.state();
  }

  /** Stores registers of 1 KiB that do not compress. */
  double fill(int count) throws InterruptedException {
    return run(
        count,
        1_000,
        i -> {
          byte[] value = new byte[1024];
          ThreadLocalRandom.current().nextBytes(value);
          return written(state.register(own("fill", i), Bytes.class).set(Bytes.copyOf(value)));
        });
  }

  /** Adds and removes the same thousand elements. */
  double churn(int count) throws InterruptedException {
    SharedSet<Integer> set = state.set("churn", Integer.class);
    return run(
        count, 1_000, i -> written(i / 1000 % 2 == 0 ? set.add(i % 1000) : set.remove(i % 1000)));
  }

  /** Adds so many thousands of elements to the set {@code key}. */
  double grow(String key, int thousands) throws InterruptedException {
    SharedSet<String> set = state.set(key, String.class);
    return run(
        thousands,
        4,
        i ->
            written(
                set.addAll(
                    IntStream.range(0, 1000).mapToObj(j -> "user-" + (i * 1000 + j)).toList())));
  }

  /** Adds elements one after the other. */
  double addSingly(String key, int count) throws InterruptedException {
    SharedSet<String> set = state.set(key, String.class);
    return run(count, 1, _ -> written(set.add("single-" + ThreadLocalRandom.current().nextLong())));
  }

  /** Counts the distinct elements of a set, page by page. */
  int countInPages(String key) {
    SharedSet<String> set = state.set(key, String.class);
    var seen = new HashSet<String>();
    for (Page<String> page = set.page(5_000).join();
        ;
        page = set.page(page.items().getLast(), 5_000).join()) {
      page.items().forEach(element -> check(seen.add(element), "%s is on two pages", element));
      if (!page.more()) {
        return seen.size();
      }
    }
  }

  /** Gives each of so many small sets two elements, all at once. */
  double smallSets(int count) throws InterruptedException {
    return run(
        count,
        count,
        i -> written(state.set(own("small", i), Integer.class).addAll(List.of(i, -1))));
  }

  /** Reads the small sets of another node, all at once. */
  double readSmallSets(String name, int count) throws InterruptedException {
    return run(
        count,
        count,
        i ->
            state
                .set("small/" + name + "/" + i, Integer.class)
                .read()
                .thenAccept(set -> check(set.equals(Set.of(i, -1)), "set %d is %s", i, set)));
  }

  /** Subscribes a process to each small set of a node, and waits for the snapshots. */
  double subscribe(List<Pid<Object>> processes, String name) throws InterruptedException {
    var snapshots = new CountDownLatch(processes.size());
    Function<SharedSet.Change<Integer>, Object> toMessage =
        change -> {
          snapshots.countDown();
          return change;
        };
    long start = System.nanoTime();
    for (int i = 0; i < processes.size(); i++) {
      state.set("small/" + name + "/" + i, Integer.class).subscribe(processes.get(i), toMessage);
    }
    check(snapshots.await(PATIENCE.toSeconds(), TimeUnit.SECONDS), "snapshots are missing");
    return (System.nanoTime() - start) / 1e9;
  }

  /** Makes processes present, all at once. */
  double track(List<Pid<Object>> processes) throws InterruptedException {
    return run(
        processes.size(),
        processes.size(),
        i -> written(state.presence(own("here", i / 2), Integer.class).track(processes.get(i), i)));
  }

  private String own(String prefix, int number) {
    return prefix + "/" + node.id().name() + "/" + number;
  }

  private static Write written(Write write) {
    return write.retrying(PATIENCE);
  }

  private static double run(int count, int inFlight, IntFunction<CompletableFuture<?>> operation)
      throws InterruptedException {
    var room = new Semaphore(inFlight);
    var failures = new ConcurrentLinkedQueue<Throwable>();
    long start = System.nanoTime();
    for (int i = 0; i < count && failures.isEmpty(); i++) {
      room.acquire();
      operation
          .apply(i)
          .whenComplete(
              (_, failure) -> {
                if (failure != null) {
                  failures.add(failure);
                }
                room.release();
              });
    }
    room.acquire(inFlight);
    check(failures.isEmpty(), "%d failed, such as: %s", failures.size(), failures.peek());
    return (System.nanoTime() - start) / 1e9;
  }
}
