package dev.troupe.names.keeping;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.names.site.Backlog;
import dev.troupe.names.site.Request;
import dev.troupe.names.site.Site;
import dev.troupe.names.wire.Answer;
import dev.troupe.names.wire.Question;
import dev.troupe.names.wire.Question.Purpose;
import dev.troupe.process.NodeId;
import dev.troupe.process.WorkClass;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Something that is tried again and again, until it has a result or its time is up. Each attempt
 * waits for its turn in a {@link Backlog}. Time in that line does not count, so a long line makes
 * no quest fail, unless the quest is {@linkplain #strict strict}.
 */
final class Quest<T> implements Backlog.Job {
  /** What to do with an answer that names no other node. */
  interface Reader {
    void onAnswer(NodeId from, Answer answer);
  }

  private static final int FREE_REDIRECTS = 2;

  private final Site site;
  private final T otherwise;
  private final Consumer<Quest<T>> attempt;
  private final Consumer<T> then;
  private Backlog backlog;
  private Backlog onceBlocked;
  private Backlog.@Nullable Slot slot;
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

  /** {@code attempt} must lead to {@link #finish}, to {@link #retry} or to {@link Obstacles}. */
  Quest(
      Site site,
      Backlog backlog,
      Duration patience,
      T otherwise,
      Consumer<Quest<T>> attempt,
      Consumer<T> then) {
    this.site = site;
    this.backlog = backlog;
    onceBlocked = backlog;
    deadline = site.now() + patience.toNanos();
    this.otherwise = otherwise;
    this.attempt = attempt;
    this.then = then;
  }

  /** Has it end within its patience from now, whatever it is waiting for then. */
  Quest<T> strict() {
    strict = true;
    setTimer();
    return this;
  }

  /** Names the line in which it stands once it has met one of the {@link Obstacles}. */
  Quest<T> onceBlocked(Backlog slower) {
    onceBlocked = slower;
    return this;
  }

  /** Runs this whenever no node could answer: it has no view or host, or meets an obstacle. */
  Quest<T> ifOutOfReach(Runnable listener) {
    ifOutOfReach = listener;
    return this;
  }

  /** Has it end at one of the {@link Obstacles}, and not wait for that to go. */
  Quest<T> impatient() {
    endsIfBlocked = true;
    return this;
  }

  /** While this holds, it tells no node that it is still waiting, and makes no more attempts. */
  Quest<T> unless(BooleanSupplier abandoned) {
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
    queuedAt = site.now();
    backlog.add(this);
  }

  @Override
  public void begin(Backlog.Slot slot) {
    this.slot = slot;
    if (!strict) {
      deadline += site.now() - queuedAt;
    }
    if (!isWanted() || site.now() >= deadline) {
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
  void ask(@Nullable NodeId node, Question question, Reader reader) {
    if (node == null || done) {
      onOutOfReach();
      retry();
      return;
    }
    boolean transferable =
        question instanceof Question.Summon summon && summon.purpose() != Purpose.START;
    site.ask(
        node,
        isLive(),
        question,
        new Request(
            this::isWanted, transferable, answer -> onAnswer(node, question, reader, answer)));
  }

  private void onAnswer(NodeId node, Question question, Reader reader, Answer answer) {
    if (!(answer instanceof Answer.Elsewhere(NodeId next))) {
      reader.onAnswer(node, answer);
    } else if (redirects++ < FREE_REDIRECTS) {
      ask(next, question, reader);
    } else {
      endAttempt();
      setTimer();
      site.retry(failures++, () -> ask(next, question, reader));
    }
  }

  void retry() {
    endAttempt();
    if (!site.hasView()) {
      onOutOfReach();
    }
    if (!done) {
      site.retry(failures++, this::enqueue);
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
          site.after(Duration.ofNanos(Math.max(0, deadline - site.now())), () -> finish(otherwise));
    }
  }
}
