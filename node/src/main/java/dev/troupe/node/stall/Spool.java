package dev.troupe.node.stall;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * A stream whose writers never wait. A thread of its own passes their bytes on, in order. While too
 * many wait, whole writes are dropped, and a line that says so takes their place.
 */
public final class Spool extends OutputStream {
  static final int MOST_BYTES = 1 << 20;

  private static final int AT_ONCE = 4 << 10;
  private static final long UNTIL_BLOCKED = Duration.ofSeconds(1).toNanos();
  private static final List<Spool> OF_CONSOLE = new CopyOnWriteArrayList<>();

  private final PrintStream target;
  private final ByteArrayOutputStream waiting = new ByteArrayOutputStream();
  private long dropped;
  private boolean isWriting;
  private volatile long progressAt;

  Spool(PrintStream target) {
    this.target = target;
    Thread.ofPlatform().daemon().name("troupe-console").start(this::run);
  }

  /** Puts one in front of each of the standard streams, once. */
  public static synchronized void installOnConsole() {
    if (OF_CONSOLE.isEmpty()) {
      System.setOut(inFrontOf(System.out));
      System.setErr(inFrontOf(System.err));
      Runtime.getRuntime().addShutdownHook(new Thread(Spool::awaitConsole));
    }
  }

  /** Waits until the console has taken all that was written, or has taken nothing for a second. */
  public static void awaitConsole() {
    OF_CONSOLE.forEach(Spool::awaitWritten);
  }

  /** Whether the console has taken nothing for a second, although bytes wait for it. */
  public static boolean isConsoleBlocked() {
    return OF_CONSOLE.stream().anyMatch(Spool::isBlocked);
  }

  private static PrintStream inFrontOf(PrintStream target) {
    var spool = new Spool(target);
    OF_CONSOLE.add(spool);
    return new PrintStream(spool, true, target.charset());
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int from, int length) {
    if (dropped > 0 || waiting.size() >= MOST_BYTES) {
      dropped += length;
    } else {
      waiting.write(bytes, from, length);
      notifyAll();
    }
  }

  synchronized boolean isBlocked() {
    return isWriting && System.nanoTime() - progressAt >= UNTIL_BLOCKED;
  }

  synchronized void awaitWritten() {
    long deadline = System.nanoTime() + 5 * UNTIL_BLOCKED;
    try {
      while ((isWriting || waiting.size() > 0) && !isBlocked() && System.nanoTime() < deadline) {
        NANOSECONDS.timedWait(this, UNTIL_BLOCKED / 10);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void run() {
    try {
      while (true) {
        byte[] bytes = take();
        for (int at = 0; at < bytes.length; at += AT_ONCE) {
          target.write(bytes, at, Math.min(AT_ONCE, bytes.length - at));
          target.flush();
          progressAt = System.nanoTime();
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized byte[] take() throws InterruptedException {
    isWriting = false;
    notifyAll();
    while (waiting.size() == 0) {
      wait();
    }
    if (dropped > 0) {
      String note = "%n%d bytes of the log are missing here, since its reader was too slow%n";
      waiting.writeBytes(note.formatted(dropped).getBytes(US_ASCII));
      dropped = 0;
    }
    byte[] bytes = waiting.toByteArray();
    waiting.reset();
    isWriting = true;
    progressAt = System.nanoTime();
    return bytes;
  }
}
