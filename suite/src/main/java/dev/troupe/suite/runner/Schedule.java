package dev.troupe.suite.runner;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * Decides which job starts when, and on which cores. No two jobs share a core.
 *
 * <p>The longest job goes first. While it waits for enough cores, a later job may use those that
 * are free, if that is not expected to delay it. This is known as EASY backfilling.
 */
final class Schedule {
  /** A job that has been given cores. */
  record Slot(Job job, List<Integer> cores, double expectedEnd) {}

  private final List<Job> waiting = new ArrayList<>();
  private final ToDoubleFunction<Job> seconds;
  private final TreeSet<Integer> free;
  private final Map<Job, Slot> running = new HashMap<>();

  Schedule(ToDoubleFunction<Job> seconds, List<Integer> cores) {
    this.seconds = seconds;
    this.free = new TreeSet<>(cores);
  }

  void add(List<Job> jobs) {
    waiting.addAll(jobs);
    waiting.sort(Comparator.comparingDouble(seconds).reversed());
  }

  boolean isDone() {
    return waiting.isEmpty() && running.isEmpty();
  }

  /** Takes the jobs that are to start now, a time in seconds. */
  List<Slot> start(double now) {
    var started = new ArrayList<Slot>();
    while (!waiting.isEmpty() && waiting.getFirst().cores() <= free.size()) {
      started.add(take(waiting.getFirst(), now));
    }
    for (Job job : List.copyOf(waiting)) {
      if (job.cores() <= free.size() && !delays(job, waiting.getFirst(), now)) {
        started.add(take(job, now));
      }
    }
    return started;
  }

  void finish(Job job) {
    Slot slot = running.remove(job);
    if (slot != null) {
      free.addAll(slot.cores());
    }
  }

  private boolean delays(Job job, Job first, double now) {
    int available = free.size();
    double turn = now;
    for (Slot slot : byEnd().toList()) {
      if (available >= first.cores()) {
        break;
      }
      available += slot.cores().size();
      turn = slot.expectedEnd();
    }
    return now + seconds.applyAsDouble(job) > turn && available - job.cores() < first.cores();
  }

  private Stream<Slot> byEnd() {
    return running.values().stream().sorted(Comparator.comparingDouble(Slot::expectedEnd));
  }

  private Slot take(Job job, double now) {
    List<Integer> cores = free.stream().limit(job.cores()).toList();
    cores.forEach(free::remove);
    waiting.remove(job);
    var slot = new Slot(job, cores, now + seconds.applyAsDouble(job));
    running.put(job, slot);
    return slot;
  }
}
