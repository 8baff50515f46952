package dev.troupe.topics.wire;

import dev.troupe.process.WorkClass;
import dev.troupe.process.schedule.BriefLock;
import dev.troupe.process.spi.TaskEngine;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Those who wait for one link to {@linkplain Link#confirm confirm} its frames. One ping is on its
 * way at a time, and the next serves all who come meanwhile, whatever their topics. Thread-safe.
 */
final class FrameConfirmations {
  private static final int SLICE = 64;

  private final TaskEngine engine;
  private final Link link;
  private final BriefLock lock = new BriefLock();
  private List<Consumer<OptionalLong>> asked = List.of();
  private List<Consumer<OptionalLong>> next = new ArrayList<>();

  /** It counts down, since a node's door counts its own pings up. */
  private long round;

  private long sentAt;

  FrameConfirmations(TaskEngine engine, Link link) {
    this.engine = engine;
    this.link = link;
  }

  static boolean isAnswer(TopicMessage.Pong pong) {
    return pong.round() < 0;
  }

  void add(Consumer<OptionalLong> then) {
    lock.run(
        () -> {
          next.add(then);
          askIfFree();
        });
  }

  void onPong(TopicMessage.Pong pong) {
    lock.run(
        () -> {
          if (pong.round() == round) {
            answer(pong.holdsAllNames() ? OptionalLong.of(sentAt) : OptionalLong.empty());
            askIfFree();
          }
        });
  }

  /** The link has ended, or probably will. */
  void giveUp() {
    lock.run(
        () -> {
          answer(OptionalLong.empty());
          takeNext();
          answer(OptionalLong.empty());
        });
  }

  private void askIfFree() {
    if (asked.isEmpty() && !next.isEmpty()) {
      takeNext();
      sentAt = engine.nanoTime();
      if (!link.send(new TopicMessage.Ping(--round))) {
        answer(OptionalLong.empty());
      }
    }
  }

  private void takeNext() {
    asked = next;
    next = new ArrayList<>();
  }

  private void answer(OptionalLong asOf) {
    for (int from = 0; from < asked.size(); from += SLICE) {
      List<Consumer<OptionalLong>> slice =
          asked.subList(from, Math.min(asked.size(), from + SLICE));
      engine.execute(WorkClass.LIVE, () -> slice.forEach(then -> then.accept(asOf)));
    }
    asked = List.of();
  }
}
