package dev.troupe.names.rpc;

import dev.troupe.process.WorkClass;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;

/**
 * Jobs that wait in line and are begun as fast as earlier ones are answered. A lost node sets off a
 * look-up and a claim for each of its names. Begun all at once, they would fill every queue between
 * here and the replicas, and live messages would wait behind them.
 *
 * <p>Invariant: at most {@code window} jobs have a slot, and a job that waits for one costs a row
 * and no timer. Whoever adds jobs bounds their number.
 *
 * <p>A job that waits for a silent node must not hold up the others, so it loses its slot when it
 * is <i>overdue</i>: a much later job has been answered. A cluster that is merely slow answers in
 * order, so slowness does not widen the window. While nothing at all is answered, a few old jobs
 * make room at each tick, so that later ones can show which of the two it is.
 */
public final class JobBacklog {
  /** Something that asks other nodes, and waits for their answers. */
  public interface Job {
    /** Begins the work, and frees the slot once that has been answered, which may be at once. */
    void begin(Slot slot);

    /** The job has lost its slot, and goes on without one. */
    default void onOverdue() {}
  }

  /** One job's place in the window. */
  public final class Slot {
    private final Job job;
    private final long began = rpc.now();
    private boolean taken = true;

    private Slot(Job job) {
      this.job = job;
    }

    /** The job has been answered. A second call does nothing. */
    public void free() {
      if (taken) {
        taken = false;
        onAnswered(this);
      }
    }
  }

  private static final long OVERDUE_AFTER = Duration.ofMillis(250).toNanos();
  private static final int TICKS_TO_EMPTY = 64;
  private static final int JOBS_PER_STEP = 64;

  private final NamesRpc rpc;
  private final int window;
  private final WorkClass workClass;
  private final Executor workers;
  private final ArrayDeque<Job> waiting = new ArrayDeque<>();

  /** Oldest first. Those that have been freed are dropped when they come to the front. */
  private final ArrayDeque<Slot> slots = new ArrayDeque<>();

  private int inUse;
  private int answered;
  private boolean returning;
  private boolean stepDue;
  private long lastAnswerAt;
  private long newestAnsweredBegan;

  private JobBacklog(NamesRpc rpc, WorkClass workClass, int window, Executor workers) {
    this.rpc = rpc;
    this.workClass = workClass;
    this.window = window;
    this.workers = workers;
  }

  /** A line of live work. A slot can be used again as soon as it is freed. */
  public static JobBacklog live(NamesRpc rpc, int window) {
    return new JobBacklog(rpc, WorkClass.LIVE, window, rpc::soon);
  }

  /**
   * A line of recovery. A slot can be used again only when the processes have had their turn at
   * what its answer set off, so the line moves no faster than the node finishes.
   *
   * @param workers runs a task on any thread, behind the work of recovery that is waiting
   */
  public static JobBacklog recovery(NamesRpc rpc, int window, Executor workers) {
    return new JobBacklog(
        rpc, WorkClass.RECOVERY, window, task -> workers.execute(() -> rpc.soon(task)));
  }

  /** The class of what its jobs lead to. */
  public WorkClass workClass() {
    return workClass;
  }

  /** Begins the job in a later step, after those that are waiting. */
  public void add(Job job) {
    waiting.add(job);
    stepSoon();
  }

  /** Begins the job in a later step, before those that are waiting. */
  public void addFirst(Job job) {
    waiting.addFirst(job);
    stepSoon();
  }

  /** Takes the slots of overdue jobs. */
  public void tick() {
    long now = rpc.now();
    int probes = now - lastAnswerAt > OVERDUE_AFTER ? window / TICKS_TO_EMPTY : 0;
    while (!slots.isEmpty()) {
      Slot oldest = slots.getFirst();
      if (oldest.taken) {
        boolean overtaken = newestAnsweredBegan - oldest.began > OVERDUE_AFTER;
        if (!overtaken && (now - oldest.began <= OVERDUE_AFTER || probes-- <= 0)) {
          break;
        }
        oldest.taken = false;
        inUse--;
        oldest.job.onOverdue();
      }
      slots.remove();
    }
    stepSoon();
  }

  private void onAnswered(Slot slot) {
    lastAnswerAt = rpc.now();
    newestAnsweredBegan = Math.max(newestAnsweredBegan, slot.began);
    answered++;
    if (!returning) {
      returnSlots();
    }
  }

  /** One task at a time passes the workers, for all the answers that came before it. */
  private void returnSlots() {
    int count = answered;
    answered = 0;
    returning = count > 0;
    if (returning) {
      workers.execute(
          () -> {
            inUse -= count;
            stepSoon();
            returnSlots();
          });
    }
  }

  private boolean canBegin() {
    return inUse < window && !waiting.isEmpty();
  }

  private void stepSoon() {
    if (!stepDue && canBegin()) {
      stepDue = true;
      rpc.soon(workClass == WorkClass.LIVE, this::step);
    }
  }

  private void step() {
    for (int i = 0; i < JOBS_PER_STEP && canBegin(); i++) {
      var slot = new Slot(waiting.remove());
      inUse++;
      slots.add(slot);
      slot.job.begin(slot);
    }
    stepDue = false;
    stepSoon();
  }
}
