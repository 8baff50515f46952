package dev.troupe.process.schedule;

import static dev.troupe.process.schedule.Libc.link;
import static dev.troupe.process.schedule.Libc.unchecked;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * This JVM's threads as Linux sees them, by their kernel ids. Nothing here needs a privilege. A
 * thread may end at any moment, and then it seems to be asleep, without a name or CPU time.
 *
 * <p>Loading this class fails on other systems. Only the static methods are thread-safe.
 */
final class LinuxThreads {
  private static final String FOLDER = "/proc/self/task";
  private static final long MASK_BYTES = 1024;

  private static final MethodHandle GET_ID = link("gettid");
  private static final MethodHandle GET_TIME = link("clock_gettime", JAVA_INT, ADDRESS);
  private static final MethodHandle GET_CORES =
      link("sched_getaffinity", JAVA_INT, JAVA_LONG, ADDRESS);
  private static final MethodHandle SET_CORES =
      link("sched_setaffinity", JAVA_INT, JAVA_LONG, ADDRESS);

  private static final MethodHandle GET_NICENESS = link("getpriority", JAVA_INT, JAVA_INT);
  private static final MethodHandle SET_NICENESS =
      link("setpriority", JAVA_INT, JAVA_INT, JAVA_INT);
  private static final MethodHandle GET_POLICY = link("sched_getscheduler", JAVA_INT);
  private static final MethodHandle SET_POLICY =
      link("sched_setscheduler", JAVA_INT, JAVA_INT, ADDRESS);
  private static final MethodHandle SYSTEM_CALL =
      link("syscall", JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG);

  /** The number of sched_setattr on each architecture. Most C libraries have no function for it. */
  private static final Map<String, Long> SET_ATTRIBUTES = Map.of("amd64", 314L, "aarch64", 274L);

  private static final int ATTRIBUTES_BYTES = 48;
  private static final long NOT_INHERITED = 1;
  private static final int BY_ID = 0;
  private static final int RESET_ON_FORK = 0x40000000;

  private final MemorySegment buffer = Arena.ofAuto().allocate(MASK_BYTES, Long.BYTES);

  /** For a virtual thread, this is its carrier at this moment. */
  static int idOfCaller() {
    try {
      return (int) GET_ID.invokeExact();
    } catch (Throwable thrown) {
      throw unchecked(thrown);
    }
  }

  static int niceness(int id) {
    try {
      return (int) GET_NICENESS.invokeExact(BY_ID, id);
    } catch (Throwable thrown) {
      throw unchecked(thrown);
    }
  }

  /** Without a privilege it can only be raised. If Linux refuses, it stays as it is. */
  static void setNiceness(int id, int niceness) {
    try {
      var _ = (int) SET_NICENESS.invokeExact(BY_ID, id, niceness);
    } catch (Throwable thrown) {
      throw unchecked(thrown);
    }
  }

  /** Threads that it starts from now on do not inherit a negative niceness. */
  static void passNoFavourOn(int id) {
    try (var arena = Arena.ofConfined()) {
      int policy = (int) GET_POLICY.invokeExact(id);
      var _ = (int) SET_POLICY.invokeExact(id, policy | RESET_ON_FORK, arena.allocate(JAVA_INT));
    } catch (Throwable thrown) {
      throw unchecked(thrown);
    }
  }

  /** Asks for time slices of this length. See sched_setattr(2) for the layout. */
  static void setSliceOfCaller(long nanos) {
    Long call = SET_ATTRIBUTES.get(System.getProperty("os.arch"));
    if (call == null) {
      return;
    }
    try (var arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      attributes.set(JAVA_INT, 0, ATTRIBUTES_BYTES);
      attributes.set(JAVA_LONG, 8, NOT_INHERITED);
      attributes.set(JAVA_INT, 16, niceness(idOfCaller()));
      attributes.set(JAVA_LONG, 24, nanos);
      var _ = (int) SYSTEM_CALL.invokeExact((long) call, 0L, attributes, 0L);
    } catch (Throwable thrown) {
      throw unchecked(thrown);
    }
  }

  List<Integer> ids() {
    String[] names = new File(FOLDER).list();
    return names == null ? List.of() : Arrays.stream(names).map(Integer::valueOf).toList();
  }

  /** The first 15 letters of the thread's name. */
  String name(int id) {
    return read(id, "comm").strip();
  }

  /** Whether the thread has a core or wants one. */
  static boolean isRunnable(int id) {
    String status = read(id, "stat");
    return status.startsWith(") R", status.lastIndexOf(')'));
  }

  long cpuNanos(int id) {
    return cpuNanos(id, buffer);
  }

  /** Like {@link #cpuNanos(int)}, from any thread. */
  static long cpuNanosOf(int id) {
    try (var arena = Arena.ofConfined()) {
      return cpuNanos(id, arena.allocate(JAVA_LONG, 2));
    }
  }

  private static long cpuNanos(int id, MemorySegment buffer) {
    // This is how Linux numbers the CPU clock of a thread; see clock_getcpuclockid(3).
    int clock = (~id << 3) | 6;
    try {
      return (int) GET_TIME.invokeExact(clock, buffer) == 0
          ? buffer.getAtIndex(JAVA_LONG, 0) * 1_000_000_000 + buffer.getAtIndex(JAVA_LONG, 1)
          : 0;
    } catch (Throwable thrown) {
      throw unchecked(thrown);
    }
  }

  /** The cores that the thread may run on. */
  BitSet cores(int id) {
    return withMask(GET_CORES, id, new BitSet());
  }

  /** Moves the thread to these cores. If Linux refuses, it stays where it is. */
  void setCores(int id, BitSet cores) {
    var _ = withMask(SET_CORES, id, cores);
  }

  private BitSet withMask(MethodHandle call, int id, BitSet cores) {
    buffer.fill((byte) 0).copyFrom(MemorySegment.ofArray(cores.toLongArray()));
    try {
      var _ = (int) call.invokeExact(id, MASK_BYTES, buffer);
    } catch (Throwable thrown) {
      throw unchecked(thrown);
    }
    return BitSet.valueOf(buffer.toArray(JAVA_LONG));
  }

  /** How long it has ever waited for a core, or 0 if the kernel does not count that. */
  static long waitedNanos(int id) {
    String[] counts = read(id, "schedstat").split(" ", 3);
    return counts.length < 3 ? 0 : Long.parseLong(counts[1]);
  }

  private static String read(int id, String file) {
    try {
      return Files.readString(Path.of(FOLDER, "" + id, file), StandardCharsets.ISO_8859_1);
    } catch (IOException _) {
      return "";
    }
  }
}
