package dev.troupe.verify.state.real;

import dev.troupe.node.Node;
import dev.troupe.process.Pid;
import dev.troupe.state.State;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/** Writes to all shards that leave the amount of data as it is. They go on until the node ends. */
record Turnover(Node node, int writesPerSecond) implements Runnable {
  private static final int KEYS = 1_000;
  private static final int SESSIONS = 200;
  private static final int WRITES_PER_ROUND = 4;

  @Override
  public void run() {
    State state = node.state();
    Queue<Pid<Object>> sessions = new ArrayDeque<>();
    long gap = Duration.ofSeconds(WRITES_PER_ROUND).dividedBy(writesPerSecond).toNanos();
    for (long due = System.nanoTime(); ; due += gap) {
      LockSupport.parkNanos(due - System.nanoTime());
      var random = ThreadLocalRandom.current();
      int key = random.nextInt(KEYS);
      var _ = state.register("status/" + key, Long.class).set(random.nextLong());
      var rooms = state.set("rooms/" + key, Integer.class);
      var _ = random.nextBoolean() ? rooms.add(0) : rooms.remove(0);
      Pid<Object> session = node.spawn((_, _) -> {});
      sessions.add(session);
      var _ = state.presence("here/" + key, Integer.class).track(session, key);
      if (sessions.size() > SESSIONS) {
        node.kill(sessions.remove());
      }
    }
  }
}
