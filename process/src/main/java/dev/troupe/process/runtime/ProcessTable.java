package dev.troupe.process.runtime;

import static dev.troupe.process.spi.PidNumbers.LABELLED;
import static dev.troupe.process.spi.PidNumbers.MARK;
import static dev.troupe.process.spi.PidNumbers.NEXT_LABELLED_USE;
import static dev.troupe.process.spi.PidNumbers.NEXT_USE;
import static dev.troupe.process.spi.PidNumbers.SLOT_BITS;
import static dev.troupe.process.spi.PidNumbers.STRIPE_BITS;
import static dev.troupe.process.spi.PidNumbers.markOf;

import dev.troupe.process.schedule.TaskScheduler;
import dev.troupe.process.spi.PidNumbers;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds a local pid by its number, for the network and for operators. It costs one array slot each.
 * {@link PidNumbers} says how a number finds its slot.
 */
final class ProcessTable {
  private static final int CHUNK_BITS = 10;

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
