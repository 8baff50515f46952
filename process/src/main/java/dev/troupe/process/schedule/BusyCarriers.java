package dev.troupe.process.schedule;

import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a crowd of busy handlers from taking all the cores. There is one for the whole JVM, as
 * there is one pool of carriers.
 *
 * <p>Each busy handler holds a carrier thread, and Linux shares the cores evenly among threads.
 * Beside a thousand of them, a worker or the network's thread would get a thousandth of the
 * machine. So a carrier that has spent a millisecond of CPU in one task counts as <em>busy</em>,
 * and all but the oldest few are <em>confined</em> to half of the cores until their task ends.
 * Every other thread is kept on the other half meanwhile: left to itself, Linux wakes a thread
 * where it last ran, however long the queue is there.
 *
 * <p>Busy handlers that allocate are worse. After each collection they all queue for one lock
 * inside the JVM, and every other thread queues behind them, for a time slice each. Nothing helps
 * but to have few of them running, so {@link #pauseBetweenStartsOf} holds the rest back.
 *
 * <p>A handler that waits in native code keeps its carrier too. That one is <em>held</em>: it must
 * be replaced like a busy one, but it takes no core, so it neither is confined nor makes a crowd.
 *
 * <p>The cores are split only once over two carriers a core are busy. A node that is merely short
 * of CPU shows the first signs of a crowd too, and must not lose half of its cores.
 *
 * <p>It is at work only while there are such signs, and only on Linux.
 */
final class BusyCarriers {
  private static final Logger LOG = LoggerFactory.getLogger(BusyCarriers.class);
  private static final long BUSY_NANOS = 1_000_000;
  private static final long PROOF_NANOS = 5_000_000;
  private static final long LISTING_NANOS = 5_000_000;
  private static final long LINGER_NANOS = 1_000_000_000;

  /** Asking whether a carrier has gone to sleep means reading a file, so they take turns. */
  private static final long ROUND_NANOS = 200_000_000;

  private static final int ALLOCATORS_A_CORE = 8;
  private static final int ENOUGH_A_CORE = 4;
  private static final int ENOUGH_OF_A_KIND = 16;
  private static final long PAUSE_NANOS = 15_000_000;
  private static final long ALLOCATORS_PAUSE_NANOS = 1_000_000_000;
  private static final String CARRIER_NAME = "ForkJoinPool-";

  private static volatile @Nullable BusyCarriers watching;
  private static boolean unsupported = !System.getProperty("os.name").equals("Linux");

  /** How many workers are serving event loops. */
  private static final AtomicInteger SERVING = new AtomicInteger();

  private static boolean prepared;
  private static volatile boolean linked;

  private static final class Carrier {
    final int id;

    /** Set by the carrier itself. */
    volatile boolean changedTask;

    volatile Class<?> kind = Task.class;

    long cpuAtChange;
    boolean busy;
    boolean proved;
    boolean held;
    @Nullable BitSet cores;

    Carrier(int id) {
      this.id = id;
    }
  }

  private final VirtualThreadSchedulerMXBean pool =
      ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
  private final LinuxThreads threads = new LinuxThreads();
  private final int cores = Runtime.getRuntime().availableProcessors();
  private final BitSet allCores = threads.cores(LinuxThreads.idOfCaller());
  private final BitSet crowdedCores = new BitSet();
  private final BitSet freeCores = new BitSet();

  /** It has no locks, for the reason that {@link SlowTasks} gives. */
  private final Map<Integer, Carrier> carriers = new ConcurrentSkipListMap<>();

  /** Spares most look-ups in that map. */
  private final @Nullable Carrier[] recent = new Carrier[256];

  private final Set<Integer> otherThreads = new HashSet<>();

  /** The oldest first. */
  private final Deque<Carrier> busy = new ArrayDeque<>();

  private final Deque<Carrier> toAsk = new ArrayDeque<>();
  private final Allocators allocators = new Allocators();
  private volatile Set<Class<?>> crowds = Set.of();
  private volatile long pause;
  private volatile boolean hasSeenBusy;

  /** A rehearsal moves no thread. */
  private final boolean rehearsal;

  private boolean isSplit;
  private int held;
  private int sizeAtListing;
  private long lastCrowded = System.nanoTime();
  private long lastLook = lastCrowded;
  private long lastListing = lastCrowded;

  private BusyCarriers(boolean rehearsal) {
    this.rehearsal = rehearsal;
    allCores.stream()
        .skip(Math.max(0, allCores.cardinality() - Math.max(1, cores / 2)))
        .forEach(crowdedCores::set);
    freeCores.or(allCores);
    freeCores.andNot(crowdedCores);
    listThreads();
    carriers.values().forEach(carrier -> carrier.changedTask = true);
  }

  /**
   * Links the native functions and rehearses a look ahead of need, since cold code takes long among
   * a crowd. Without leave for native access, it waits until there is one: the JVM will then print
   * a warning.
   */
  static synchronized void prepare() {
    if (!prepared && !unsupported && BusyCarriers.class.getModule().isNativeAccessEnabled()) {
      prepared = true;
      Thread.ofPlatform().daemon().name("troupe-linker").start(BusyCarriers::link);
    }
  }

  /** The kernel's id of the calling thread's carrier, or 0 if that cannot be known. */
  static int carrierOfCaller() {
    return linked ? LinuxThreads.idOfCaller() : 0;
  }

  static boolean isWatching() {
    return watching != null;
  }

  /** Whether this watch has found more busy carriers than cores, which a false alarm does not. */
  static boolean mayConfine() {
    return watching instanceof BusyCarriers known && known.hasSeenBusy;
  }

  /**
   * Returns whether the caller is sure not to be confined until it calls {@link #allowSplit}, which
   * it must do in any case.
   */
  static boolean forbidSplit() {
    SERVING.incrementAndGet();
    return !mayConfine();
  }

  static void allowSplit() {
    SERVING.decrementAndGet();
  }

  /**
   * How many nanoseconds to leave between starts of a kind, so that it holds up no other threads.
   */
  static long pauseBetweenStartsOf(Class<?> kind) {
    BusyCarriers known = watching;
    return known != null && known.crowds.contains(kind) ? known.pause : 0;
  }

  /** A worker calls this around a task. It costs nothing unless there are signs of a crowd. */
  static void onTaskChange(Task task) {
    if (isWatching()) {
      onTaskChange(task, LinuxThreads.idOfCaller());
    }
  }

  /** The same for a caller that knows its carrier. A node that is short of CPU gets here too. */
  static void onTaskChange(Task task, int id) {
    if (watching instanceof BusyCarriers known) {
      Carrier carrier = known.recent[id % known.recent.length];
      if (carrier == null || carrier.id != id) {
        carrier = known.carriers.get(id);
        known.recent[id % known.recent.length] = carrier;
      }
      if (carrier == null) {
        // It is new, so all its CPU time belongs to this task.
        carrier = known.carriers.computeIfAbsent(id, Carrier::new);
      } else if (!carrier.changedTask) {
        carrier.changedTask = true;
      }
      carrier.kind = task.kind();
    }
  }

  /**
   * Sorts the carriers again, and returns how many are busy or held.
   *
   * @param crowded whether there are signs of a crowd, which starts or prolongs the watch
   * @param allTaken whether threads wait in vain because every carrier has one. A carrier that
   *     sleeps is then held, and not merely idle.
   */
  static int look(boolean crowded, boolean allTaken) {
    if (!crowded && watching == null) {
      return 0;
    }
    synchronized (BusyCarriers.class) {
      BusyCarriers known = watching != null ? watching : begin();
      if (known == null) {
        return 0;
      }
      known.sort(allTaken);
      if (crowded) {
        known.lastCrowded = System.nanoTime();
      } else if (System.nanoTime() - known.lastCrowded > LINGER_NANOS) {
        stop();
      }
      return known.busy.size() + known.held;
    }
  }

  /** Gives every thread all its cores back. */
  static synchronized void stop() {
    BusyCarriers known = watching;
    if (known != null) {
      watching = null;
      // Twice, since a thread that is started meanwhile inherits the cores of its creator.
      for (int pass = 0; pass < 2; pass++) {
        known.threads.ids().forEach(id -> known.move(id, known.allCores));
      }
    }
  }

  private static void link() {
    try {
      var threads = new LinuxThreads();
      int self = LinuxThreads.idOfCaller();
      threads.setCores(self, threads.cores(self));
      var _ = LinuxThreads.cpuNanosOf(self);
      linked = LinuxThreads.isRunnable(self);
      new BusyCarriers(true).sort(true);
      KeptCarriers.link();
    } catch (LinkageError | RuntimeException _) {
      // It is reported if there ever is a crowd.
    }
  }

  private static @Nullable BusyCarriers begin() {
    try {
      watching = unsupported ? null : new BusyCarriers(false);
    } catch (LinkageError | RuntimeException failure) {
      unsupported = true;
      LOG.warn(
          "Many handlers are busy, and they may delay others. To keep them apart, start Java with"
              + " --enable-native-access for dev.troupe.process, or for ALL-UNNAMED",
          failure);
    }
    return watching;
  }

  private void sort(boolean allTaken) {
    long now = System.nanoTime();
    // Other threads have a carrier's name too, such as the pool's timer, so more may be known.
    int size = pool.getPoolSize();
    if (now - lastListing > LISTING_NANOS && (size != sizeAtListing || size > carriers.size())) {
      lastListing = now;
      sizeAtListing = size;
      listThreads();
    }
    long due = Math.ceilDiv(busy.size() * Math.min(now - lastLook, ROUND_NANOS), ROUND_NANOS);
    lastLook = now;
    for (; due > 0; due--) {
      if (toAsk.isEmpty()) {
        toAsk.addAll(busy);
      }
      Carrier next = toAsk.removeFirst();
      if (!LinuxThreads.isRunnable(next.id)) {
        next.changedTask = true; // Its handler has blocked.
      }
    }
    held = 0;
    for (Carrier carrier : carriers.values()) {
      measure(carrier, allTaken);
      held += carrier.held ? 1 : 0;
    }
    busy.removeIf(carrier -> !carrier.busy);
    hasSeenBusy = hasSeenBusy || busy.size() > cores;
    if (isSplit ? busy.size() <= cores / 2 : busy.size() > 2 * cores && SERVING.get() == 0) {
      isSplit = !isSplit;
      threads.ids().stream().filter(id -> !carriers.containsKey(id)).forEach(this::moveAside);
    }
    // Enough stay free to use the other cores. One on each delays a worker by milliseconds at most.
    int free = cores - crowdedCores.cardinality();
    for (Carrier carrier : busy) {
      confine(carrier, free-- <= 0 && isProved(carrier));
    }
    crowds = commonKinds();
    pause = allocators.most(now) > mostAllocators() ? ALLOCATORS_PAUSE_NANOS : PAUSE_NANOS;
  }

  /**
   * Each allocator waits for those on its core before it wakes the next. So the pause grows with
   * the square of their number, and a large machine bears fewer for each core.
   */
  private double mostAllocators() {
    return ALLOCATORS_A_CORE * Math.min(cores, 2 * Math.sqrt(cores));
  }

  /** Once the cores are split, nothing is gained by starting more of these quickly. */
  private Set<Class<?>> commonKinds() {
    var counts = new HashMap<Class<?>, Integer>();
    busy.forEach(carrier -> counts.merge(carrier.kind, 1, Integer::sum));
    int enough = Math.min(ENOUGH_A_CORE * cores, ENOUGH_OF_A_KIND);
    counts.values().removeIf(count -> count < enough || !isSplit);
    return counts.keySet();
  }

  private void measure(Carrier carrier, boolean allTaken) {
    if (carrier.changedTask) {
      carrier.changedTask = false;
      carrier.cpuAtChange = threads.cpuNanos(carrier.id);
      carrier.busy = false;
      carrier.proved = false;
      carrier.held = false;
    } else if (!carrier.busy && threads.cpuNanos(carrier.id) - carrier.cpuAtChange > BUSY_NANOS) {
      carrier.busy = true;
      carrier.held = false;
      busy.addLast(carrier);
    } else if (allTaken && !carrier.busy && !carrier.held) {
      carrier.held = !LinuxThreads.isRunnable(carrier.id);
    }
    if (!carrier.busy) {
      confine(carrier, false);
    }
  }

  /**
   * Starting a thread can take a millisecond too. A carrier that is confined in the midst of that
   * holds locks of the JVM until it next gets a core, so confining takes more evidence.
   */
  private boolean isProved(Carrier carrier) {
    carrier.proved =
        carrier.proved || threads.cpuNanos(carrier.id) - carrier.cpuAtChange > PROOF_NANOS;
    return carrier.proved;
  }

  private void confine(Carrier carrier, boolean confined) {
    BitSet wanted = !isSplit ? allCores : confined ? crowdedCores : freeCores;
    if (carrier.cores != wanted) {
      carrier.cores = wanted;
      move(carrier.id, wanted);
    }
  }

  private void moveAside(int id) {
    move(id, isSplit ? freeCores : allCores);
  }

  /** A thread to which the application has given cores of its own choice is left alone. */
  private void move(int id, BitSet to) {
    BitSet from = threads.cores(id);
    if (!rehearsal
        && (from.equals(allCores) || from.equals(freeCores) || from.equals(crowdedCores))) {
      threads.setCores(id, to);
    }
  }

  private void listThreads() {
    List<Integer> ids = threads.ids();
    List<Integer> unnamed = new ArrayList<>();
    for (int id : ids) {
      if (!carriers.containsKey(id) && !otherThreads.contains(id)) {
        moveAside(id);
        if (threads.name(id).startsWith(CARRIER_NAME)) {
          carriers.computeIfAbsent(id, Carrier::new);
        } else {
          unnamed.add(id);
        }
      }
    }
    // A new carrier has its creator's name at first, so the rest are known only once all are found.
    if (carriers.size() >= pool.getPoolSize()) {
      otherThreads.addAll(unnamed);
    }
    if (ids.size() < carriers.size() + otherThreads.size()) {
      Set<Integer> living = new HashSet<>(ids);
      otherThreads.retainAll(living);
      carriers.keySet().retainAll(living);
      busy.removeIf(carrier -> !living.contains(carrier.id));
    }
  }
}
