package dev.troupe.examples;

import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Script;
import dev.troupe.process.SpawnOptions;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A process for each job, and a monitor on each: one crashes, one hangs, the others finish. */
public final class Jobs {
  private static final Duration TIME_LIMIT = Duration.ofSeconds(2);

  sealed interface Message {}

  record Result(String job, int value) implements Message {}

  record TimeIsUp() implements Message {}

  /** Starts all jobs at once, and ends when each has, one way or another. */
  static final class Foreman implements Behavior<Message> {
    private final List<String> jobs;
    private final Map<Pid<?>, String> running = new HashMap<>();

    Foreman(List<String> jobs) {
      this.jobs = jobs;
    }

    @Override
    public void onStart(Context<Message> self) {
      Pid<Message> foreman = self.pid();
      for (String job : jobs) {
        Script<Void> worker = _ -> foreman.send(new Result(job, work(job)));
        running.put(self.spawn(worker, SpawnOptions.MONITORED), job);
      }
      self.sendAfter(TIME_LIMIT, new TimeIsUp());
    }

    @Override
    public void onMessage(Context<Message> self, Message message) {
      switch (message) {
        case Result(String job, int value) -> IO.println(job + ": " + value);
        case TimeIsUp() -> running.keySet().forEach(self::kill);
      }
    }

    /** A worker's result, if it sent one, has arrived before this. */
    @Override
    public void onDown(Context<Message> self, Down down) {
      String job = running.remove(down.pid());
      if (down.reason() instanceof Reason.Crashed crash) {
        IO.println(job + ": " + crash.exception());
      } else if (down.reason() != Reason.NORMAL) {
        IO.println(job + ": " + down.reason());
      }
      if (running.isEmpty()) {
        self.stop();
      }
    }
  }

  /** Ordinary Java, which may block or throw without troubling any other process. */
  private static int work(String job) throws InterruptedException {
    if (job.equals("forever")) {
      Thread.sleep(Duration.ofDays(1));
    }
    int number = Integer.parseInt(job);
    return number * number;
  }

  static void main() {
    try (Node node = Node.start()) {
      node.whenDown(node.spawn(new Foreman(List.of("12", "forever", "seven", "5")))).join();
    }
  }
}
