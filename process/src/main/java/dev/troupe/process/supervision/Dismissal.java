package dev.troupe.process.supervision;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/** Carries out {@link DynamicSupervisor#dismiss}, and then stops. */
final class Dismissal<M> implements Behavior<Dismissal.Step> {
  private static final Duration BETWEEN_SENDS = Duration.ofMillis(2);
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(50);
  private static final Duration TO_END = Duration.ofSeconds(3);

  enum Step {
    LOOK,
    SEND,
    GIVE_UP
  }

  private final DynamicSupervisor<?, M> supervisor;
  private final M message;
  private final long longestPause;
  private final long within;
  private final Set<Pid<M>> found = new HashSet<>();
  private final Queue<Pid<M>> untold = new ArrayDeque<>();
  private long deadline;
  private long pause;
  private long due;

  Dismissal(DynamicSupervisor<?, M> supervisor, M message, Duration between, Duration within) {
    this.supervisor = supervisor;
    this.message = message;
    longestPause = between.toNanos();
    this.within = within.toNanos();
  }

  @Override
  public void onStart(Context<Step> self) {
    deadline = self.processes().nanoTime() + within;
    self.continueWith(Step.LOOK);
  }

  @Override
  public void onMessage(Context<Step> self, Step step) {
    switch (step) {
      case LOOK -> self.onComplete(supervisor.pids(), all -> plan(self, all), _ -> self.stop());
      case SEND -> sendDue(self);
      case GIVE_UP -> self.stop();
    }
  }

  private void plan(Context<Step> self, List<Pid<M>> children) {
    if (children.isEmpty()) {
      self.stop();
      return;
    }
    boolean isFirst = found.isEmpty();
    children.stream().filter(found::add).forEach(untold::add);
    due = self.processes().nanoTime();
    pause = Math.clamp((deadline - due) / Math.max(1, untold.size()), 0, longestPause);
    if (isFirst) {
      self.sendAfter(TO_END.plusNanos(pause * untold.size()), Step.GIVE_UP);
    }
    sendDue(self);
  }

  private void sendDue(Context<Step> self) {
    for (long now = self.processes().nanoTime(); now - due >= 0 && !untold.isEmpty(); ) {
      untold.remove().send(message);
      due += pause;
    }
    if (untold.isEmpty()) {
      self.sendAfter(BETWEEN_LOOKS, Step.LOOK);
    } else {
      self.sendAfter(BETWEEN_SENDS, Step.SEND);
    }
  }
}
