package dev.troupe.cluster.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.troupe.process.schedule.ThreadPriorities;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import org.jspecify.annotations.Nullable;

/**
 * Threads that take over the ciphers and the system calls under {@link HeavyTraffic}. Those are
 * then two thirds of the network thread's work, and it is full long before the cores are. With few
 * bytes, handing each packet to another thread would cost more than it saves.
 *
 * <p>For the network's thread.
 */
final class SocketThreads {
  private final String name;
  private final IoHandlerFactory handlers;
  private volatile @Nullable EventLoopGroup loops;

  SocketThreads(String name, IoHandlerFactory handlers) {
    this.name = name;
    this.handlers = handlers;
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
