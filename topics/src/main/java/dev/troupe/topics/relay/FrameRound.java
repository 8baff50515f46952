package dev.troupe.topics.relay;

import dev.troupe.process.WorkClass;
import dev.troupe.process.schedule.Dated;
import dev.troupe.process.schedule.WorkDate;
import dev.troupe.process.spi.TaskEngine;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One task for the frames of several relays that were idle.
 *
 * <p>From a quiet topic's relay to its readers lead five objects, each of which is a cache miss and
 * names the next. So the round first reads one link of all the chains at a time, and the misses of
 * different topics overlap.
 */
final class FrameRound implements Dated {
  private final TaskEngine engine;
  private final @Nullable Relay[] relays;
  private final SerialExecutor.@Nullable Step[] steps;
  private int size;
  private int next;

  @SuppressWarnings("UnusedVariable") // It keeps the reads from being compiled away.
  private int read;

  FrameRound(TaskEngine engine, int most) {
    this.engine = engine;
    relays = new Relay[most];
    steps = new SerialExecutor.Step[most];
  }

  /** For the thread that has the frames, before it claims their relays. */
  void readAhead(@Nullable Relay relay) {
    read += relay != null && relay.isIdle() ? 1 : 0;
  }

  /** The caller has {@linkplain SerialExecutor#enqueue claimed} the relay for this step. */
  void add(Relay relay, SerialExecutor.Step step) {
    relays[size] = relay;
    steps[size++] = step;
  }

  /** Has a worker run the steps that are left. */
  void start() {
    if (next < size) {
      engine.execute(WorkClass.LIVE, this);
    }
  }

  @Override
  public int owedSince() {
    int date = WorkDate.NONE;
    for (int index = next; index < size; index++) {
      if (relays[index] instanceof Relay relay) {
        date = WorkDate.older(date, relay.owedSince(steps[index]));
      }
    }
    return date;
  }

  @Override
  public void run() {
    for (int depth = 0; depth < Relay.DEPTHS; depth++) {
      for (int index = next; index < size; index++) {
        read += Objects.requireNonNull(relays[index]).readAhead(depth);
      }
    }
    try {
      while (next < size) {
        SerialExecutor.Step step = steps[next];
        steps[next] = null; // A busy run queue does not clear its slots.
        Objects.requireNonNull(relays[next++]).runClaimed(step);
      }
    } finally {
      start();
    }
  }
}
