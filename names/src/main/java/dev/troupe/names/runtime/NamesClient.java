package dev.troupe.names.runtime;

import dev.troupe.names.NameUnavailableException;
import dev.troupe.names.protocol.NamesProtocol;
import dev.troupe.process.Reason;
import dev.troupe.process.WorkClass;
import dev.troupe.process.spi.HostingEngine;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * The way into the protocol from other threads, and back out. Work goes in a little at a time,
 * since no task of the protocol may be long; and application code never runs on the protocol's
 * thread.
 */
final class NamesClient {
  private static final int MOST_OPEN_REQUESTS = 1_000_000;

  /** One request, to be ended once. Its result has the lower of its own class and the search's. */
  final class Request<T> {
    private final CompletableFuture<T> future = new CompletableFuture<>();
    private final WorkClass asked = WorkClass.current();

    void succeed(T result) {
      open.remove(this);
      engine.execute(workClass(), () -> future.complete(result));
    }

    void fail(RuntimeException failure) {
      open.remove(this);
      engine.execute(workClass(), () -> future.completeExceptionally(failure));
    }

    void fail(String problem, Reason reason) {
      fail(new NameUnavailableException(problem, reason));
    }

    private WorkClass workClass() {
      return asked == WorkClass.LIVE ? WorkClass.current() : WorkClass.RECOVERY;
    }
  }

  final LongAdder namesLost = new LongAdder();
  final HostingEngine engine;

  /** Its parts may be used only inside a task, unless they say that they are thread-safe. */
  final NamesProtocol protocol;

  final Transit transit;

  private final Set<Request<?>> open = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  NamesClient(HostingEngine engine, NamesProtocol protocol, Transit transit) {
    this.engine = engine;
    this.protocol = protocol;
    this.transit = transit;
  }

  /**
   * Runs a task in the protocol, in order. Each stands for a process or a request, which bounds
   * them.
   */
  void post(Runnable task) {
    if (!isClosed()) {
      protocol.rpc.soon(task);
    }
  }

  /** Runs a task in the protocol that will end the request within a bounded time. */
  <T> CompletableFuture<T> request(Consumer<Request<T>> task) {
    return request(true, task);
  }

  /** The same. Unless it is {@code live}, the task keeps no order with those that are. */
  <T> CompletableFuture<T> request(boolean live, Consumer<Request<T>> task) {
    var request = new Request<T>();
    if (open.size() >= MOST_OPEN_REQUESTS) {
      request.fail("A million requests about names are open; wait for some", Reason.TIMEOUT);
      return request.future;
    }
    open.add(request);
    if (!isClosed()) {
      protocol.rpc.soon(live, () -> task.accept(request));
    }
    if (isClosed()) {
      refuse(request);
    }
    return request.future;
  }

  /** Once the node is closing, it starts and restarts nothing. */
  boolean isClosing() {
    return engine.isClosing();
  }

  void beginClosing() {
    engine.beginClosing();
  }

  boolean isClosed() {
    return closed;
  }

  void close() {
    closed = true;
    open.forEach(this::refuse);
  }

  private void refuse(Request<?> request) {
    request.fail("Node " + engine.id() + " has been closed", Reason.SHUTDOWN);
  }
}
