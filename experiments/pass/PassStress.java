package dev.troupe.process.runtime;

import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Pid;
import dev.troupe.process.schedule.Priority;
import dev.troupe.process.schedule.Task;
import dev.troupe.process.schedule.TaskScheduler;
import dev.troupe.process.schedule.TaskThread;
import dev.troupe.process.time.ManualClock;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.random.RandomGenerator;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.Arbiter;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.LL_Result;

/**
 * The races of a pass and of a stand-in, on the runtime's own mailboxes and turns. Each actor is a
 * worker that runs the tasks which it has queued itself. A result is what two readers have got: p
 * and q are posts, L is the news of a leave and D that of the forwarder's death. Any outcome that
 * is not listed fails.
 */
public class PassStress {
  private static final Engine ENGINE =
      Engine.start(EngineSettings.named("stress"), new ManualClock(), new OwnQueues());

  @JCStressTest
  @State
  @Outcome(id = {"pD, pD", "D, D"}, expect = ACCEPTABLE)
  public static class Death extends Room {
    @Actor
    public void relay() {
      asWorker(() -> post("p"));
    }

    @Actor
    public void killer() {
      asWorker(() -> forwarder.terminate(dev.troupe.process.Reason.KILLED));
    }

    @Arbiter
    public void judge(LL_Result result) {
      end(result);
    }
  }

  @JCStressTest
  @State
  @Outcome(id = {"pL, pL", "L, L"}, expect = ACCEPTABLE)
  public static class Leave extends Room {
    @Actor
    public void relay() {
      asWorker(() -> post("p"));
    }

    @Actor
    public void leaver() {
      asWorker(() -> forwarder.send("L"));
    }

    @Arbiter
    public void judge(LL_Result result) {
      end(result);
    }
  }

  @JCStressTest
  @State
  @Outcome(id = {"pq, pq", "qp, qp"}, expect = ACCEPTABLE)
  public static class TwoRelays extends Room {
    @Actor
    public void one() {
      asWorker(() -> post("p"));
    }

    @Actor
    public void other() {
      asWorker(() -> post("q"));
    }

    @Arbiter
    public void judge(LL_Result result) {
      end(result);
    }
  }

  @JCStressTest
  @State
  @Outcome(id = "p, p", expect = ACCEPTABLE)
  public static class RestIsTaken extends Room {
    private final Caller worker = new Caller();

    @Actor
    public void relay() {
      worker.run(() -> post("p"));
    }

    @Actor
    public void watchdog() {
      for (int looks = 0; looks < 20; looks++, Thread.onSpinWait()) {
        if (worker.takeWhatIsAside() instanceof Task rest) {
          asWorker(() -> ENGINE.scheduler.submit(rest));
        }
      }
    }

    @Arbiter
    public void judge(LL_Result result) {
      end(result);
    }
  }

  /** A forwarder that has lent two readers. */
  public static class Room {
    AnyPid<Object> forwarder;
    private final Listener one = new Listener();
    private final Listener other = new Listener();
    private List<Pid<Object>> readers;
    private Object[] rows;

    Room() {
      asWorker(
          () -> {
            forwarder = AnyPid.of(ENGINE.spawn(this::forward));
            readers = List.of(ENGINE.spawn(one), ENGINE.spawn(other));
            rows = Rows.of(forwarder, readers);
          });
    }

    /** As a relay's step does it. */
    void post(String text) {
      FanOut<Object> fanOut = new FanOut<>(ENGINE, text, 1);
      boolean passed = false;
      if (FanOut.beginStandIn(forwarder)) {
        passed = rows != null && fanOut.past(rows);
        FanOut.endStandIn(forwarder);
      }
      if (!passed) {
        fanOut.to(forwarder);
      }
      fanOut.finish();
    }

    void end(LL_Result result) {
      result.r1 = one.heard;
      result.r2 = other.heard;
      asWorker(() -> List.of(readers.get(0), readers.get(1), forwarder).forEach(ENGINE::kill));
    }

    private void forward(Context<Object> self, Object message) {
      if (rows != null) {
        rows = message.equals("L") ? null : rows;
        self.sendAll(readers, message);
      }
    }

    private final class Listener implements Behavior<Object> {
      String heard = "";

      @Override
      public void onStart(Context<Object> self) {
        self.monitor(forwarder);
      }

      @Override
      public void onMessage(Context<Object> self, Object message) {
        heard += message; // Two turns at once would lose one.
      }

      @Override
      public void onDown(Context<Object> self, Down down) {
        heard += "D";
      }
    }
  }

  private static void asWorker(Runnable action) {
    new Caller().run(action);
  }

  private static final class Caller extends TaskThread {
    final Queue<Task> queue = new ArrayDeque<>();

    void run(Runnable action) {
      setCurrent(this);
      action.run();
      for (Task task; (task = queue.poll()) != null; ) {
        task.run(this);
      }
      setCurrent(null);
    }

    @Override
    public boolean switchTo(Task part, Task rest) {
      setAside(rest);
      return true;
    }

    @Override public boolean isCurrent() { return current() == this; }
    @Override public int number() { return 1; }
    @Override public long nanoTime() { return 0; }
    @Override public RandomGenerator random() { return RandomGenerator.getDefault(); }
    @Override public void detach() {}
    @Override public boolean interrupt(Object victim) { return false; }
    @Override protected void park(long nanos) { throw new UnsupportedOperationException(); }
    @Override protected void unpark() {}
  }

  private static final class OwnQueues implements TaskScheduler {
    @Override public void submit(Task task) { ((Caller) TaskThread.current()).queue.add(task); }
    @Override public void submit(Task task, Priority priority) { submit(task); }
    @Override public boolean runsNextTaskSoon() { return true; }
    @Override public TaskThread worker(int number) { return null; }
    @Override public long stripeOfCaller() { return Thread.currentThread().threadId(); }
    @Override public boolean isQuiet() { return true; }
    @Override public boolean isDrained() { return true; }
    @Override public boolean isClosed() { return false; }
    @Override public void close() {}
  }
}
