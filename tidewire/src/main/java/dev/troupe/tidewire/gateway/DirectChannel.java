package dev.troupe.tidewire.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.List;

/**
 * A client's socket, which any thread may write to without going through the event loop. That takes
 * the JDK's channel, whose lock keeps a write from racing with a close. With epoll or io_uring the
 * write could hit a file that has since been given the same number.
 */
final class DirectChannel extends NioSocketChannel {
  /** Accepts them. */
  static final class Listener extends NioServerSocketChannel {
    @Override
    protected int doReadMessages(List<Object> accepted) throws IOException {
      SocketChannel socket = javaChannel().accept();
      if (socket == null) {
        return 0;
      }
      accepted.add(new DirectChannel(this, socket));
      return 1;
    }
  }

  /** Each takes up to 32 KiB, so together they take more than any client may send at once. */
  private static final int MOST_READS_AT_ONCE = 64;

  /** A pause holds up the client's other requests and its pongs too, so it is short. */
  private static final long LONGEST_PAUSE_MILLIS = 250;

  /** Until when the client has been told to wait. */
  private long awayUntil = System.nanoTime();

  private boolean isPaused;

  /** Whether the last read found neither a byte nor the end of the stream. */
  private boolean wasDry;

  private int received;

  private DirectChannel(Channel listener, SocketChannel socket) {
    super(listener, socket);
  }

  /** How many bytes have been read, modulo 2^32. It is for the event loop. */
  int received() {
    return received;
  }

  /** Returns how many bytes the kernel has taken. Netty must have nothing left to write. */
  int writeNow(ByteBuffer bytes) throws IOException {
    return javaChannel().write(bytes);
  }

  /**
   * Passes on all that has come, and returns whether the stream goes on after it. Netty stops at a
   * short read, and so would find the end only in its next round. It is for a task of the event
   * loop.
   */
  boolean readAll() {
    wasDry = false;
    for (int reads = 0; !wasDry && reads < MOST_READS_AT_ONCE && isReadable(); reads++) {
      unsafe().read();
    }
    return wasDry && isActive();
  }

  /**
   * The client has been refused for overload. If it should still have been waiting then, nothing is
   * read from it for a while, so its retries wait in its socket and cost the node nothing. It is
   * for a task of the event loop.
   */
  void onToldToWait(long millis) {
    long now = System.nanoTime();
    if (now - awayUntil < 0 && !isPaused && isActive()) {
      isPaused = true;
      clearReadPending();
      var _ =
          eventLoop().schedule(this::resume, Math.min(millis, LONGEST_PAUSE_MILLIS), MILLISECONDS);
    }
    awayUntil = now + MILLISECONDS.toNanos(millis);
  }

  @Override
  protected void doBeginRead() throws Exception {
    if (!isPaused) {
      super.doBeginRead();
    }
  }

  @Override
  protected int doReadBytes(ByteBuf into) throws Exception {
    int count = super.doReadBytes(into);
    wasDry = count == 0;
    received += Math.max(0, count);
    return count;
  }

  private void resume() {
    isPaused = false;
    readAll(); // Or the next pause would come before the rest, and the client fall ever further
    // behind.
    if (isReadable()) {
      read();
    }
  }

  private boolean isReadable() {
    return isActive() && config().isAutoRead();
  }
}
