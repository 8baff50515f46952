package dev.troupe.names.keeping;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.names.site.Request;
import dev.troupe.names.site.Site;
import dev.troupe.names.wire.Answer;
import dev.troupe.names.wire.Question;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Something that is tried again and again, until it has a result or its time is up. */
final class Quest<T> {
  /** What to do with an answer that names no other node. */
  interface Reader {
    void onAnswer(NodeId from, Answer answer);
  }

  private static final int FREE_REDIRECTS = 2;
  private static final long REST = Duration.ofSeconds(3).toNanos();

  private final Site site;
  private final Consumer<Quest<T>> attempt;
  private final Consumer<T> then;
  private final Host.Scheduled timeout;
  private int attempts;
  private int failures;
  private int redirects;
  private boolean done;

  private Quest(
      Site site, Duration patience, T otherwise, Consumer<Quest<T>> attempt, Consumer<T> then) {
    this.site = site;
    this.attempt = attempt;
    this.then = then;
    timeout = site.after(patience, () -> finish(otherwise));
  }

  /** Runs {@code attempt}, which must lead to {@link #finish} or {@link #retry}. */
  static <T> void start(
      Site site, Duration patience, T otherwise, Consumer<Quest<T>> attempt, Consumer<T> then) {
    new Quest<>(site, patience, otherwise, attempt, then).attemptUnlessDone();
  }

  /** Asks {@code node}, and then whichever node that one points to. Retries if there is none. */
  void ask(@Nullable NodeId node, Question question, Reader reader) {
    if (node == null || done) {
      retry();
      return;
    }
    site.ask(
        node,
        question,
        new Request(() -> !done, answer -> onAnswer(node, question, reader, answer)));
  }

  private void onAnswer(NodeId node, Question question, Reader reader, Answer answer) {
    if (!(answer instanceof Answer.Elsewhere(NodeId next))) {
      reader.onAnswer(node, answer);
    } else if (redirects++ < FREE_REDIRECTS) {
      ask(next, question, reader);
    } else {
      site.retry(failures++, () -> ask(next, question, reader));
    }
  }

  void retry() {
    if (!done) {
      site.retry(failures++, this::attemptUnlessDone);
    }
  }

  /** For when nothing will change until a cut heals, and half of all names may be in that state. */
  void retryAfterRest() {
    if (!done) {
      site.afterAbout(site.random().nextLong(REST / 2, REST), this::attemptUnlessDone);
    }
  }

  boolean isFirstAttempt() {
    return attempts == 1;
  }

  boolean isDone() {
    return done;
  }

  private void attemptUnlessDone() {
    if (!done) {
      attempts++;
      attempt.accept(this);
    }
  }

  void finish(T result) {
    if (!done) {
      done = true;
      timeout.cancel();
      then.accept(result);
    }
  }
}
