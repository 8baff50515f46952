package dev.troupe.node.stall;

import static java.util.stream.Collectors.joining;

import dev.troupe.process.schedule.LoopThread;
import dev.troupe.process.schedule.ThreadPriorities;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One thread, examined from another. Nothing here needs a safepoint: one thread that has lost its
 * core would then stop all others.
 */
final class WatchedThread {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final int FRAMES = 24;
  private static final char UNKNOWN = '?';

  private final Thread thread;

  /** The thread's folder in /proc, or its carrier's. */
  private final @Nullable Path kernelsRecords;

  private WatchedThread(Thread thread, @Nullable Path kernelsRecords) {
    this.thread = thread;
    this.kernelsRecords = kernelsRecords;
  }

  static WatchedThread ofCaller() {
    return new WatchedThread(Thread.currentThread(), findKernelsRecords());
  }

  static WatchedThread of(LoopThread holder) {
    return new WatchedThread(holder.thread(), recordsOf(holder));
  }

  boolean is(LoopThread holder) {
    return thread == holder.thread() && recordsOf(holder).equals(kernelsRecords);
  }

  String name() {
    return thread.getName();
  }

  /** A virtual thread has only borrowed its loop, and may end once it has let go. */
  boolean isAlive() {
    return thread.isVirtual() || thread.isAlive();
  }

  long cpuNanos() {
    return thread.isVirtual() ? schedulersCount(0) : THREADS.getThreadCpuTime(thread.threadId());
  }

  /** How long it has ever been ready to run but without a core. */
  long waitedNanos() {
    return schedulersCount(1);
  }

  /** A carrier's share of the cores is that of whatever it runs next. */
  boolean hasOwnShare() {
    return !thread.isVirtual() && kernelsRecords != null;
  }

  /** The kernel may give the id of a thread that has ended to another process. */
  void setLargeShare(boolean isLarge) {
    if (kernelsRecords != null && thread.isAlive()) {
      ThreadPriorities.favour(Integer.parseInt(kernelsRecords.getFileName().toString()), isLarge);
    }
  }

  private long schedulersCount(int field) {
    return kernelsRecord("schedstat").map(it -> Long.parseLong(it.split(" ", 3)[field])).orElse(0L);
  }

  /** For a thread that has used {@code cpu} in a time without progress. */
  Stall diagnose(Duration time, Duration cpu) {
    Thread.State state = thread.getState();
    char kernelState = kernelState();
    // To Java, a thread that has been woken is waiting until it runs, and one in a system call
    // runs.
    boolean ready = kernelState == UNKNOWN ? state == Thread.State.RUNNABLE : kernelState == 'R';
    Cause cause =
        cpu.compareTo(time.dividedBy(2)) > 0 ? Cause.BUSY : ready ? Cause.STARVED : Cause.BLOCKED;
    String findings =
        "%s has stalled for %d ms, %s. It used %d ms of CPU, and is %s%s (to the kernel: %c)"
            .formatted(
                name(),
                time.toMillis(),
                explain(cause),
                cpu.toMillis(),
                state,
                lock(),
                kernelState);
    return new Stall(name(), cause, () -> findings + stack());
  }

  private static String explain(Cause cause) {
    return switch (cause) {
      case PAUSED -> "with the whole JVM";
      case BLOCKED -> "waiting for a lock or a device";
      case STARVED -> "ready to run but without a core";
      case BUSY -> "in one long step";
    };
  }

  private String lock() {
    ThreadInfo info = THREADS.getThreadInfo(thread.threadId());
    if (info == null || info.getLockName() == null) {
      return "";
    }
    String owner = info.getLockOwnerName();
    return " on " + info.getLockName() + (owner == null ? "" : ", held by " + owner);
  }

  String stack() {
    return Arrays.stream(thread.getStackTrace())
        .limit(FRAMES)
        .map(frame -> "\n\tat " + frame)
        .collect(joining());
  }

  /** Linux's letter: R is running or ready to, S asleep, D waiting for a disk. */
  private char kernelState() {
    return kernelsRecord("stat")
        .map(line -> line.charAt(line.lastIndexOf(')') + 2))
        .orElse(UNKNOWN);
  }

  private Optional<String> kernelsRecord(String name) {
    try {
      return kernelsRecords == null
          ? Optional.empty()
          : Optional.of(Files.readString(kernelsRecords.resolve(name))).filter(it -> !it.isBlank());
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private static Path recordsOf(LoopThread holder) {
    return Path.of("/proc/self/task/" + holder.kernelId());
  }

  private static @Nullable Path findKernelsRecords() {
    try {
      return Path.of("/proc/thread-self").toRealPath();
    } catch (IOException _) {
      return null; // Not Linux.
    }
  }
}
