package dev.troupe.tidewire.load;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads that make load. If one fails, the run must not pass for having had less of it. */
final class Crew {
  private static final Logger LOG = LoggerFactory.getLogger(Crew.class);

  interface Job {
    void run() throws Exception;
  }

  private final List<Thread> threads = new CopyOnWriteArrayList<>();
  private final List<String> failures = new CopyOnWriteArrayList<>();

  void start(String name, Job job) {
    threads.add(Thread.ofPlatform().daemon().name(name).start(() -> run(name, job)));
  }

  boolean isDone() {
    return threads.stream().noneMatch(Thread::isAlive);
  }

  /** Stops the threads that should have ended by now. Each that has not is a failure. */
  void finish() {
    for (Thread thread : threads) {
      if (thread.isAlive()) {
        failures.add("'%s' was still at work when the run ended".formatted(thread.getName()));
      }
    }
    stop();
  }

  void stop() {
    threads.forEach(Thread::interrupt);
  }

  List<String> failures() {
    return List.copyOf(failures);
  }

  private void run(String name, Job job) {
    try {
      job.run();
    } catch (InterruptedException _) {
      LOG.debug("'{}' was stopped", name);
    } catch (Throwable failure) {
      LOG.error("'{}' failed", name, failure);
      failures.add("'%s' failed: %s".formatted(name, failure));
    }
  }
}
