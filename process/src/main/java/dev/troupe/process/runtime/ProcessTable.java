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
 * <p>Half of the stripes are for processes that are born with a label, and the label picks one. So
 * any node can tell from a number alone that a process was not born with a given label.
 */
final class ProcessTable {
  private static final int STRIPE_BITS = 6;
  private static final int SLOT_BITS = 26;
  private static final int LABELLED = 1 << (STRIPE_BITS - 1);
  private static final int CHUNK_BITS = 10;
  private static final long NEXT_USE = 1L << (STRIPE_BITS + SLOT_BITS);

  private final Stripe[] stripes = new Stripe[1 << STRIPE_BITS];
  private final TaskScheduler scheduler;

  ProcessTable(TaskScheduler scheduler) {
    this.scheduler = scheduler;
    Arrays.setAll(stripes, Stripe::new);
  }

  /** Gives {@code pid} its number. */
  void add(LocalPid<?> pid) {
    stripeOf(scheduler.stripeOfCaller() & (LABELLED - 1)).add(pid);
  }

  void add(LocalPid<?> pid, String label) {
    stripes[stripeFor(label)].add(pid);
  }

  static boolean mayBeBornAs(long number, String label) {
    return (number & (2 * LABELLED - 1)) == stripeFor(label);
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

  private static int stripeFor(String label) {
    return LABELLED | (label.hashCode() & (LABELLED - 1));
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

    synchronized void add(LocalPid<?> pid) {
      pid.number = freeCount > 0 ? freeNumbers[--freeCount] : freshNumber();
      set(slotOf(pid.number), pid);
      size++;
    }

    synchronized void remove(long number) {
      set(slotOf(number), null);
      size--;
      if (number + NEXT_USE > 0) {
        if (freeCount == freeNumbers.length) {
          freeNumbers = Arrays.copyOf(freeNumbers, freeCount * 2);
        }
        freeNumbers[freeCount++] = number + NEXT_USE;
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
