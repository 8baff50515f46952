package dev.troupe.cluster.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.troupe.process.schedule.ThreadPriorities;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Threads that take over the ciphers and the system calls while a node moves many bytes. Those are
 * then two thirds of the network thread's work, and it is full long before the cores are. With few
 * bytes, handing each packet to another thread would cost more than it saves.
 *
 * <p>For the network's thread.
 */
final class SocketThreads {
  /** Both directions together. It takes about a quarter of the network's thread. */
  private static final long MANY_BYTES_A_SECOND = 128L << 20;

  private static final long FEW_BYTES_A_SECOND = MANY_BYTES_A_SECOND / 2;
  private static final long PERIOD = Duration.ofMillis(250).toNanos();

  private final String name;
  private final IoHandlerFactory handlers;
  private volatile @Nullable EventLoopGroup loops;
  private long periodBegan = System.nanoTime();
  private long bytes;
  private boolean areNeeded;

  SocketThreads(String name, IoHandlerFactory handlers) {
    this.name = name;
    this.handlers = handlers;
  }

  /** So many bytes have been sent or received. Returns whether sockets belong on these threads. */
  boolean areNeededAfter(int count, long now) {
    bytes += count;
    if (now - periodBegan >= PERIOD) {
      double rate = bytes * 1e9 / (now - periodBegan);
      areNeeded = rate > (areNeeded ? FEW_BYTES_A_SECOND : MANY_BYTES_A_SECOND);
      periodBegan = now;
      bytes = 0;
    }
    return areNeeded;
  }

  EventLoop next() {
    EventLoopGroup all = loops;
    if (all == null) {
      int count = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);
      all = new MultiThreadIoEventLoopGroup(count, new DefaultThreadFactory(name, true), handlers);
      all.forEach(loop -> loop.execute(ThreadPriorities::wakeCallerFirst));
      loops = all;
    }
    return all.next();
  }

  /** Closes their sockets, after the tasks that wait. The network's thread must have ended. */
  void close() {
    if (loops instanceof EventLoopGroup all) {
      all.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly(5, SECONDS);
    }
  }
}
