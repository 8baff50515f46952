package dev.troupe.process.schedule;

import static dev.troupe.process.schedule.Libc.link;
import static dev.troupe.process.schedule.Libc.unchecked;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.function.IntConsumer;

/**
 * Waits for several files and timers at once; see epoll(7). Each is reported when it becomes ready,
 * and not again for merely staying so. Loading this class fails on other systems than Linux.
 *
 * <p>Its own files are closed only when no call is using them, since Linux gives their numbers to
 * the next files that are opened.
 */
final class Epoll {
  private static final MethodHandle CREATE = link("epoll_create1", JAVA_INT);
  private static final MethodHandle CONTROL =
      link("epoll_ctl", JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS);
  private static final MethodHandle WAIT =
      link("epoll_wait", JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT);
  private static final MethodHandle CREATE_EVENT = link("eventfd", JAVA_INT, JAVA_INT);
  private static final MethodHandle WRITE_EVENT = link("eventfd_write", JAVA_INT, JAVA_LONG);
  private static final MethodHandle CREATE_TIMER = link("timerfd_create", JAVA_INT, JAVA_INT);
  private static final MethodHandle SET_TIMER =
      link("timerfd_settime", JAVA_INT, JAVA_INT, ADDRESS, ADDRESS);
  private static final MethodHandle CLOSE = link("close", JAVA_INT);

  private static final int CLOSE_ON_EXEC = 0x80000;
  private static final int MONOTONIC = 1;
  private static final int ADD = 1;
  private static final int READABLE = 1;
  private static final int EDGE_TRIGGERED = 1 << 31;

  /** Only on amd64 is struct epoll_event packed. */
  private static final int KEY_OFFSET = System.getProperty("os.arch").equals("amd64") ? 4 : 8;

  private static final long EVENT_BYTES = KEY_OFFSET + Long.BYTES;
  private static final int MOST_EVENTS = 64;
  private static final int KEY_OF_WAKE_UP = -1;
  private static final long SECOND = 1_000_000_000;

  /** A file that becomes ready after a delay. One thread at a time may use it. */
  static final class Timer implements AutoCloseable {
    private final MemorySegment setting = Arena.ofAuto().allocate(JAVA_LONG, 4);
    final int file;

    Timer() throws IOException {
      file = opened(call(CREATE_TIMER, MONOTONIC, CLOSE_ON_EXEC));
    }

    /** Replaces the last delay. It must be positive. */
    void set(long nanos) {
      setting.setAtIndex(JAVA_LONG, 2, nanos / SECOND);
      setting.setAtIndex(JAVA_LONG, 3, nanos % SECOND);
      try {
        var _ = (int) SET_TIMER.invokeExact(file, 0, setting, MemorySegment.NULL);
      } catch (Throwable thrown) {
        throw unchecked(thrown);
      }
    }

    @Override
    public void close() {
      var _ = call(CLOSE, file);
    }
  }

  private final MemorySegment events =
      Arena.ofAuto().allocate(MOST_EVENTS * EVENT_BYTES, Long.BYTES);
  private final int file;
  private final int wakeUp;

  private final UseCount uses = new UseCount(this::closeFiles);

  Epoll() throws IOException {
    file = opened(call(CREATE, CLOSE_ON_EXEC));
    wakeUp = call(CREATE_EVENT, 0, CLOSE_ON_EXEC);
    try {
      add(opened(wakeUp), KEY_OF_WAKE_UP);
    } catch (IOException failure) {
      close();
      throw failure;
    }
  }

  /** Has {@code key}, which is not negative, reported whenever {@code watched} becomes ready. */
  void add(int watched, int key) throws IOException {
    if (!tryAdd(watched, key)) {
      throw new IOException("Linux does not watch file " + watched);
    }
  }

  /** Reports the keys of what has become ready. One thread at a time may call it. */
  void poll(boolean mayWait, IntConsumer ready) {
    int count = 0;
    if (uses.begin()) {
      try {
        count = (int) WAIT.invokeExact(file, events, MOST_EVENTS, mayWait ? -1 : 0);
      } catch (Throwable thrown) {
        throw unchecked(thrown);
      } finally {
        uses.end();
      }
    }
    for (int i = 0; i < count; i++) {
      int key = events.get(JAVA_INT, i * EVENT_BYTES + KEY_OFFSET);
      if (key != KEY_OF_WAKE_UP) {
        ready.accept(key);
      }
    }
  }

  /** Ends the wait of the present {@link #poll}, or else of the next. */
  void wakeUp() {
    if (uses.begin()) {
      writeWakeUp();
      uses.end();
    }
  }

  /** Ends any wait. Later calls do nothing. */
  void close() {
    if (uses.begin()) {
      uses.close();
      writeWakeUp();
      uses.end();
    }
  }

  private void writeWakeUp() {
    try {
      var _ = (int) WRITE_EVENT.invokeExact(wakeUp, 1L);
    } catch (Throwable thrown) {
      throw unchecked(thrown);
    }
  }

  private boolean tryAdd(int watched, int key) {
    if (!uses.begin()) {
      return false;
    }
    try (var arena = Arena.ofConfined()) {
      MemorySegment event = arena.allocate(EVENT_BYTES, Long.BYTES);
      event.set(JAVA_INT, 0, READABLE | EDGE_TRIGGERED);
      event.set(JAVA_INT, KEY_OFFSET, key);
      return (int) CONTROL.invokeExact(file, ADD, watched, event) == 0;
    } catch (Throwable thrown) {
      throw unchecked(thrown);
    } finally {
      uses.end();
    }
  }

  private void closeFiles() {
    var _ = call(CLOSE, wakeUp);
    var _ = call(CLOSE, file);
  }

  private static int opened(int file) throws IOException {
    if (file < 0) {
      throw new IOException("Linux does not open another file");
    }
    return file;
  }

  private static int call(MethodHandle function, int argument) {
    try {
      return (int) function.invokeExact(argument);
    } catch (Throwable thrown) {
      throw unchecked(thrown);
    }
  }

  private static int call(MethodHandle function, int first, int second) {
    try {
      return (int) function.invokeExact(first, second);
    } catch (Throwable thrown) {
      throw unchecked(thrown);
    }
  }
}
