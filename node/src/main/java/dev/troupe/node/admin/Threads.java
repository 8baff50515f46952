package dev.troupe.node.admin;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Platform threads, since virtual ones would take turns with the processes that they look at.
 *
 * <p>An order holds its thread for minutes, also once its client has given up and ordered again. So
 * each has a pool of its own, and crowds out neither the questions nor an order that would help it.
 */
final class Threads implements AutoCloseable {
  private final ExecutorService forQuestions;
  private final Map<String, ExecutorService> byOrder = new HashMap<>();

  /** A pool has no thread while it is idle, and rejects a task when {@code most} are busy. */
  Threads(int most, String name) {
    forQuestions = pool(most, name);
    Commands.ORDERS.forEach(order -> byOrder.put(order, pool(most, name + "-" + order)));
  }

  Executor of(String command) {
    return byOrder.getOrDefault(command, forQuestions);
  }

  @Override
  public void close() {
    forQuestions.shutdownNow();
    byOrder.values().forEach(ExecutorService::shutdownNow);
  }

  private static ExecutorService pool(int most, String name) {
    var factory = Thread.ofPlatform().daemon().name(name + "-", 0).factory();
    return new ThreadPoolExecutor(0, most, 1, TimeUnit.MINUTES, new SynchronousQueue<>(), factory);
  }
}
