package dev.troupe.verify.nodes;

import dev.troupe.testkit.cluster.JavaCommand;
import dev.troupe.testkit.cluster.Jvm;
import dev.troupe.testkit.cluster.LocalClusterException;
import dev.troupe.testkit.cluster.LocalNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The test's end of one node. Beside its program's commands, every node knows {@code ready}, {@code
 * members}, {@code reachable}, {@code drain}, {@code leave} and {@code down NAME}. Thread-safe.
 */
public final class RealNode {
  /** How long any command may take. It guards against hanging, and is no measure of speed. */
  public static final Duration PATIENCE = Duration.ofMinutes(2);

  /** What a node {@linkplain Console#report reported}, and this JVM's clock when that arrived. */
  public record Event(long nanoTime, String text) {}

  private final LocalNode machine;
  private final AtomicLong requests = new AtomicLong();
  private final List<Event> events = new ArrayList<>();
  private volatile Run run;

  RealNode(LocalNode machine, JavaCommand command) {
    this.machine = machine;
    run = listenTo(machine.start(command));
  }

  /** {@code n0}, {@code n1} and so on. */
  public String name() {
    return machine.name();
  }

  /** For killing, pausing and cutting it off. Restart it with {@link #restart}. */
  public LocalNode machine() {
    return machine;
  }

  /**
   * Runs a command, whose words have one space between them. Fails if it throws or the node dies.
   */
  public CompletableFuture<String> submit(String command) {
    Run current = run;
    String id = Long.toString(requests.incrementAndGet());
    var answer = new CompletableFuture<String>();
    current.waiting.put(id, answer);
    answer.whenComplete((_, _) -> current.waiting.remove(id));
    current.jvm.send(id + " " + command);
    current.failWaitingIfEnded();
    return answer.orTimeout(PATIENCE.plusSeconds(5).toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Runs a command and waits for its answer. */
  public String ask(String command) {
    try {
      return submit(command).join();
    } catch (CompletionException failure) {
      throw new IllegalStateException(
          "'%s' failed on %s (see %s): %s"
              .formatted(command, this, machine.log(), failure.getCause()),
          failure.getCause());
    }
  }

  /** Waits until the cluster has admitted it. */
  public RealNode awaitReady() {
    ask("ready");
    return this;
  }

  /** Starts it again once it has ended, without waiting until it is ready. */
  public RealNode restart(LocalNode.Disk disk) {
    run = listenTo(machine.restart(disk));
    return this;
  }

  /** All that it has reported, over all its starts. */
  public List<Event> events() {
    synchronized (events) {
      return List.copyOf(events);
    }
  }

  private Run listenTo(Jvm jvm) {
    var started = new Run(jvm);
    Thread.ofPlatform().daemon().name(name() + " answers").start(started::listen);
    return started;
  }

  @Override
  public String toString() {
    return name();
  }

  /** One start of the node, and the commands that it has yet to answer. */
  private final class Run {
    final Jvm jvm;
    final Map<String, CompletableFuture<String>> waiting = new ConcurrentHashMap<>();
    private final CompletableFuture<LocalClusterException> ended = new CompletableFuture<>();

    Run(Jvm jvm) {
      this.jvm = jvm;
    }

    void listen() {
      try {
        while (true) {
          hear(jvm.receive(Duration.ofDays(365)).split(" ", 3));
        }
      } catch (LocalClusterException end) {
        ended.complete(end);
        failWaitingIfEnded();
      }
    }

    void failWaitingIfEnded() {
      if (ended.isDone()) {
        waiting.values().forEach(answer -> answer.completeExceptionally(ended.join()));
      }
    }

    private void hear(String[] line) {
      if (line.length < 3) {
        return;
      }
      CompletableFuture<String> answer = waiting.get(line[0]);
      if (line[1].equals("event")) {
        synchronized (events) {
          events.add(new Event(System.nanoTime(), line[2]));
        }
      } else if (answer != null && line[1].equals("ok")) {
        answer.complete(line[2]);
      } else if (answer != null) {
        answer.completeExceptionally(new IllegalStateException(line[2]));
      }
    }
  }
}
