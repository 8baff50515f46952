package dev.troupe.cluster.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.troupe.process.schedule.LoopThread;
import dev.troupe.process.schedule.OwnThreads;
import dev.troupe.process.schedule.Scheduler;
import dev.troupe.process.schedule.SharedLoop;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoRegistration;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A Netty event loop that can be a {@link SharedLoop}. It is then run by one thread at a time, but
 * not always by the same. Otherwise it is an ordinary loop on a thread of its own.
 */
public final class SharedEventLoop extends SingleThreadIoEventLoop {
  private static final Logger LOG = LoggerFactory.getLogger(SharedEventLoop.class);

  /** Busy senders never stop asking for flushes; after this long the sockets get their turn. */
  private static final int TASK_QUANTUM_MILLIS = 1;

  private record NoWait(boolean canBlock) implements IoHandlerContext {
    @Override
    public long delayNanos(long now) {
      return 0;
    }

    @Override
    public long deadlineNanos() {
      return -1;
    }
  }

  /** Netty's handler, except that a new task wakes whoever serves the loop at present. */
  private record Redirected(IoHandler handler, SharedEventLoop loop) implements IoHandler {
    @Override
    public void wakeup() {
      if (!(loop.shared instanceof SharedLoop shared && shared.requestRound())) {
        handler.wakeup();
      }
    }

    @Override
    public void initialize() {
      handler.initialize();
    }

    @Override
    public int run(IoHandlerContext context) {
      return handler.run(context);
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
      return handler.register(handle);
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> type) {
      return handler.isCompatible(type);
    }

    @Override
    public void prepareToDestroy() {
      handler.prepareToDestroy();
    }

    @Override
    public void destroy() {
      handler.destroy();
    }
  }

  private final class Rounds implements SharedLoop.Rounds {
    /** The sockets come last, since Java tells Linux what to watch for only when it selects. */
    @Override
    public long runRound() {
      runAllTasks(MILLISECONDS.toNanos(TASK_QUANTUM_MILLIS));
      boolean mayHaveMore = serveReadySockets() > 0;
      return mayHaveMore || hasTasks() ? 0 : delayNanos(System.nanoTime());
    }

    @Override
    public boolean needsOwnThread() {
      return isShuttingDown() || period > 0;
    }
  }

  /** Whether it is a node's one loop, and not one of a group. */
  private final boolean isCentral;

  private volatile @Nullable SharedLoop shared;
  private volatile long period;
  private volatile @Nullable Thread betweenRounds;
  private long nextRoundAt = System.nanoTime();

  SharedEventLoop(String name, IoHandlerFactory handlers) {
    this(null, threadsCalled(name), handlers);
  }

  private SharedEventLoop(
      @Nullable IoEventLoopGroup group, Executor threads, IoHandlerFactory handlers) {
    super(
        group,
        threads,
        loop -> new Redirected(handlers.newHandler(loop), (SharedEventLoop) loop),
        Integer.MAX_VALUE,
        RejectedExecutionHandlers.reject(),
        TASK_QUANTUM_MILLIS);
    isCentral = group == null;
  }

  /** So many loops for NIO channels, which are shared with {@code workers}. */
  public static IoEventLoopGroup newGroup(String name, int loops, Scheduler workers) {
    if (loops < 1) {
      throw new IllegalArgumentException("There must be at least one event loop, not " + loops);
    }
    var group =
        new MultiThreadIoEventLoopGroup(loops, threadsCalled(name), NioIoHandler.newFactory()) {
          @Override
          protected IoEventLoop newChild(
              Executor threads, IoHandlerFactory handlers, Object... arguments) {
            return new SharedEventLoop(this, threads, handlers);
          }
        };
    group.forEach(loop -> ((SharedEventLoop) loop).shareWith(workers));
    return group;
  }

  /** Has {@code workers} serve this loop from now on, where that can be done. It must be idle. */
  void shareWith(Scheduler workers) {
    if (SharedLoop.isSupported()) {
      EpollFiles.awaitedBy(this).ifPresent(file -> execute(() -> share(workers, file)));
    }
  }

  private void share(Scheduler workers, int file) {
    try {
      shared = new SharedLoop(workers, file, isCentral, new Rounds());
    } catch (IOException failure) {
      LOG.info("Sockets keep a thread of their own, which is slower: {}", failure.getMessage());
    }
  }

  /**
   * Unless this is 0, its own thread runs it, and begins a round only once in so many nanoseconds.
   */
  void setPeriod(long nanos) {
    period = nanos;
  }

  /** Cuts the wait for the next round short. Any thread. */
  void beginRoundNow() {
    LockSupport.unpark(betweenRounds);
  }

  /** Null if the loop is not shared. */
  @Nullable LoopThread threadInCharge() {
    return shared instanceof SharedLoop loop ? loop.threadInCharge() : null;
  }

  @Override
  public boolean inEventLoop(Thread thread) {
    return shared instanceof SharedLoop loop ? loop.isHeldBy(thread) : super.inEventLoop(thread);
  }

  @Override
  protected void run() {
    try {
      super.run();
    } finally {
      if (shared instanceof SharedLoop loop) {
        loop.close();
      }
    }
  }

  @Override
  protected int runIo() {
    if (shared instanceof SharedLoop loop) {
      loop.lend();
    }
    awaitNextRound();
    // A worker may have taken the task by which Netty keeps an ending loop from waiting.
    return isShuttingDown() ? serveReadySockets() : super.runIo();
  }

  private void awaitNextRound() {
    long nanos = period;
    if (nanos > 0) {
      betweenRounds = Thread.currentThread();
      LockSupport.parkNanos(this, Math.min(nanos, nextRoundAt - System.nanoTime()));
      long now = System.nanoTime();
      nextRoundAt = now + nanos - Math.floorMod(now, nanos);
    }
  }

  /**
   * NIO's handler is told to block for no time. Otherwise it would repeat its last wake-up after
   * each round, and so ask for another for ever.
   */
  private int serveReadySockets() {
    IoHandler handler = ((Redirected) ioHandler()).handler();
    return handler.run(new NoWait(handler instanceof NioIoHandler));
  }

  private static Executor threadsCalled(String name) {
    ThreadFactory threads = new DefaultThreadFactory(name, true);
    return body -> threads.newThread(OwnThreads.marked(body)).start();
  }
}
