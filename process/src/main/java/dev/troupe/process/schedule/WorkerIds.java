package dev.troupe.process.schedule;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the workers that have a thread, from 1. A task can then note who runs it without storing
 * a reference, which the collector would have to hear of. Numbers are used again.
 */
final class WorkerIds {
  private @Nullable Worker[] workers = new Worker[16];
  private int[] free = new int[workers.length];
  private int freeCount;
  private int highest;

  synchronized int add(Worker worker) {
    int number = freeCount > 0 ? free[--freeCount] : ++highest;
    if (number == workers.length) {
      workers = Arrays.copyOf(workers, 2 * number);
      free = Arrays.copyOf(free, 2 * number);
    }
    workers[number] = worker;
    return number;
  }

  synchronized void remove(int number) {
    workers[number] = null;
    free[freeCount++] = number;
  }

  synchronized @Nullable Worker get(int number) {
    return workers[number];
  }
}
