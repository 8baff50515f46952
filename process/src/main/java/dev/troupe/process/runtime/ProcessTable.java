package dev.troupe.process.runtime;

import dev.troupe.process.schedule.TaskScheduler;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds a local pid by its number, for the network and for operators. It costs one array slot each.
 *
 * <p>A number is a stripe, a slot in that stripe, and how often the slot has been used before. So
 * slots are used again, and numbers never. Number 0 is nobody's.
 *
 * <p>Half of the stripes are for processes that are born with a label. Their numbers hold 20 bits
 * of its hash: five pick the stripe, and the rest lie below the count of uses. So any node can tell
 * from a number alone that a process was not born with a given label.
 */
final class ProcessTable {
  private static final int STRIPE_BITS = 6;
  private static final int SLOT_BITS = 26;
  private static final int LABELLED = 1 << (STRIPE_BITS - 1);
  private static final int CHUNK_BITS = 10;
  private static final long NEXT_USE = 1L << (STRIPE_BITS + SLOT_BITS);
  private static final int HASH_BITS = 20;
  private static final long NEXT_LABELLED_USE = NEXT_USE << (HASH_BITS - (STRIPE_BITS - 1));

  /** The bits of a number that its label decides. */
  private static final long MARK = (NEXT_LABELLED_USE - NEXT_USE) | (2 * LABELLED - 1);

  private final Stripe[] stripes = new Stripe[1 << STRIPE_BITS];
  private final TaskScheduler scheduler;

  ProcessTable(TaskScheduler scheduler) {
    this.scheduler = scheduler;
    Arrays.setAll(stripes, Stripe::new);
  }

  /** Gives {@code pid} its number. */
  void add(LocalPid<?> pid) {
    stripeOf(scheduler.stripeOfCaller() & (LABELLED - 1)).add(pid, 0);
  }

  void add(LocalPid<?> pid, String label) {
    long mark = markOf(label);
    stripeOf(mark).add(pid, mark);
  }

  /** What the numbers of all processes that are born with this label have in common. */
  static long markOf(String label) {
    long hash = (label.hashCode() * 0x9E37_79B9_7F4A_7C15L) >>> (Long.SIZE - HASH_BITS);
    return hash / LABELLED * NEXT_USE | LABELLED | hash % LABELLED;
  }

  /** The mark of the label that a process was born with, or 0 if it had none. */
  static long markIn(long number) {
    return number > 0 && (number & LABELLED) != 0 ? number & MARK : 0;
  }

  void remove(LocalPid<?> pid) {
    stripeOf(pid.number).remove(pid.number);
  }

  @Nullable LocalPid<?> find(long number) {
    LocalPid<?> pid = stripeOf(number).get(slotOf(number));
    return pid != null && pid.number == number ? pid : null;
  }

  int size() {
    return Arrays.stream(stripes).mapToInt(Stripe::size).sum();
  }

  /** Visits every pid that is in the table throughout, and perhaps some that come or go. */
  void forEach(Consumer<LocalPid<?>> visitor) {
    for (Stripe stripe : stripes) {
      for (int slot = 0, end = stripe.slotsMade(); slot < end; slot++) {
        LocalPid<?> pid = stripe.get(slot);
        if (pid != null) {
          visitor.accept(pid);
        }
      }
    }
  }

  private Stripe stripeOf(long number) {
    return stripes[(int) number & (stripes.length - 1)];
  }

  private static int slotOf(long number) {
    return (int) ((number & (NEXT_USE - 1)) >>> STRIPE_BITS);
  }

  private static final class Chunk extends AtomicReferenceArray<@Nullable LocalPid<?>> {
    Chunk() {
      super(1 << CHUNK_BITS);
    }
  }

  private static final class Stripe {
    private final int index;
    private volatile @Nullable Chunk[] chunks = new Chunk[1];
    private long[] freeNumbers = new long[16];
    private int freeCount;
    private int slotsMade = 1;
    private int size;

    Stripe(int index) {
      this.index = index;
    }

    synchronized void add(LocalPid<?> pid, long mark) {
      pid.number = (freeCount > 0 ? freeNumbers[--freeCount] : freshNumber()) | mark;
      set(slotOf(pid.number), pid);
      size++;
    }

    synchronized void remove(long number) {
      set(slotOf(number), null);
      size--;
      long next =
          index < LABELLED ? number + NEXT_USE : ((number & ~MARK) + NEXT_LABELLED_USE) | index;
      if (next > 0) {
        if (freeCount == freeNumbers.length) {
          freeNumbers = Arrays.copyOf(freeNumbers, freeCount * 2);
        }
        freeNumbers[freeCount++] = next;
      }
    }

    synchronized int size() {
      return size;
    }

    synchronized int slotsMade() {
      return slotsMade;
    }

    @Nullable LocalPid<?> get(int slot) {
      @Nullable Chunk[] all = chunks;
      Chunk chunk = slot >>> CHUNK_BITS < all.length ? all[slot >>> CHUNK_BITS] : null;
      return chunk == null ? null : chunk.getAcquire(slot & ((1 << CHUNK_BITS) - 1));
    }

    private long freshNumber() {
      if (slotsMade == 1 << SLOT_BITS) {
        throw new IllegalStateException("This node has too many processes; spread them over more");
      }
      return (long) slotsMade++ << STRIPE_BITS | index;
    }

    private void set(int slot, @Nullable LocalPid<?> pid) {
      int position = slot >>> CHUNK_BITS;
      @Nullable Chunk[] all =
          position < chunks.length ? chunks : Arrays.copyOf(chunks, position * 2);
      Chunk chunk = all[position];
      if (chunk == null) {
        chunk = new Chunk();
        all[position] = chunk;
        chunks = all;
      }
      chunk.setRelease(slot & ((1 << CHUNK_BITS) - 1), pid);
    }
  }
}
