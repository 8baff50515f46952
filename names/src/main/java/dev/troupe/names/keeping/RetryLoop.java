package dev.troupe.names.keeping;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.names.rpc.JobBacklog;
import dev.troupe.names.rpc.NamesRpc;
import dev.troupe.names.rpc.RpcRequest;
import dev.troupe.names.wire.NamesAnswer;
import dev.troupe.names.wire.NamesQuestion;
import dev.troupe.names.wire.NamesQuestion.Purpose;
import dev.troupe.process.NodeId;
import dev.troupe.process.WorkClass;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Something that is tried again and again, until it has a result or its time is up. Each attempt
 * waits for its turn in a {@link JobBacklog}. Time in that line does not count, so a long line
 * makes no retry loop fail, unless the retry loop is {@linkplain #strict strict}.
 */
final class RetryLoop<T> implements JobBacklog.Job {
  /** What to do with an answer that names no other node. */
  interface Reader {
    void onAnswer(NodeId from, NamesAnswer answer);
  }

  private static final int FREE_REDIRECTS = 2;

  private final NamesRpc rpc;
  private final T otherwise;
  private final Consumer<RetryLoop<T>> attempt;
  private final Consumer<T> then;
  private JobBacklog backlog;
  private JobBacklog onceBlocked;
  private JobBacklog.@Nullable Slot slot;
  private Host.@Nullable Scheduled timeout;
  private long deadline;
  private long queuedAt;
  private BooleanSupplier abandoned = () -> false;
  private @Nullable Runnable ifOutOfReach;
  private boolean endsIfBlocked;
  private boolean strict;
  private int attempts;
  private int failures;
  private int redirects;
  private boolean done;

  /**
   * {@code attempt} must lead to {@link #finish}, to {@link #retry} or to {@link BlockedRetries}.
   */
  RetryLoop(
      NamesRpc rpc,
      JobBacklog backlog,
      Duration patience,
      T otherwise,
      Consumer<RetryLoop<T>> attempt,
      Consumer<T> then) {
    this.rpc = rpc;
    this.backlog = backlog;
    onceBlocked = backlog;
    deadline = rpc.now() + patience.toNanos();
    this.otherwise = otherwise;
    this.attempt = attempt;
    this.then = then;
  }

  /** Has it end within its patience from now, whatever it is waiting for then. */
  RetryLoop<T> strict() {
    strict = true;
    setTimer();
    return this;
  }

  /** Names the line in which it stands once it has met one of the {@link BlockedRetries}. */
  RetryLoop<T> onceBlocked(JobBacklog slower) {
    onceBlocked = slower;
    return this;
  }

  /** Runs this whenever no node could answer: it has no view or host, or meets an obstacle. */
  RetryLoop<T> ifOutOfReach(Runnable listener) {
    ifOutOfReach = listener;
    return this;
  }

  /** Has it end at one of the {@link BlockedRetries}, and not wait for that to go. */
  RetryLoop<T> impatient() {
    endsIfBlocked = true;
    return this;
  }

  /** While this holds, it tells no node that it is still waiting, and makes no more attempts. */
  RetryLoop<T> unless(BooleanSupplier abandoned) {
    this.abandoned = abandoned;
    return this;
  }

  /** Puts it in line for an attempt. */
  void enqueue() {
    if (done) {
      return;
    }
    if (!strict) {
      cancelTimer();
    }
    queuedAt = rpc.now();
    backlog.add(this);
  }

  @Override
  public void begin(JobBacklog.Slot slot) {
    this.slot = slot;
    if (!strict) {
      deadline += rpc.now() - queuedAt;
    }
    if (!isWanted() || rpc.now() >= deadline) {
      finish(otherwise);
    } else {
      attempts++;
      attempt.accept(this);
    }
  }

  /** Nearly all attempts are answered at once, so only the others cost a timer. */
  @Override
  public void onOverdue() {
    setTimer();
  }

  /** Asks {@code node}, and then whichever node that one points to. Retries if there is none. */
  void ask(@Nullable NodeId node, NamesQuestion question, Reader reader) {
    if (node == null || done) {
      onOutOfReach();
      retry();
      return;
    }
    boolean transferable =
        question instanceof NamesQuestion.Summon summon && summon.purpose() != Purpose.START;
    rpc.ask(
        node,
        isLive(),
        question,
        new RpcRequest(
            this::isWanted, transferable, answer -> onAnswer(node, question, reader, answer)));
  }

  private void onAnswer(NodeId node, NamesQuestion question, Reader reader, NamesAnswer answer) {
    if (!(answer instanceof NamesAnswer.Elsewhere(NodeId next))) {
      reader.onAnswer(node, answer);
    } else if (redirects++ < FREE_REDIRECTS) {
      ask(next, question, reader);
    } else {
      endAttempt();
      setTimer();
      rpc.retry(failures++, () -> ask(next, question, reader));
    }
  }

  void retry() {
    endAttempt();
    if (!rpc.hasView()) {
      onOutOfReach();
    }
    if (!done) {
      rpc.retry(failures++, this::enqueue);
    }
  }

  void onBlocked() {
    endAttempt();
    backlog = onceBlocked;
    if (endsIfBlocked) {
      finish(otherwise);
    }
    onOutOfReach();
  }

  private void onOutOfReach() {
    if (ifOutOfReach != null && !done) {
      ifOutOfReach.run();
    }
  }

  boolean isLive() {
    return backlog.workClass() == WorkClass.LIVE;
  }

  private boolean isWanted() {
    return !done && !abandoned.getAsBoolean();
  }

  private void endAttempt() {
    if (slot != null) {
      slot.free();
      slot = null;
    }
  }

  boolean isFirstAttempt() {
    return attempts == 1;
  }

  void finish(T result) {
    if (!done) {
      done = true;
      cancelTimer();
      backlog.workClass().run(() -> then.accept(result));
    }
    endAttempt();
  }

  private void cancelTimer() {
    if (timeout != null) {
      timeout.cancel();
      timeout = null;
    }
  }

  private void setTimer() {
    if (timeout == null && !done) {
      timeout =
          rpc.after(Duration.ofNanos(Math.max(0, deadline - rpc.now())), () -> finish(otherwise));
    }
  }
}
