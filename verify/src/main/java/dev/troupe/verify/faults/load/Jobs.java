package dev.troupe.verify.faults.load;

import static dev.troupe.verify.faults.load.Pulse.draw;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.troupe.cluster.view.Member;
import dev.troupe.names.KeepAlive;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Outcome;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.Recorder;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Calls by name to kept processes that postpone them, wait for callbacks, ask each other and are
 * passivated, and that are moved all the while.
 */
final class Jobs {
  record Job(long id, Pid<Boolean> reply) {}

  /** How a process does its jobs. Each is a kind. */
  private enum Style {
    /** One at a time, postponing the others while it waits for a future. */
    SERIAL,
    /** It waits for a future, and then asks another process by name. */
    ASKING,
    /** At once. It calls {@code stop()} in {@code onIdle}. */
    SELF_PASSIVATING,
    /** At once. Its kind has an idle timeout. */
    PASSIVATED
  }

  private static final int IDS = 3;
  private static final Duration IDLE = Duration.ofMillis(40);
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  private final Node node;
  private final Recorder recorder;
  private final List<KeepAlive<Job>> kinds;
  private final Pid<String> caller;

  Jobs(Node node, Recorder recorder) {
    this.node = node;
    this.recorder = recorder;
    kinds = List.of(Style.values()).stream().map(this::declare).toList();
    caller =
        node.spawn(
            (self, style) -> {
              Style chosen = Style.valueOf(style);
              Kept<Job> worker = any(chosen);
              for (int left = chosen == Style.SERIAL ? 1 + draw(8) : 1; left > 0; left--) {
                call(self, worker, () -> {});
              }
            });
  }

  void start(Pulse pulse) {
    pulse.every(60, "jobs", () -> caller.send(Style.values()[draw(kinds.size())].name()));
    pulse.every(500, "moving workers", this::moveOne);
  }

  private KeepAlive<Job> declare(Style style) {
    KeepAliveOptions plain = KeepAliveOptions.DEFAULT;
    var options = style == Style.PASSIVATED ? plain.withIdleTimeout(IDLE) : plain;
    return node.keepAlive(style.name(), _ -> new Worker(style), options);
  }

  private Kept<Job> any(Style style) {
    return kinds.get(style.ordinal()).get(Integer.toString(draw(IDS)));
  }

  private void moveOne() {
    List<String> others = node.cluster().reachable().stream().map(Member::name).toList();
    if (!others.isEmpty()) {
      var _ = any(Style.values()[draw(kinds.size())]).moveTo(others.get(draw(others.size())));
    }
  }

  private void call(Context<?> self, Kept<Job> worker, Runnable then) {
    long id = recorder.newId();
    long began = recorder.now();
    self.<Job, Boolean>ask(
        worker,
        reply -> new Job(id, reply),
        TIMEOUT,
        outcome -> {
          String failure = outcome instanceof Outcome.Failed<Boolean>(var why) ? "" + why : "";
          recorder.record(new Fact.JobOutcome(id, worker.toString(), began, failure));
          then.run();
        });
  }

  private final class Worker implements Behavior<Job> {
    private final Style style;
    private final long run = recorder.newId();
    private final Set<Long> taken = new HashSet<>();
    private boolean busy;

    Worker(Style style) {
      this.style = style;
    }

    @Override
    public void onStart(Context<Job> self) {
      setIdleTimeout(self);
    }

    @Override
    public void onMessage(Context<Job> self, Job job) {
      if (taken.add(job.id())) {
        recorder.record(new Fact.JobTaken(job.id(), run));
      }
      switch (style) {
        case SERIAL -> takeInTurn(self, job);
        case ASKING -> self.onComplete(shortly(), _ -> askOrFinish(self, job));
        case SELF_PASSIVATING, PASSIVATED -> finish(job);
      }
      setIdleTimeout(self);
    }

    @Override
    public void onIdle(Context<Job> self) {
      self.stop();
    }

    @Override
    public void onStop(Context<Job> self, Reason reason) {
      recorder.record(new Fact.WorkerStopped(run, reason.toString(), reason.isOrderly()));
      self.processes().sleep(Duration.ofMillis(2));
    }

    private void takeInTurn(Context<Job> self, Job job) {
      if (busy) {
        self.postpone();
        return;
      }
      busy = true;
      self.onComplete(
          shortly(),
          _ -> {
            finish(job);
            busy = false;
            self.become(this);
          });
    }

    /** The one that it asks may be itself, or may ask it in turn. */
    private void askOrFinish(Context<Job> self, Job job) {
      if (draw(3) == 0) {
        finish(job);
      } else {
        call(self, any(draw(2) == 0 ? Style.ASKING : Style.SELF_PASSIVATING), () -> finish(job));
      }
    }

    private void finish(Job job) {
      taken.remove(job.id());
      recorder.record(new Fact.JobDone(job.id()));
      job.reply().send(true);
    }

    private void setIdleTimeout(Context<Job> self) {
      if (style == Style.SELF_PASSIVATING) {
        self.idleTimeout(IDLE);
      }
    }

    private static CompletableFuture<Boolean> shortly() {
      return new CompletableFuture<Boolean>().completeOnTimeout(true, 1 + draw(15), MILLISECONDS);
    }
  }
}
