package dev.troupe.verify.state.real;

import dev.troupe.node.Node;
import dev.troupe.state.SharedSet;
import dev.troupe.state.Write;
import dev.troupe.state.WriteOutcome;
import dev.troupe.verify.nodes.Console;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * One node's clients. Each adds an element that is never used again, and removes every third one
 * afterwards. What they learn is reported at once, so that killing the node cannot erase it.
 */
final class Load {
  static final int KEYS = 64;
  private static final int CLIENTS = 8;

  private final Node node;
  private final Console console;
  private final AtomicLong numbers = new AtomicLong();
  private final AtomicLong slowestNanos = new AtomicLong();
  private final List<Thread> clients = new ArrayList<>();
  private volatile boolean running;

  Load(Node node, Console console) {
    this.node = node;
    this.console = console;
  }

  static String key(int index) {
    return "load/" + index;
  }

  synchronized void start(int writesPerSecond) {
    running = true;
    Duration gap = Duration.ofSeconds(CLIENTS).dividedBy(writesPerSecond);
    for (int i = 0; i < CLIENTS; i++) {
      clients.add(Thread.ofPlatform().daemon().start(() -> run(gap)));
    }
  }

  synchronized void stop() throws InterruptedException {
    running = false;
    for (Thread client : clients) {
      client.join();
    }
    clients.clear();
  }

  /** The longest that a write has taken since the last call. */
  long takeSlowestMillis() {
    return slowestNanos.getAndSet(0) / 1_000_000;
  }

  private void run(Duration gap) {
    while (running) {
      // Skewed, so that some sets are large and most are small.
      int index = (int) (KEYS * Math.pow(ThreadLocalRandom.current().nextDouble(), 2));
      long number = numbers.incrementAndGet();
      String element = node.id() + "/" + number;
      SharedSet<String> set = node.state().set(key(index), String.class);
      String subject = index + " " + element;
      if (write("add", subject, () -> set.add(element), gap) && number % 3 == 0) {
        console.report("remove Begun " + subject);
        write("remove", subject, () -> set.remove(element), gap);
      }
    }
  }

  private boolean write(String verb, String subject, Supplier<Write> write, Duration gap) {
    long start = System.nanoTime();
    WriteOutcome outcome = write.get().outcome().join();
    long took = System.nanoTime() - start;
    slowestNanos.accumulateAndGet(took, Math::max);
    console.report(verb + " " + outcome.getClass().getSimpleName() + " " + subject);
    LockSupport.parkNanos(gap.toNanos() - took);
    return outcome instanceof WriteOutcome.Acknowledged;
  }
}
