package dev.troupe.verify.faults.load;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Exit;
import dev.troupe.process.Pid;
import dev.troupe.process.SpawnOptions;
import dev.troupe.process.supervision.ChildSpec;
import dev.troupe.process.supervision.DynamicSupervisor;
import dev.troupe.process.supervision.DynamicSupervisorSpec;
import dev.troupe.process.supervision.Strategy;
import dev.troupe.process.supervision.Supervisor;
import dev.troupe.process.supervision.SupervisorSpec;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.Recorder;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The load for F1 with links: the parent of one supervisor of each type, with all defaults, whose
 * children are linked to processes on a node that is about to die. Half of them are linked directly
 * and half through another process. A child that has been restarted links to nothing.
 */
final class LinkedCrowd implements Behavior<LinkedCrowd.Cue> {
  enum Cue {
    /** Gives a child its link. It is a message, so that no first start can fail. */
    LINK,
    ALL_BACK
  }

  /** Three times what the default limit allows. */
  private static final int LIKE_CHILDREN = 30_000;

  private static final int ORDINARY_CHILDREN = 1_000;
  private static final int SIZE = LIKE_CHILDREN + ORDINARY_CHILDREN;

  /** Long enough to see a supervisor that gives up late. */
  private static final Duration WATCHING_THE_SURVIVORS = Duration.ofSeconds(1);

  private final Recorder recorder;
  private final long id;
  private final List<Pid<String>> doomed;
  private final AtomicIntegerArray starts = new AtomicIntegerArray(SIZE);
  private final AtomicInteger restarted = new AtomicInteger();
  private boolean allBack;

  LinkedCrowd(Recorder recorder, List<Pid<String>> doomed) {
    this.recorder = recorder;
    this.id = recorder.newId();
    this.doomed = doomed;
  }

  @Override
  public void onStart(Context<Cue> self) {
    self.trapExits(true);
    Pid<Cue> parent = self.pid();
    var like =
        DynamicSupervisorSpec.<Integer, Cue>of("linked-" + id, key -> new Session(key, parent));
    DynamicSupervisor.startLinked(self, like);
    var supervisor = DynamicSupervisor.of(self.processes(), like);
    var children = IntStream.range(0, LIKE_CHILDREN).mapToObj(supervisor::startChild).toList();
    children.forEach(child -> child.join().send(Cue.LINK));

    ChildSpec[] ordinary =
        IntStream.range(LIKE_CHILDREN, SIZE)
            .mapToObj(key -> ChildSpec.worker("" + key, () -> new Session(key, parent)))
            .toArray(ChildSpec[]::new);
    var spec = SupervisorSpec.of("linked", Strategy.ONE_FOR_ONE, ordinary);
    Supervisor.startLinked(self, spec).children().join().listed().forEach(it -> link(it.pid()));
    recorder.record(new Fact.LinkedToCrowd(id, SIZE, doomed.getFirst().node().toString()));
  }

  @SuppressWarnings("unchecked") // Every child is a session.
  private static void link(@Nullable Pid<?> child) {
    ((Pid<Cue>) Objects.requireNonNull(child)).send(Cue.LINK);
  }

  @Override
  public void onMessage(Context<Cue> self, Cue cue) {
    if (allBack) {
      finish(self, "");
    } else {
      allBack = true;
      self.sendAfter(WATCHING_THE_SURVIVORS, cue);
    }
  }

  @Override
  public void onExit(Context<Cue> self, Exit exit) {
    finish(self, exit.reason().toString());
  }

  private void finish(Context<Cue> self, String failure) {
    recorder.record(new Fact.LinkedCrowdEnded(id, restarted.get(), failure));
    self.stop();
  }

  private final class Session implements Behavior<Cue> {
    private final int key;
    private final Pid<Cue> parent;

    Session(int key, Pid<Cue> parent) {
      this.key = key;
      this.parent = parent;
    }

    @Override
    public void onStart(Context<Cue> self) {
      if (starts.incrementAndGet(key) == 2 && restarted.incrementAndGet() == SIZE) {
        parent.send(Cue.ALL_BACK);
      }
    }

    @Override
    public void onMessage(Context<Cue> self, Cue link) {
      Pid<String> target = doomed.get(key);
      if (key % 2 == 0) {
        self.link(target);
      } else {
        self.<Cue>spawn((between, _) -> between.link(target), SpawnOptions.LINKED).send(link);
      }
    }
  }
}
