package dev.troupe.process.runtime;

import dev.troupe.process.Behavior;
import dev.troupe.process.Launch;
import dev.troupe.process.LocalGroup;
import dev.troupe.process.LocalName;
import dev.troupe.process.MailboxLimit;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.Processes;
import dev.troupe.process.Reason;
import dev.troupe.process.Recipient;
import dev.troupe.process.SpawnOptions;
import dev.troupe.process.Undelivered;
import dev.troupe.process.WorkClass;
import dev.troupe.process.message.Traced;
import dev.troupe.process.schedule.Scheduler;
import dev.troupe.process.schedule.TaskScheduler;
import dev.troupe.process.schedule.TaskThread;
import dev.troupe.process.schedule.Wait;
import dev.troupe.process.time.Clock;
import dev.troupe.process.time.SystemClock;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One node's processes, and the ways in for the modules that extend them. Thread-safe. */
public final class Engine implements Processes, Executor, AutoCloseable {
  private static final Duration CLOSING_PATIENCE = Duration.ofSeconds(10);

  /** Totals since the start, and what is there now. */
  public record Counts(int processes, long mailboxBytes, long crashes, long overflows) {}

  public final EngineSettings settings;
  final Clock clock;
  final TaskScheduler scheduler;
  final ProcessTable table;
  final CrashReports reports;
  final MailboxBudget budget;
  final Overdrafts overdrafts;
  final SenderOutboxes outboxes = new SenderOutboxes(this);
  private final LocalNames names = new LocalNames(this);
  private final LocalGroups groups = new LocalGroups(this);
  private final RestartTally restarts = new RestartTally();
  private volatile boolean closed;
  private @Nullable Observer observer;

  private Engine(EngineSettings settings, Clock clock, TaskScheduler scheduler) {
    FullHeap.prepare();
    this.settings = settings;
    this.clock = clock;
    this.scheduler = scheduler;
    this.table = new ProcessTable(scheduler);
    this.reports = new CrashReports(clock);
    this.budget = new MailboxBudget(settings.mailboxBudgetBytes(), this);
    this.overdrafts = new Overdrafts(this, settings.mailboxBudgetBytes());
  }

  /** Starts an engine in real time. */
  public static Engine start(EngineSettings settings) {
    return start(settings, new SystemClock("troupe-" + settings.id().name() + "-timers"));
  }

  /** Starts an engine whose timers follow {@code clock}, which it closes in the end. */
  public static Engine start(EngineSettings settings, Clock clock) {
    var workers = new Scheduler("troupe-" + settings.id().name(), settings.workers());
    return start(settings, clock, workers);
  }

  /** Starts an engine that has no thread of its own. It closes the other two in the end. */
  public static Engine start(EngineSettings settings, Clock clock, TaskScheduler scheduler) {
    return new Engine(settings, clock, scheduler);
  }

  /** Has all that processes do timed or traced. Call it before the first one is spawned. */
  public void observeWith(Observer observer) {
    this.observer = observer;
  }

  /** Null unless timers or traces have been turned on. */
  public @Nullable Observer observer() {
    return observer;
  }

  /** The process that the calling thread is running, if any. */
  public static @Nullable Pid<?> currentProcess() {
    return Turn.ofCaller().process;
  }

  /** How many messages wait for the process that the calling thread is running, or else 0. */
  public static int backlogOfCaller() {
    return Turn.ofCaller().process instanceof Process<?> process ? process.backlog() : 0;
  }

  /**
   * Runs a brief effect on others as a send would run: if the calling thread's process is dead, or
   * an attachment objects, this throws instead. The effect is given that process's attachment of a
   * type, or null if there is none.
   */
  public static <A, T> T actWith(Class<A> type, Function<@Nullable A, T> effect) {
    Turn turn = Turn.ofCaller();
    turn.enter();
    try {
      if (turn.process != null) {
        for (Attachment held : turn.process.attachments()) {
          if (type.isInstance(held)) {
            return effect.apply(type.cast(held));
          }
        }
      }
      return effect.apply(null);
    } finally {
      turn.leave();
    }
  }

  /** Like {@link #actWith}, for an effect that needs no attachment. */
  public static <T> T act(Supplier<T> effect) {
    Turn turn = Turn.ofCaller();
    turn.enter();
    try {
      return effect.get();
    } finally {
      turn.leave();
    }
  }

  /**
   * Whether a process died of a move or a death on another node, through links, or of a call out of
   * reach. Of a remote one, whose node's closing counts too, only the pid in its link's exit tells.
   */
  public static boolean isVictimOfAnotherNode(Pid<?> pid) {
    return pid instanceof AnyPid<?> any && any.isVictimOfAnotherNode();
  }

  /** Lets other processes go on at once while the calling thread, perhaps a worker, blocks. */
  public static void aboutToBlock() {
    TaskThread worker = TaskThread.current();
    if (worker != null) {
      worker.detach();
    }
  }

  @Override
  public NodeId id() {
    return settings.id();
  }

  @Override
  public <T> Pid<T> spawn(Behavior<T> behavior, SpawnOptions options) {
    return new Spawning<>(this, null, behavior, options, null).spawn();
  }

  @Override
  public <T> Launch<T> launch(Behavior<T> behavior, SpawnOptions options) {
    return new Spawning<>(this, null, behavior, options, null).launch();
  }

  @Override
  public <T> Pid<T> start(Behavior<T> behavior, SpawnOptions options, Duration timeout) {
    return new Spawning<>(this, null, behavior, options, null).start(timeout);
  }

  /** The same without running it. */
  public <T> UnstartedProcess<T> prepare(
      Behavior<T> behavior, SpawnOptions options, Attachment attachment) {
    return new Spawning<>(this, null, behavior, options, attachment).prepare(null);
  }

  /** Makes a process without running it. {@code parent} is to link to it, from any node. */
  public <T> UnstartedProcess<T> prepare(
      Behavior<T> behavior, @Nullable MailboxLimit mailbox, @Nullable Pid<?> parent) {
    var options = new SpawnOptions(false, false, null, mailbox);
    return new Spawning<>(this, null, behavior, options, null)
        .prepare(parent == null ? null : AnyPid.of(parent));
  }

  /** A pid that never dies. {@code handler} runs in each sender, so it must be brief. */
  public <T> AnyPid<T> endpoint(Consumer<T> handler) {
    return new PseudoPid<>(this) {
      @Override
      @SuppressWarnings("unchecked") // What was wrapped is a T.
      public void deliver(T message, int bytes) {
        handler.accept((T) Traced.unwrap(message));
      }
    };
  }

  /**
   * Delivers a message of about {@code bytes} that the application's code has yet to make. That
   * code runs in the receiver's turn, so a thread with deadlines may call this. An {@link
   * #endpoint} has no turns, and its message is made at once.
   */
  @SuppressWarnings("unchecked") // A mailbox entry unwraps it.
  public <M> void deliverLazily(AnyPid<M> local, Supplier<? extends M> message, int bytes) {
    local.deliver(
        local instanceof Process<?> ? (M) new LazyMessage(message, message) : message.get(), bytes);
  }

  /** Whether a pid is a process of this node, as opposed to one that takes a single reply. */
  public boolean hasMailbox(Pid<?> pid) {
    return pid instanceof Process<?> process && process.engine == this;
  }

  /** How much more all mailboxes together take before offers are refused. */
  public long roomInBudget() {
    return Math.max(0, settings.mailboxBudgetBytes() / 2 - budget.usedBytes());
  }

  /** The same for heavy offers to busy processes whose mailboxes are empty. */
  public long roomBelowBrim() {
    return budget.roomBelowBrim(1);
  }

  /** The most that all mailboxes together may hold. */
  public long mailboxBudgetBytes() {
    return settings.mailboxBudgetBytes();
  }

  /** About how much they hold now. */
  public long mailboxBytes() {
    return budget.usedBytes();
  }

  /** What a local process has room for. A dead one takes anything. */
  public MailboxRoom roomIn(Pid<?> local) {
    Process<?> process = process(local);
    return process != null && process.isAlive() ? process.room() : MailboxRoom.ENDLESS;
  }

  @Override
  public <T> void sendAll(Collection<? extends Pid<? super T>> receivers, T message) {
    Turn.ofCaller().sendAll(receivers, message);
  }

  @Override
  public void exit(Pid<?> target, Reason reason) {
    Objects.requireNonNull(reason, "reason");
    Turn.ofCaller().signal(AnyPid.of(target), pid -> pid.exitFrom(nobody(), reason));
  }

  @Override
  public void kill(Pid<?> target) {
    Turn.ofCaller().signal(AnyPid.of(target), pid -> pid.terminate(Reason.KILLED));
  }

  @Override
  public CompletableFuture<Reason> whenDown(Recipient<?> target) {
    return new FutureWatch(this, Destination.of(target).bind()).start();
  }

  @Override
  public boolean isAlive(Pid<?> local) {
    Process<?> process = process(local);
    return process != null && process.isAlive();
  }

  /** Ends a local process at once. */
  public void evict(Pid<?> local, Reason reason) {
    AnyPid.of(local).terminate(reason);
  }

  @Override
  public <T> LocalName<T> localName(String name, Class<T> type) {
    return names.name(name, type);
  }

  @Override
  public <T> LocalGroup<T> localGroup(String name, Class<T> type) {
    return groups.group(name, type);
  }

  @Override
  public long nanoTime() {
    return clock.now();
  }

  @Override
  public void sleep(Duration duration) {
    Turn.ofCaller().sleep(this, Clock.nanos(duration));
  }

  /**
   * Blocks the calling thread, which must hold no lock, until {@code wait} is opened or {@code
   * nanos} have passed. A process waits by this node's clock, and a kill cuts its wait short with a
   * {@link dev.troupe.process.KilledError}.
   */
  public void await(Wait wait, long nanos) {
    Turn.ofCaller().await(wait, WaitDeadline.of(this, nanos));
  }

  /** Runs {@code task} soon, outside any process. What it sends has the caller's class. */
  @Override
  public void execute(Runnable task) {
    EngineTask.inheriting(task).submitTo(scheduler);
  }

  /** The same in a given class. A mass of work does a brief slice, and then queues its next. */
  public void execute(WorkClass workClass, Runnable task) {
    EngineTask.of(workClass, task).submitTo(scheduler);
  }

  /** The clock that this node's timers follow. */
  public Clock clock() {
    return clock;
  }

  /** The local pid with this number. If there is none any more, a dead pid that equals it. */
  @SuppressWarnings("unchecked") // Numbers are untyped; a wrong message crashes its receiver.
  public <M> AnyPid<M> pid(long number) {
    LocalPid<?> found = table.find(number);
    return found != null ? (AnyPid<M>) found : PseudoPid.dead(this, number);
  }

  /** Like {@link #pid}, for a pid whose {@link AnyPid#process} has the number {@code caller}. */
  public AnyPid<?> replyPid(long number, long caller) {
    LocalPid<?> found = table.find(number);
    return found != null ? found : PseudoPid.deadReply(this, number, pid(caller));
  }

  /** The process that made the call with this number. Any other number stands for itself. */
  public long callerOf(long number) {
    return table.find(number) instanceof Call<?> call ? call.callerNumber() : number;
  }

  /** A dead pid, for a signal that has no process to name. */
  public <M> AnyPid<M> nobody() {
    return PseudoPid.dead(this, 0);
  }

  /** Gives a local process an attachment. Returns false if the process is dead. */
  public boolean attach(Pid<?> local, Attachment attachment) {
    Process<?> process = process(local);
    return process != null && process.attach(attachment);
  }

  /** Takes an attachment back. If the process is dying, it may be released all the same. */
  public void detach(Pid<?> local, Attachment attachment) {
    Process<?> process = process(local);
    if (process != null) {
      process.detach(attachment);
    }
  }

  /** What a local process holds now. */
  public List<Attachment> attachmentsOf(Pid<?> local) {
    Process<?> process = process(local);
    return process != null ? process.attachments() : List.of();
  }

  /** What this node's senders have waiting. */
  public SenderOutboxes outboxes() {
    return outboxes;
  }

  /** Tells a local process of a message that it sent in vain. */
  public void tell(Pid<?> local, Undelivered undelivered) {
    Process<?> process = process(local);
    if (process != null) {
      process.tell(undelivered);
    }
  }

  /** Has a local process stop itself once it has handled what is in its mailbox now. */
  public void stopAfterBacklog(Pid<?> local, Reason reason) {
    Process<?> process = process(local);
    if (process != null) {
      process.post(
          MailboxEntry.notice((MailboxTask) () -> process.pendingActions().stop(reason, null)));
    }
  }

  /** Whether a local process has come to a {@link StopRequest}. It may be stale. */
  public boolean isFinishing(Pid<?> local) {
    Process<?> process = process(local);
    return process != null && process.isFinishing();
  }

  /** Visits the live processes without disturbing them. */
  public void forEachProcess(Consumer<ProcessInfo> visitor) {
    table.forEach(
        pid -> {
          if (pid instanceof Process<?> process && process.isAlive()) {
            visitor.accept(process.describe());
          }
        });
  }

  /** One local process, or null if it is dead. */
  public @Nullable ProcessInfo describe(Pid<?> local) {
    Process<?> process = process(local);
    return process != null && process.isAlive() ? process.describe() : null;
  }

  /** What a local process is linked to. */
  public List<Pid<?>> linksOf(Pid<?> local) {
    Process<?> process = process(local);
    return process != null ? process.links() : List.of();
  }

  /** Whether a local process gets messages under this cluster-wide name. */
  public boolean holds(Pid<?> local, String name) {
    return process(local) instanceof Process<?> process && process.holds(name);
  }

  /** The names that a local process goes by. */
  public List<String> labelsOf(Pid<?> local) {
    Process<?> process = process(local);
    return process != null ? process.labels() : List.of();
  }

  /** Where supervisors note their restarts. */
  public RestartTally restarts() {
    return restarts;
  }

  /** Figures for metrics. Calls that await a reply count as processes. */
  public Counts counts() {
    return new Counts(
        table.size(), budget.usedBytes(), reports.crashes.sum(), reports.overflows.sum());
  }

  /**
   * Waits, in real time, until every process is idle or blocked in the runtime. Returns false if
   * one still runs, or blocks elsewhere, when {@code timeout} has passed.
   */
  public boolean awaitQuiet(Duration timeout) {
    return awaitInRealTime(scheduler::isQuiet, timeout);
  }

  /** Ends every process with {@link Reason#SHUTDOWN}, and then the workers. */
  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    aboutToBlock();
    table.forEach(pid -> evict(pid, Reason.SHUTDOWN));
    awaitInRealTime(() -> table.size() == 0 && scheduler.isDrained(), CLOSING_PATIENCE);
    scheduler.close();
    reports.flush();
    clock.close();
  }

  /** Whether {@link #close} has been called. */
  public boolean isClosed() {
    return closed;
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
