package dev.troupe.node.stall;

import dev.troupe.process.schedule.Scheduler;
import java.util.Optional;

/** Whether processes still get turns. However overloaded a node is, some turn begins or ends. */
final class TurnWatch {
  private final Scheduler scheduler;
  private long steps;
  private int stillLooks;

  TurnWatch(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Says what is wrong, if no turn has run in {@code mostLooks} looks although some were due. */
  Optional<String> look(int mostLooks) {
    long seen = scheduler.steps();
    stillLooks = seen == steps && !scheduler.isDrained() ? stillLooks + 1 : 0;
    steps = seen;
    Throwable failure = scheduler.failure();
    if (failure != null) {
      return Optional.of("its scheduler has failed with " + failure);
    }
    return stillLooks < mostLooks
        ? Optional.empty()
        : Optional.of(
            "no process gets a turn, although some are waiting. Something holds all the JVM's"
                + " carrier threads; 'jcmd PID Thread.dump_to_file FILE' shows what");
  }
}
