package dev.troupe.node.admin;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Platform threads, since virtual ones would take turns with the processes that they look at. */
final class Threads {
  private Threads() {}

  /** It has none while it is idle, and rejects a task when all are busy. */
  static ExecutorService upTo(int most, String name) {
    var factory = Thread.ofPlatform().daemon().name(name + "-", 0).factory();
    return new ThreadPoolExecutor(0, most, 1, TimeUnit.MINUTES, new SynchronousQueue<>(), factory);
  }
}
