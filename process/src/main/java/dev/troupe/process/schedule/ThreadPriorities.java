package dev.troupe.process.schedule;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells Linux which threads should get a core first. After a fault about a dozen want one, and the
 * network's thread, which most messages pass, would wait twice as long as it runs.
 *
 * <p>Most of it needs no privilege. On other systems, and without native access, it does nothing.
 * Nor does it on a single core, which is never idle in a recovery: the compiler would starve.
 */
public final class ThreadPriorities {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadPriorities.class);

  /**
   * This gives four fifths of an ordinary thread's share. With a tenth, a node that is overloaded
   * because its code is not compiled yet stays so (journal/a-posts-way-in.md).
   */
  private static final int COMPILERS_NICENESS = 1;

  /**
   * Such a thread gets little more than the time in which a core would be idle. With the policy
   * SCHED_IDLE, a busy neighbour could make a safepoint wait a second for it.
   */
  private static final int NICEST = 19;

  /** This gives three times an ordinary thread's share. */
  private static final int FAVOUR = 5;

  /** Until then a node may be behind for want of compiled code. */
  private static final long COLD_FOR_NANOS = 30_000_000_000L;

  private static final int CORES_OF_A_LARGE_NODE = 8;
  private static final long SHORTEST_SLICE_NANOS = 100_000;
  private static final AtomicBoolean COMPILERS_LOWERED = new AtomicBoolean();

  /** Null unless the compilers' niceness can be taken back to this. */
  private static volatile @Nullable Usual usual;

  private record Usual(int niceness, long since) {}

  private ThreadPriorities() {}

  /**
   * Lets the threads of the JVM's optimising compiler give way a little, for the rest of its life.
   * Those that the JVM adds later are started by these, and inherit it.
   */
  public static void lowerCompilers() {
    if (COMPILERS_LOWERED.compareAndSet(false, true)) {
      ifSupported(
          () -> {
            int niceness = LinuxThreads.niceness(LinuxThreads.idOfCaller()) + COMPILERS_NICENESS;
            for (int id : idsOf("C2 Compiler")) {
              LinuxThreads.setNiceness(id, niceness);
              LinuxThreads.setNiceness(id, niceness - 1);
              if (LinuxThreads.niceness(id) < niceness && niceness < NICEST) {
                usual = new Usual(niceness, System.nanoTime());
              }
              LinuxThreads.setNiceness(id, niceness);
            }
          });
    }
  }

  /**
   * Leaves the optimising compiler only idle time, or gives it its share again. Most of what it
   * compiles in the first seconds of a recovery is ready too late to pay for itself. It takes
   * {@code CAP_SYS_NICE}, without which this could not be undone, and so does nothing.
   */
  static void setCompilersAside(boolean isAside, long now) {
    if (usual instanceof Usual(int niceness, long since) && now - since >= COLD_FOR_NANOS) {
      ifSupported(
          () -> {
            // One that was set aside may have started a thread of either compiler.
            for (int id : idsOf(isAside ? "C2 Compiler" : "C[12] Compiler")) {
              if (isAside || LinuxThreads.niceness(id) == NICEST) {
                LinuxThreads.setNiceness(id, isAside ? NICEST : niceness);
              }
            }
          });
    }
  }

  /**
   * Gives the thread of that kernel id a larger share of the cores than the caller has, or the same
   * again. It takes {@code CAP_SYS_NICE}, and does nothing without.
   */
  public static void favour(int id, boolean isFavoured) {
    ifSupported(() -> favour(id, isFavoured, LinuxThreads.niceness(LinuxThreads.idOfCaller())));
  }

  /** The same for the caller's own share, which it must now have at the usual size. */
  static Favour.Share shareOfCaller() {
    var ordinary = new AtomicInteger();
    ifSupported(() -> ordinary.set(LinuxThreads.niceness(LinuxThreads.idOfCaller())));
    return isLarge -> ifSupported(() -> favour(LinuxThreads.idOfCaller(), isLarge, ordinary.get()));
  }

  private static void favour(int id, boolean isFavoured, int ordinary) {
    LinuxThreads.passNoFavourOn(id);
    LinuxThreads.setNiceness(id, isFavoured ? ordinary - FAVOUR : ordinary);
  }

  /** How long the caller has ever been ready to run but without a core, or 0 if that is unknown. */
  static long waitedNanosOfCaller() {
    var waited = new AtomicLong();
    ifSupported(() -> waited.set(LinuxThreads.waitedNanos(LinuxThreads.idOfCaller())));
    return waited.get();
  }

  private static List<Integer> idsOf(String namePattern) {
    var threads = new LinuxThreads();
    Pattern name = Pattern.compile(namePattern);
    return threads.ids().stream().filter(id -> name.matcher(threads.name(id)).lookingAt()).toList();
  }

  /**
   * For a platform thread whose work no other can take over, so that its wait for a core is that of
   * all. It asks for short time slices, which let it go ahead whenever it wakes, and which kernels
   * before 6.12 ignore. Threads that it starts do not inherit them.
   *
   * <p>It gets no larger share: Linux balances cores by their threads' weights, so the workers
   * would queue beside idle cores (journal/short-pauses-and-serial-threads.md).
   */
  public static void wakeCallerFirst() {
    ifSupported(() -> LinuxThreads.setSliceOfCaller(SHORTEST_SLICE_NANOS));
  }

  /** The same, but only on 8 cores or more. On fewer it gained nothing, and made more switches. */
  public static void wakeCallerFirstOnALargeNode() {
    if (Runtime.getRuntime().availableProcessors() >= CORES_OF_A_LARGE_NODE) {
      wakeCallerFirst();
    }
  }

  private static void ifSupported(Runnable change) {
    if (Libc.isAtHand() && Runtime.getRuntime().availableProcessors() > 1) {
      try {
        change.run();
      } catch (LinkageError | RuntimeException failure) {
        LOG.debug("The priorities of threads stay as they are", failure);
      }
    }
  }
}
