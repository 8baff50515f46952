package dev.troupe.benchmarks;

import dev.troupe.cluster.Factory;
import dev.troupe.log.Saved;
import dev.troupe.names.KeepAlive;
import dev.troupe.names.Kept;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Bytes;
import dev.troupe.process.Context;
import dev.troupe.process.Outcome;
import dev.troupe.process.Pid;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * Calls that each save 1 KB of new random bytes, to 10,000 entities on five nodes, in a closed
 * loop. The busiest hundredth of the entities gets a tenth of the calls. There are ten seconds of
 * them after twenty of warming up. In the end each entity is stopped, and must load the number of
 * saves that were acknowledged to its callers.
 */
final class Saves {
  static final Factory<String, Order> DRIVER = new Factory<>("saves", String.class, Order.class);

  private static final int NODES = 5;
  private static final int IDS_PER_NODE = 2_000;
  private static final int IN_FLIGHT_PER_NODE = 200;
  private static final Duration TIME = Duration.ofSeconds(10);
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  enum Step {
    SAVE,
    STOP,
    LOAD
  }

  record Order(Step step, Pid<Result> reply) {}

  record Result(long saves, long p99Nanos) {}

  record Account(long saves, Bytes data) {}

  record Save(boolean onlyReads, Pid<Long> reply) {}

  private Saves() {}

  static Map<String, Number> take(String key) throws Exception {
    try (Nodes nodes = Nodes.withFar(NODES - 1)) {
      List<Pid<Order>> drivers = new ArrayList<>(nodes.startOnAllFar(DRIVER));
      drivers.add(nodes.near().spawn(new Driver(nodes.near())));
      order(drivers, Step.SAVE);
      order(drivers, Step.SAVE);
      List<Result> results = order(drivers, Step.SAVE);
      order(drivers, Step.STOP);
      order(drivers, Step.LOAD);
      return Map.of(
          key,
          results.stream().mapToLong(Result::saves).sum() / TIME.toSeconds(),
          "save_p99_ms",
          results.stream().mapToLong(Result::p99Nanos).max().orElseThrow() / 1e6);
    }
  }

  private static List<Result> order(List<Pid<Order>> drivers, Step step) {
    return drivers.stream()
        .map(
            driver ->
                CompletableFuture.supplyAsync(
                    () -> driver.<Result>call(reply -> new Order(step, reply), PATIENCE),
                    Thread::startVirtualThread))
        .toList()
        .stream()
        .map(CompletableFuture::join)
        .toList();
  }

  private static Behavior<Save> account(Saved<Account> saved) {
    return (self, save) -> {
      if (save.onlyReads()) {
        save.reply().send(saved.get().saves());
        return;
      }
      var data = new byte[1_000];
      ThreadLocalRandom.current().nextBytes(data);
      var next = new Account(saved.get().saves() + 1, Bytes.copyOf(data));
      self.onComplete(saved.save(next), done -> save.reply().send(done.saves()));
    };
  }

  /** One node's callers. Their entities run on all nodes. */
  static final class Driver implements Behavior<Order> {
    private final List<Kept<Save>> accounts;
    private final long[] acknowledged = new long[IDS_PER_NODE];
    private final Histogram latencies = new Histogram(3);
    private int inFlight;
    private int nextId;

    Driver(Node node) {
      node.cluster().register(Save.class, Order.class);
      KeepAlive<Save> kind =
          node.keepSaved("account", Account.class, new Account(0, Bytes.EMPTY), Saves::account);
      accounts =
          IntStream.range(0, IDS_PER_NODE)
              .mapToObj(id -> kind.get(node.id().name() + "-" + id))
              .toList();
    }

    @Override
    public void onMessage(Context<Order> self, Order order) {
      if (order.step() == Step.STOP) {
        accounts.stream().map(Kept::stop).toList().forEach(CompletableFuture::join);
        order.reply().send(new Result(0, 0));
        return;
      }
      latencies.reset();
      nextId = 0;
      long end = System.nanoTime() + TIME.toNanos();
      for (inFlight = 0; inFlight < IN_FLIGHT_PER_NODE; inFlight++) {
        if (order.step() == Step.SAVE) {
          call(self, order, end);
        } else {
          load(self, order);
        }
      }
    }

    private void call(Context<Order> self, Order order, long end) {
      var random = ThreadLocalRandom.current();
      int id = random.nextInt(random.nextInt(10) == 0 ? IDS_PER_NODE / 100 : IDS_PER_NODE);
      long began = System.nanoTime();
      self.<Save, Long>ask(
          accounts.get(id),
          reply -> new Save(false, reply),
          PATIENCE,
          outcome -> {
            expect(++acknowledged[id], outcome);
            long now = System.nanoTime();
            if (now < end) {
              latencies.recordValue(now - began);
              call(self, order, end);
            } else if (--inFlight == 0) {
              order
                  .reply()
                  .send(new Result(latencies.getTotalCount(), latencies.getValueAtPercentile(99)));
            }
          });
    }

    private void load(Context<Order> self, Order order) {
      int id = nextId++;
      self.<Save, Long>ask(
          accounts.get(id),
          reply -> new Save(true, reply),
          PATIENCE,
          outcome -> {
            expect(acknowledged[id], outcome);
            if (nextId < IDS_PER_NODE) {
              load(self, order);
            } else if (--inFlight == 0) {
              order.reply().send(new Result(0, 0));
            }
          });
    }

    private static void expect(long saves, Outcome<Long> outcome) {
      if (!outcome.equals(new Outcome.Replied<>(saves))) {
        throw new IllegalStateException("After " + saves + " saves, a call ended " + outcome);
      }
    }
  }
}
