package dev.troupe.tidewire.chat.forwarder;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Processes;
import dev.troupe.process.WorkClass;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Lets a crowd of clients sign in as fast as the workers have time for it. Otherwise each step of a
 * sign-in waits behind the whole crowd's, and so do the clients that only wait for their rooms.
 *
 * <p>It begins a slice, and the next waits first behind the recovery that is queued by then, and
 * then behind the live work. So the crowd slows down as soon as posts wait, and does not care how
 * long a read takes. On a node that live work alone fills, the slices grow with time. Thread-safe.
 */
public final class SignInQueue {
  private static final int SLICE = 512;

  /**
   * A slice doubles when a crowd has lasted so many seconds. A pass through a full node's queues
   * takes 200 ms, so only the last two sizes keep recovery busy for its whole share of the workers.
   */
  private static final List<Integer> DOUBLES_AFTER = List.of(4, 8, 10, 12);

  /** More are not open at once, however slow their reads are. */
  static final int MOST_OPEN = 32_768;

  /** So few are no crowd, and need not give way to posts. */
  private static final int A_FEW = 16;

  /**
   * A sign-in may never end, as in a cut. So half of those that are open stop counting so often.
   */
  private static final Duration HALF_LIFE = Duration.ofMillis(250);

  private static final int TICKS_A_SECOND = (int) Duration.ofSeconds(1).dividedBy(HALF_LIFE);

  private enum Call {
    TICK,
    LOOK,
    NEXT_SLICE
  }

  private record Waiting(Runnable begin, long since) {}

  private final Processes node;
  private final Queue<Waiting> waiting = new ConcurrentLinkedQueue<>();
  private final AtomicInteger open = new AtomicInteger();
  private final AtomicInteger endedLately = new AtomicInteger();
  private final LongAdder timed = new LongAdder();
  private final LongAdder timedNanos = new LongAdder();
  private final Pid<Call> usher;

  public SignInQueue(Processes node, BooleanSupplier isOverloaded) {
    this.node = node;
    usher = node.spawn(new Usher(isOverloaded));
  }

  public <T> CompletableFuture<T> add(Supplier<CompletableFuture<T>> begin) {
    if (waiting.isEmpty() && open.get() < SLICE) {
      return (open.getAndIncrement() < A_FEW ? WorkClass.LIVE : WorkClass.RECOVERY).call(begin);
    }
    var turn = new CompletableFuture<Boolean>();
    CompletableFuture<T> begun = turn.thenCompose(_ -> begin.get());
    enqueue(() -> turn.complete(true));
    return begun;
  }

  /** For one of a crowd, such as the forwarders that sign their sessions in again after a heal. */
  public void enqueue(Runnable begin) {
    boolean isFirst = waiting.isEmpty();
    waiting.add(new Waiting(begin, node.nanoTime()));
    if (isFirst) {
      usher.send(Call.LOOK);
    }
  }

  /**
   * How long a sign-in takes: the wait here, and the mean of those that have ended since the last
   * call. A few of those say more of their users' records than of this node, and do not count.
   */
  public Duration takeWait() {
    long count = timed.sumThenReset();
    long nanos = timedNanos.sumThenReset();
    long queued = waiting.peek() instanceof Waiting first ? node.nanoTime() - first.since() : 0;
    return Duration.ofNanos(queued + (count > A_FEW ? nanos / count : 0));
  }

  /** A new session has signed in, so many nanoseconds after its start. */
  public void onSignedIn(long took) {
    timed.increment();
    timedNanos.add(took);
    onSignedIn();
  }

  public void onSignedIn() {
    endedLately.incrementAndGet();
    if (open.updateAndGet(count -> Math.max(0, count - 1)) == MOST_OPEN - SLICE) {
      usher.send(Call.LOOK);
    }
  }

  private boolean areMany() {
    return open.get() >= SLICE || !waiting.isEmpty();
  }

  /** While many end, those that are open are real. */
  private void onTick() {
    if (endedLately.getAndSet(0) < SLICE) {
      open.updateAndGet(count -> count / 2);
    }
  }

  /** It begins the sign-ins that have waited, since what a session begins would end with it. */
  private final class Usher implements Behavior<Call> {
    private final BooleanSupplier isOverloaded;
    private boolean isDue;
    private int ticksOfTheCrowd;

    /** A crowd lasts until the node has been calm for a second. */
    private int crowdedTicks;

    Usher(BooleanSupplier isOverloaded) {
      this.isOverloaded = isOverloaded;
    }

    @Override
    public void onStart(Context<Call> self) {
      self.setUrgent(true); // Each slice has had its wait.
      self.sendEvery(HALF_LIFE, Call.TICK);
    }

    @Override
    public void onMessage(Context<Call> self, Call call) {
      if (call == Call.TICK) {
        boolean goesOn = areMany() || (crowdedTicks > 0 && isOverloaded.getAsBoolean());
        crowdedTicks = goesOn ? TICKS_A_SECOND : Math.max(0, crowdedTicks - 1);
        onTick();
        ticksOfTheCrowd = crowdedTicks > 0 ? ticksOfTheCrowd + 1 : 0;
      } else if (call == Call.NEXT_SLICE) {
        isDue = false;
        long doublings =
            DOUBLES_AFTER.stream().filter(it -> ticksOfTheCrowd >= it * TICKS_A_SECOND).count();
        int slice = Math.min(SLICE << doublings, MOST_OPEN - open.get());
        for (int i = 0; i < slice && waiting.poll() instanceof Waiting next; i++) {
          open.incrementAndGet();
          WorkClass.RECOVERY.run(next.begin());
        }
      }
      if (!isDue && !waiting.isEmpty() && open.get() <= MOST_OPEN - SLICE) {
        isDue = true;
        WorkClass.RECOVERY.run(() -> self.processes().spawn(new Placeholder(self.pid())));
      }
    }
  }

  /**
   * It stands in the workers' queues. Its start is recovery, and its timer waits with all that
   * comes from the network. A message to the usher itself would be taken at once.
   */
  private record Placeholder(Pid<Call> usher) implements Behavior<Call> {
    @Override
    public void onStart(Context<Call> self) {
      self.sendAfter(Duration.ofNanos(1), Call.NEXT_SLICE);
    }

    @Override
    public void onMessage(Context<Call> self, Call call) {
      usher.send(call);
      self.stop();
    }
  }
}
