package dev.troupe.tidewire.gateway;

import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.channels.CancelledKeyException;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * All that is sent to one client, from any thread and without waiting. The caller's own thread
 * writes to the socket. Only what the kernel does not take goes into a backlog, which the
 * connection's {@link Loop} writes when there is room.
 *
 * <p>Invariant: the client gets a prefix of the frames that were sent. Once one is dropped, so is
 * every later one, and the connection closes.
 */
final class Outbox {
  /** A generous guess at what a frame costs beside its content, while it waits. */
  private static final int OVERHEAD_BYTES = 200;

  private static final int ALWAYS_ALLOWED_BYTES = 4 << 10;

  /** With more than this waiting, a client must not stall. */
  private static final int MUCH_BYTES = 64 << 10;

  /** How far a replay may run ahead of what the kernel has taken. */
  private static final int REPLAY_BYTES = 32 << 10;

  private static final long SHORTEST_WAIT_NANOS = 1_000_000;
  private static final long LONGEST_WAIT_NANOS = 50_000_000;

  /** A socket that is closed while the client is sending is reset, which can lose the farewell. */
  private static final long LINGER_NANOS = 2_000_000_000;

  private static final class Backlog {
    final Queue<Frame> frames = new ArrayDeque<>();

    /** How much of the first frame the kernel has taken. */
    int written;

    long lastProgress = System.nanoTime();
  }

  private final SelectionKey key;
  private final Service service;

  /** Null unless something waits. */
  private @Nullable Backlog backlog;

  private volatile long unread;
  private volatile boolean isClosing;
  private long closingSince;

  Outbox(SelectionKey key, Service service) {
    this.key = key;
    this.service = service;
  }

  void send(byte[] json) {
    send(Frame.of(Frame.TEXT, json));
  }

  synchronized void send(Frame frame) {
    if (backlog != null && unread > allowedBytes()) {
      close(Farewell.TOO_SLOW);
    }
    if (!isClosing) {
      append(frame);
    }
  }

  /**
   * Blocks until little waits for the client. A replay calls this before each post, and so goes at
   * the client's pace instead of using up its allowance. One that reads nothing is closed.
   */
  void awaitCapacity() {
    long began = System.nanoTime();
    while (unread > Math.min(REPLAY_BYTES, allowedBytes() / 2) && !isClosing) {
      if (System.nanoTime() - began > service.limits().maxStall().toNanos()) {
        close(Farewell.TOO_SLOW);
      }
      // The longer the client has taken, the less often it is worth a look.
      LockSupport.parkNanos(
          Math.clamp(System.nanoTime() - began, SHORTEST_WAIT_NANOS, LONGEST_WAIT_NANOS));
    }
  }

  /** Says why after what has been sent so far. The first reason stands. */
  synchronized void close(Farewell why) {
    if (!isClosing) {
      beginToClose();
      append(why.frame());
    }
  }

  boolean isClosing() {
    return isClosing;
  }

  /** Whether it has been closing for long enough that the socket should go. */
  synchronized boolean hasLingered(long now) {
    return isClosing && now - closingSince > LINGER_NANOS;
  }

  /** Closes if much waits, and the client has read nothing for too long. */
  void closeIfStalled(long now) {
    if (unread > MUCH_BYTES) {
      synchronized (this) {
        if (backlog != null && now - backlog.lastProgress > service.limits().maxStall().toNanos()) {
          close(Farewell.TOO_SLOW);
        }
      }
    }
  }

  /** Writes as much of the backlog as the kernel takes. */
  synchronized void flush() throws IOException {
    Backlog waiting = backlog;
    if (waiting == null) {
      return;
    }
    for (Frame frame; (frame = waiting.frames.peek()) != null; ) {
      int written = write(frame, waiting.written);
      waiting.written += written;
      waiting.lastProgress = written > 0 ? System.nanoTime() : waiting.lastProgress;
      if (waiting.written < frame.length()) {
        return;
      }
      waiting.written = 0;
      release(waiting.frames.remove());
    }
    backlog = null;
    key.interestOpsAnd(~SelectionKey.OP_WRITE);
  }

  /** The socket is broken or closed, so nothing more is written. */
  synchronized void discard() {
    if (!isClosing) {
      beginToClose();
    }
    if (backlog != null) {
      backlog.frames.forEach(this::release);
      backlog = null;
      resetOnClose();
    }
  }

  /**
   * The farewell will not get through. A reset frees what the kernel holds for the client at once,
   * and tells it of an error where it would have seen an orderly end in the middle of a frame.
   */
  private void resetOnClose() {
    try {
      ((SocketChannel) key.channel()).setOption(StandardSocketOptions.SO_LINGER, 0);
    } catch (IOException _) {
      // It is closed already.
    }
  }

  private void append(Frame frame) {
    try {
      if (backlog == null) {
        int written = write(frame, 0);
        if (written == frame.length()) {
          return;
        }
        key.interestOpsOr(SelectionKey.OP_WRITE);
        key.selector().wakeup();
        backlog = new Backlog();
        backlog.written = written;
      }
      backlog.frames.add(frame);
      unread += frame.length() + OVERHEAD_BYTES;
      service.unreadOfAll().addAndGet(frame.hold() + OVERHEAD_BYTES);
    } catch (IOException | CancelledKeyException _) {
      discard(); // The loop learns of it when it reads, or else after the linger.
    }
  }

  private int write(Frame frame, int offset) throws IOException {
    return ((SocketChannel) key.channel()).write(frame.from(offset));
  }

  private void release(Frame frame) {
    unread -= frame.length() + OVERHEAD_BYTES;
    service.unreadOfAll().addAndGet(-frame.release() - OVERHEAD_BYTES);
  }

  private void beginToClose() {
    closingSince = System.nanoTime();
    isClosing = true;
  }

  private long allowedBytes() {
    return service.unreadOfAll().get() > service.limits().maxUnreadOfAll()
        ? ALWAYS_ALLOWED_BYTES
        : service.limits().maxUnread();
  }
}
