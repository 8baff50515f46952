package dev.troupe.process.runtime;

import dev.troupe.process.Context;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.WorkClass;
import dev.troupe.process.schedule.TaskScheduler;
import dev.troupe.process.schedule.Wait;
import dev.troupe.process.spi.Caller;
import dev.troupe.process.spi.Observer;
import dev.troupe.process.spi.RemotingEngine;
import dev.troupe.process.spi.SenderOutbox;
import dev.troupe.process.spi.TaskEngine;
import dev.troupe.process.time.Clock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What the processes of one node share: workers, clock, table and budget. {@link Engine} builds
 * spawning, calls, names and the services for other modules on it, and a process knows none of
 * those.
 */
abstract class EngineCore implements RemotingEngine, AutoCloseable {
  private static final Duration CLOSING_PATIENCE = Duration.ofSeconds(10);

  public final EngineSettings settings;
  final Clock clock;
  final TaskScheduler scheduler;
  final ProcessTable table;
  final CrashReports reports;
  final MailboxBudget budget;
  final Overdrafts overdrafts;
  final SenderOutboxes outboxes = new SenderOutboxes(this);
  volatile boolean closing;
  private volatile boolean endsAll;
  private volatile boolean closed;
  private @Nullable Observer observer;

  EngineCore(EngineSettings settings, Clock clock, TaskScheduler scheduler) {
    FullHeap.prepare();
    this.settings = settings;
    this.clock = clock;
    this.scheduler = scheduler;
    this.table = new ProcessTable(scheduler);
    this.reports = new CrashReports(clock);
    this.budget = new MailboxBudget(settings.mailboxBudgetBytes(), this);
    this.overdrafts = new Overdrafts(this, settings.mailboxBudgetBytes());
  }

  /** The runtime's view of an engine. */
  static EngineCore of(TaskEngine engine) {
    return (EngineCore) engine;
  }

  /** What a handler of this process is given. */
  abstract <M> Context<M> contextOf(Process<M> process);

  /** Has all that processes do timed or traced. Call it before the first one is spawned. */
  public final void observeWith(Observer observer) {
    this.observer = observer;
  }

  @Override
  public final @Nullable Observer observer() {
    return observer;
  }

  @Override
  public final NodeId id() {
    return settings.id();
  }

  @Override
  public final Clock clock() {
    return clock;
  }

  @Override
  public final long nanoTime() {
    return clock.now();
  }

  @Override
  public final void sleep(Duration duration) {
    Turn.ofCaller().sleep(clock, Clock.nanos(duration));
  }

  @Override
  public final void await(Wait wait, long nanos) {
    Turn.ofCaller().await(wait, WaitDeadline.of(clock, nanos));
  }

  @Override
  public final void execute(Runnable task) {
    EngineTask.inheriting(task).submitTo(scheduler);
  }

  @Override
  public final void execute(WorkClass workClass, Runnable task) {
    EngineTask.of(workClass, task).submitTo(scheduler);
  }

  @Override
  public final SenderOutbox outboxOfCaller() {
    Process<?> caller = Turn.ofCaller().process;
    if (caller == null) {
      return outboxes.ofThread();
    }
    return caller.outbox() instanceof SenderOutbox own
        ? own
        : caller.engine.outboxes.newFor(caller);
  }

  @Override
  public final long callerOf(long number) {
    return table.find(number) instanceof LocalPid<?> pid ? pid.callerNumber() : number;
  }

  /**
   * Waits, in real time, until every process is idle or blocked in the runtime. Returns false if
   * one still runs, or blocks elsewhere, when {@code timeout} has passed.
   */
  public final boolean awaitQuiet(Duration timeout) {
    return awaitInRealTime(scheduler::isQuiet, timeout);
  }

  /**
   * Ends every process with {@link Reason#SHUTDOWN}, and lets no other begin. It then waits, in
   * real time, for what they and any threads have sent to leave its outboxes, which {@link #close}
   * would drop. Returns false if some has not when {@code timeout} has passed.
   */
  public final boolean endAll(Duration timeout) {
    endsAll = true;
    Caller.aboutToBlock();
    var dying = new ArrayDeque<Process<?>>();
    table.forEach(
        pid -> {
          if (pid instanceof Process<?> process) {
            process.terminate(Reason.SHUTDOWN);
            dying.add(process);
          }
        });
    awaitInRealTime(
        () -> { // One that is in a turn may still be adding to its outbox.
          while (dying.peek() instanceof Process<?> first && first.isBuried()) {
            dying.remove();
          }
          return dying.isEmpty() && outboxes.waitingBytes() == 0;
        },
        timeout);
    return outboxes.waitingBytes() == 0;
  }

  /** Whether every process is about to end, or has. */
  final boolean endsAll() {
    return endsAll;
  }

  /** Ends every process with {@link Reason#SHUTDOWN}, and then the workers. */
  @Override
  public final void close() {
    if (closed) {
      return;
    }
    endsAll = true;
    closed = true;
    Caller.aboutToBlock();
    table.forEach(pid -> pid.terminate(Reason.SHUTDOWN));
    awaitInRealTime(() -> table.size() == 0 && scheduler.isDrained(), CLOSING_PATIENCE);
    scheduler.close();
    reports.flush();
    clock.close();
  }

  @Override
  public final boolean isClosed() {
    return closed;
  }

  /** Whether its node has begun to close. */
  public final boolean isClosing() {
    return closing || closed;
  }

  /** The process behind a pid of this node, or null if that is long dead. */
  @Nullable Process<?> process(Pid<?> pid) {
    if (!(pid instanceof LocalPid<?> local) || local.engine != this) {
      throw new IllegalArgumentException(pid + " is not a process of node " + id());
    }
    return local instanceof Process<?> process ? process : null;
  }

  private static boolean awaitInRealTime(BooleanSupplier condition, Duration timeout) {
    long deadline = System.nanoTime() + Clock.nanos(timeout);
    for (long pause = 10_000; !condition.getAsBoolean(); pause = Math.min(pause * 2, 1_000_000)) {
      if (System.nanoTime() - deadline > 0) {
        return false;
      }
      LockSupport.parkNanos(pause);
    }
    return true;
  }
}
