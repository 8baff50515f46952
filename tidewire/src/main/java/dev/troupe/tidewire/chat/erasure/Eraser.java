package dev.troupe.tidewire.chat.erasure;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.tidewire.chat.Erasure;
import dev.troupe.tidewire.chat.ErasureProgress;
import dev.troupe.tidewire.chat.room.Turn;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one process of the cluster that runs an erasure and answers for it. It stores nothing, since
 * its successor knows none of its tags, and the caller then begins anew.
 *
 * <p>Invariant: a run begins only for the present tag, and that changes when the run ends. So no
 * request from before a {@link ErasureProgress.Done} begins one after it.
 */
public final class Eraser implements Behavior<Eraser.Message> {
  /** Its messages. */
  public sealed interface Message {}

  /** See {@code Erasures.ask}. */
  public record Ask(Erasure what, long tag, Pid<ErasureProgress> reply) implements Message {}

  /** An entity can answer only while it has no successor. */
  record Vouch(Pid<Boolean> reply) implements Message {}

  /** For so long a request waits for the run. */
  public static final Duration LONGEST_WAIT = Duration.ofSeconds(10);

  private static final Logger LOG = LoggerFactory.getLogger(Eraser.class);
  private static final Duration TO_VOUCH = Duration.ofSeconds(10);

  private final BiFunction<Erasure, Mandate, CompletableFuture<Void>> steps;
  private long tag = Turn.fresh();
  private long lastDone = Turn.fresh();
  private @Nullable CompletableFuture<Void> run;

  /** {@code steps} begins a run. */
  public Eraser(BiFunction<Erasure, Mandate, CompletableFuture<Void>> steps) {
    this.steps = steps;
  }

  @Override
  public void onMessage(Context<Message> self, Message message) {
    switch (message) {
      case Ask ask -> onAsk(self, ask);
      case Vouch(var reply) -> reply.send(true);
    }
  }

  private void onAsk(Context<Message> self, Ask ask) {
    endRunIfOver();
    boolean isPresent = ask.tag() == tag;
    if (run == null && isPresent) {
      Pid<Message> pid = self.pid();
      run = steps.apply(ask.what(), () -> pid.call(Vouch::new, TO_VOUCH));
    }
    if (run == null || ask.tag() == lastDone) {
      ask.reply().send(progressOf(ask));
      return;
    }
    self.onComplete(
        run.copy().completeOnTimeout(null, LONGEST_WAIT.toMillis(), TimeUnit.MILLISECONDS),
        _ -> ask.reply().send(progressOf(ask)),
        _ -> ask.reply().send(isPresent ? new ErasureProgress.Failed() : progressOf(ask)));
  }

  /** The present tag is given to nobody during its run, which may have passed that one's posts. */
  private ErasureProgress progressOf(Ask ask) {
    endRunIfOver();
    if (ask.tag() == lastDone) {
      return new ErasureProgress.Done();
    }
    return run == null ? new ErasureProgress.NeedsTag(tag) : new ErasureProgress.UnderWay();
  }

  private void endRunIfOver() {
    if (run != null && run.isDone()) {
      if (run.isCompletedExceptionally()) {
        LOG.warn("An erasure has failed, and waits to be repeated", run.exceptionNow());
      } else {
        lastDone = tag;
      }
      tag = Turn.fresh();
      run = null;
    }
  }
}
