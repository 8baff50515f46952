package dev.troupe.log.store;

import static dev.troupe.log.store.Histories.entry;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Member;
import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.LogQuestion.Fetch;
import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import dev.troupe.state.disk.MemoryStorage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the work beside the writing thread waits for, and what it does not. */
class RowJobsTest {
  private static final Bytes NAME = Histories.name("room");

  private final Threads host = new Threads();
  private final MemoryStorage disk = new MemoryStorage();
  private final StorePipeline store = new StorePipeline(host, disk, _ -> {});
  private final List<Object> results = new ArrayList<>();

  @BeforeEach
  void open() {
    commit(1);
    host.runAll();
    results.clear();
  }

  @Test
  void noJobOvertakesAnEarlierCommit() {
    commit(2);
    host.runSteps();
    Runnable slowCommit = host.work.remove();
    read(0, JobPriority.MERGE);
    lookUp();
    host.runAll();
    assertThat(results).isEmpty();

    slowCommit.run();
    host.runAll();

    assertThat(results).containsExactlyInAnyOrder("stored", entry(NAME, 2), entry(NAME, 2));
  }

  @Test
  void aSlowReadHoldsUpNoCommitNoLookupAndNoOtherStripe() {
    read(0, JobPriority.READ);
    host.runSteps();
    host.work.remove();

    commit(2);
    lookUp();
    read(1, JobPriority.READ);
    host.runAll();

    assertThat(results).hasSize(3).contains("stored", entry(NAME, 2));
  }

  @Test
  void answersAboutAShardWaitForTheSyncOfItsRows() {
    store
        .rows()
        .submit(
            0,
            JobPriority.MERGE,
            entries -> {
              entries.setMergedSince(0, 7);
              return "noted";
            },
            results::add,
            this::onFailed);
    read(0, JobPriority.READ);
    read(RowJobs.STRIPES, JobPriority.READ);
    host.runSteps();
    host.work.remove().run();
    host.runSteps();
    assertThat(results).as("the other shard's").hasSize(1).doesNotContain("noted", entry(NAME, 1));

    host.runAll();

    assertThat(results).contains("noted", entry(NAME, 1));
  }

  @Test
  void whileItsPayloadsAreSyncedAStripeReadsButAnswersNothingThatRestsOnThem() {
    Runnable slowSync = fileFetchedBlocks();
    read(0, JobPriority.READ);
    read(RowJobs.STRIPES, JobPriority.READ);
    host.runAll();
    assertThat(results).as("the other shard's").hasSize(1).doesNotContain("filed", entry(NAME, 9));

    slowSync.run();
    host.runAll();

    assertThat(results).contains("filed", entry(NAME, 9));
    disk.dropUnsynced();
    assertThat(Histories.read(new OpenStore(disk, 1, 1 << 20, 0).stripe(0), 0, NAME)).hasSize(9);
  }

  @Test
  void whatRestsOnPayloadsFailsWithTheirSync() {
    Runnable sync = fileFetchedBlocks();
    disk.become(MemoryStorage.Condition.NOT_SYNCING);

    sync.run();
    host.runAll();

    assertThat(results).containsExactly("failed");
  }

  @Test
  void aStripeSyncsByItselfWhileThatIsQuickerThanTheWayToAnotherThread() {
    host.nanosALook = 1_000;
    fileFetchedBlocks().run();
    host.runAll();

    fetchUpTo(17);
    host.runSteps();
    host.now += Duration.ofMillis(1).toNanos();
    host.work.remove().run();

    disk.sync();
    disk.dropUnsynced();
    assertThat(Histories.read(new OpenStore(disk, 1, 1 << 20, 0).stripe(0), 0, NAME)).hasSize(17);
  }

  /** Returns the sync of their payloads. */
  private Runnable fileFetchedBlocks() {
    fetchUpTo(9);
    host.runSteps();
    host.work.remove().run();
    host.runSteps();
    return host.work.remove();
  }

  /** It commits that number over a gap of seven blocks, and submits the job that fills the gap. */
  private void fetchUpTo(int number) {
    commit(number);
    host.runAll();
    results.clear();
    Chain chain = requireNonNull(entry(NAME, number).head().chain());
    var gap =
        new Fetch(
            NAME, chain.epoch(), chain.newest().start(), number - 8, number - 1, 1 << 20, false);
    List<Block> blocks = Histories.blocksThrough(NAME, number - 1).subList(number - 8, number - 1);
    store
        .rows()
        .submit(
            0,
            JobPriority.MERGE,
            entries -> {
              entries.blocks().onFetched(0, gap, blocks, 0);
              return "filed";
            },
            results::add,
            this::onFailed);
  }

  @Test
  void aFailureOfOneThreadEndsEachJobOnceAndOnlyAfterAllThreadsHaveStopped() {
    read(1, JobPriority.READ);
    host.runSteps();
    Runnable slowRead = host.work.remove();
    disk.become(MemoryStorage.Condition.FULL);
    commit(2);
    lookUp();
    host.runSteps();
    host.work.remove().run();
    host.runSteps();
    assertThat(results).isEmpty();

    slowRead.run();
    host.runAll();

    assertThat(results).containsExactly("failed", "failed", "failed");
  }

  private void commit(int number) {
    store.submit(
        JobPriority.COMMIT,
        heads -> {
          heads.put(0, entry(NAME, number));
          return "stored";
        },
        results::add,
        this::onFailed);
  }

  private void read(int shard, JobPriority priority) {
    store.rows().submit(shard, priority, it -> it.get(shard, NAME), results::add, this::onFailed);
  }

  private void lookUp() {
    store.rows().lookUp(null, heads -> heads.get(0, NAME), results::add, this::onFailed);
  }

  private void onFailed() {
    results.add("failed");
  }

  /** The test says when offloaded work runs. A timer runs as the next step, and moves the clock. */
  private static final class Threads implements Host<Object> {
    final Deque<Runnable> work = new ArrayDeque<>();
    private final Deque<Runnable> steps = new ArrayDeque<>();
    long now;
    long nanosALook;

    void runSteps() {
      while (steps.poll() instanceof Runnable step) {
        step.run();
      }
    }

    void runAll() {
      for (runSteps(); work.poll() instanceof Runnable next; runSteps()) {
        next.run();
      }
    }

    @Override
    public <T> void offload(Callable<T> task, Consumer<T> done, Consumer<Exception> failed) {
      work.add(
          () -> {
            try {
              T result = task.call();
              steps.add(() -> done.accept(result));
            } catch (Exception thrown) {
              steps.add(() -> failed.accept(thrown));
            }
          });
    }

    @Override
    public void execute(Runnable task) {
      steps.add(task);
    }

    @Override
    public Scheduled schedule(Duration delay, Runnable task) {
      Runnable step =
          () -> {
            now += delay.toNanos();
            task.run();
          };
      steps.add(step);
      return () -> steps.remove(step);
    }

    @Override
    public long nanoTime() {
      now += nanosALook;
      return now;
    }

    @Override
    public RandomGenerator random() {
      return new SplittableRandom(1);
    }

    @Override
    public Member self() {
      return new Member(new NodeId("n0", 1), new Address("n0", 7400), "zone");
    }

    @Override
    public boolean send(NodeId to, Lane lane, Object message) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long backlog(NodeId to, Lane lane) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void dial(Address address) {
      throw new UnsupportedOperationException();
    }
  }
}
