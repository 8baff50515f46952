package dev.troupe.testkit.cluster;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Makes this JVM's disk slow or hung. Linux reports each {@code fsync} and {@code fdatasync} of any
 * thread (see seccomp_unotify(2)), and carries it out when it is let through. So the code under
 * test needs no hook, and RocksDB's own threads are held up too.
 */
public final class SlowSyncs {
  /** The numbers of system calls. */
  private record Calls(long prctl, long seccomp, long ioctl, long fsync, long fdatasync) {}

  private static final Calls CALLS =
      System.getProperty("os.arch", "").equals("aarch64")
          ? new Calls(167, 277, 29, 82, 83)
          : new Calls(157, 317, 16, 74, 75);

  private static final long PR_SET_NO_NEW_PRIVS = 38;
  private static final long SET_MODE_FILTER = 1;
  private static final long FOR_ALL_THREADS_WITH_A_LISTENER = 1 | 8 | 16;
  private static final long RET_ALLOW = 0x7fff0000;
  private static final long RET_USER_NOTIF = 0x7fc00000;
  private static final long NOTIF_RECV = 0xc0502100L;
  private static final long NOTIF_SEND = 0xc0182101L;
  private static final int FLAG_CONTINUE = 1;
  private static final long BPF_LOAD = 0x20;
  private static final long BPF_JUMP_IF_EQUAL = 0x15;
  private static final long BPF_RETURN = 0x06;
  private static final Duration GLANCE = Duration.ofMillis(10);

  private final MethodHandle syscall = findSyscall();
  private final Supplier<Duration> delay;
  private final long listener;

  private SlowSyncs(Supplier<Duration> delay) {
    this.delay = delay;
    listener = listen();
  }

  /**
   * From now on each sync waits for as long as {@code delay} says. That is asked again and again,
   * so it can release those that wait. It needs Linux 5.7, and can be called once.
   */
  public static void delayBy(Supplier<Duration> delay) {
    Thread.ofPlatform().daemon().name("syncs").start(new SlowSyncs(delay)::serve);
  }

  private long listen() {
    try (var arena = Arena.ofConfined()) {
      long[] filter = {
        instruction(BPF_LOAD, 0, 0),
        instruction(BPF_JUMP_IF_EQUAL, 2, CALLS.fsync),
        instruction(BPF_JUMP_IF_EQUAL, 1, CALLS.fdatasync),
        instruction(BPF_RETURN, 0, RET_ALLOW),
        instruction(BPF_RETURN, 0, RET_USER_NOTIF)
      };
      MemorySegment program = arena.allocate(16, 8);
      program.set(JAVA_SHORT, 0, (short) filter.length);
      program.set(ADDRESS, 8, arena.allocateFrom(JAVA_LONG, filter));
      call(CALLS.prctl, PR_SET_NO_NEW_PRIVS, 1, 0);
      long descriptor =
          call(CALLS.seccomp, SET_MODE_FILTER, FOR_ALL_THREADS_WITH_A_LISTENER, program.address());
      if (descriptor < 0) {
        throw new IllegalStateException("Slow disks need seccomp of Linux 5.7");
      }
      return descriptor;
    }
  }

  private static long instruction(long code, long skipIfTrue, long operand) {
    return code | skipIfTrue << 16 | operand << 32;
  }

  private void serve() {
    MemorySegment notice = Arena.global().allocate(80, 8);
    while (true) {
      // This fails if the caller was interrupted, as by a pause. It then calls again.
      if (call(CALLS.ioctl, listener, NOTIF_RECV, notice.fill((byte) 0).address()) == 0) {
        long id = notice.get(JAVA_LONG, 0);
        if (delay.get().isZero()) {
          letThrough(id);
        } else {
          Thread.ofPlatform().daemon().name("slow sync").start(() -> holdUp(id));
        }
      }
    }
  }

  private void holdUp(long id) {
    long began = System.nanoTime();
    while (System.nanoTime() - began < delay.get().toNanos()) {
      LockSupport.parkNanos(GLANCE.toNanos());
    }
    letThrough(id);
  }

  private void letThrough(long id) {
    try (var arena = Arena.ofConfined()) {
      MemorySegment answer = arena.allocate(24, 8);
      answer.set(JAVA_LONG, 0, id);
      answer.set(JAVA_INT, 20, FLAG_CONTINUE);
      call(CALLS.ioctl, listener, NOTIF_SEND, answer.address());
    }
  }

  private long call(long number, long first, long second, long third) {
    try {
      return (long) syscall.invokeExact(number, first, second, third, 0L, 0L);
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  @SuppressWarnings("restricted") // Nodes are started with native access.
  private static MethodHandle findSyscall() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("syscall"),
        FunctionDescriptor.of(
            JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
        Linker.Option.firstVariadicArg(1));
  }
}
