package dev.troupe.tidewire.gateway;

import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One thread that reads many connections. In place of timers it looks at each of them about twice a
 * second, a few at a time, so a deadline is kept to within half a second.
 */
final class Loop {
  private static final Logger LOG = LoggerFactory.getLogger(Loop.class);
  private static final int KERNEL_BUFFER_BYTES = 64 << 10;
  private static final int TICK_MILLIS = 20;
  private static final int TICKS_PER_SWEEP = 25;

  private interface Step {
    void run() throws IOException;
  }

  private final Service service;
  private final Selector selector = Selector.open();
  private final ByteBuffer buffer = ByteBuffer.allocate(2 * FrameReader.MAX_FRAME_BYTES);

  /** One for each stranger, and one each time that the roster hurries one. */
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

  /** A closed one stays until the sweep comes by. */
  private final List<Connection> connections = new ArrayList<>();

  private int sweptUpTo;
  private long lastTick;
  private boolean isStopped;

  Loop(Service service, String name) throws IOException {
    this.service = service;
    Thread.ofPlatform().daemon().name(name).start(this::run);
  }

  /** Serves a socket that has just been accepted. */
  void adopt(SocketChannel channel) {
    execute(() -> register(channel));
  }

  /** Closes one of this loop's sockets if its client is slow to sign in. It may only be unread. */
  void hurry(SocketChannel channel) {
    execute(
        () -> {
          SelectionKey key = channel.keyFor(selector);
          if (key != null && key.attachment() instanceof Connection connection) {
            guarded(connection, () -> connection.hurry(buffer));
          }
        });
  }

  void dismissAll(Farewell why) {
    execute(() -> connections.forEach(connection -> connection.dismiss(why)));
  }

  /** Has all connections closed, and the thread end. */
  void stop() {
    execute(() -> isStopped = true);
  }

  private void execute(Runnable task) {
    tasks.add(task);
    selector.wakeup();
  }

  private void run() {
    lastTick = System.nanoTime();
    while (!isStopped) {
      try {
        turn();
      } catch (IOException | RuntimeException | Error failure) {
        LOG.error("The gateway goes on after an unexpected failure", failure);
      }
    }
    connections.forEach(Connection::close);
    try {
      selector.close();
    } catch (IOException failure) {
      LOG.warn("Cannot close a selector", failure);
    }
  }

  /** It reads before it looks at deadlines, in case this thread was held up. */
  private void turn() throws IOException {
    selector.select(this::onReady, TICK_MILLIS);
    for (Runnable task; (task = tasks.poll()) != null; ) {
      task.run();
    }
    long now = System.nanoTime();
    long ticks = (now - lastTick) / (TICK_MILLIS * 1_000_000L);
    if (ticks > 0) {
      lastTick = now;
      sweep(
          Math.ceilDiv(connections.size() * Math.min(ticks, TICKS_PER_SWEEP), TICKS_PER_SWEEP),
          now);
    }
  }

  private void onReady(SelectionKey key) {
    var connection = (Connection) key.attachment();
    guarded(connection, () -> connection.onReady(buffer));
  }

  /** A failure ends only the one connection. */
  private static void guarded(Connection connection, Step step) {
    try {
      step.run();
    } catch (IOException _) {
      connection.close();
    } catch (RuntimeException | Error failure) {
      LOG.warn("Closing a client's connection", failure);
      connection.close();
    }
  }

  private void register(SocketChannel channel) {
    try {
      channel.configureBlocking(false);
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
      channel.setOption(StandardSocketOptions.SO_SNDBUF, KERNEL_BUFFER_BYTES);
      SelectionKey key = channel.register(selector, SelectionKey.OP_READ);
      var connection = new Connection(key, service, System.nanoTime());
      key.attach(connection);
      connections.add(connection);
    } catch (IOException _) {
      service.roster().close(channel);
    }
  }

  private void sweep(long count, long now) {
    for (long left = count; left > 0 && !connections.isEmpty(); ) {
      sweptUpTo = sweptUpTo < connections.size() ? sweptUpTo : 0;
      Connection connection = connections.get(sweptUpTo);
      if (connection.isOpen()) {
        sweptUpTo++;
        left--;
        connection.checkDeadlines(now);
      } else {
        connections.set(sweptUpTo, connections.getLast());
        connections.removeLast();
      }
    }
  }
}
