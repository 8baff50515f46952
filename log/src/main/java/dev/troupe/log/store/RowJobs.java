package dev.troupe.log.store;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.log.store.StripeQueues.Queued;
import dev.troupe.log.store.StripeQueues.Ran;
import dev.troupe.log.store.StripeQueues.Share;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs all of the store's work that changes no head, beside the writing thread: reads, the pages of
 * merges, repairs, expiry and sealing. The shards fall into stripes, each of which has one thread
 * at a time. Of each job, one of the two callbacks runs, as a later step.
 *
 * <p><b>Invariant:</b> a job begins only once every commit that came earlier is synced. So the
 * answer to a merge has every commit that was let in under an earlier roster.
 */
public final class RowJobs {
  static final int STRIPES = 4;

  private static final long QUIET_AFTER_NANOS = Duration.ofMillis(100).toNanos();

  /** Reads wait behind it. */
  private static final long LONGEST_OWN_SYNC_NANOS = Duration.ofMillis(10).toNanos();

  /** The writing thread's side. */
  interface Gate extends StoreThreads.Owner {
    /** Runs a task in a step, once the store was opened and all earlier commits have ended. */
    void afterEarlierCommits(Runnable task);
  }

  /** What has become of a stripe's changes. */
  private sealed interface Outcome {
    record Written(Entries.Written written) implements Outcome {}

    /** They are in its draft. That can be written once a sync has run, if there is one. */
    record Held(BitSet changedShards, @Nullable Runnable sync) implements Outcome {}
  }

  private enum Stage {
    FREE,
    /** It only reads, while another thread syncs its payloads. */
    SYNCING,
    /** Its next batch writes the draft first. */
    SYNCED
  }

  private record Batch(
      Ran ran, boolean maySealMore, Outcome outcome, long beganAt, long sealedFrom, long endedAt) {}

  private final Host<?> host;
  private final Gate gate;
  private final StoreThreads threads;
  private final Lookups lookups;
  private final RowSyncs syncs;
  private final JournalChores chores;
  private final List<Stripe> stripes;
  private volatile BooleanSupplier areCoresFull = () -> false;
  private BooleanSupplier isHurried = () -> false;
  private long lastCommitAt;
  private long stageOfLastLook = -1;

  RowJobs(Host<?> host, Gate gate) {
    this.host = host;
    this.gate = gate;
    threads = new StoreThreads(host, gate);
    lookups = new Lookups(host, threads, gate);
    syncs = new RowSyncs(host, threads, this::onPassesEnded);
    chores = new JournalChores(host, threads);
    stripes = IntStream.range(0, STRIPES).mapToObj(Stripe::new).toList();
    lastCommitAt = host.nanoTime() - QUIET_AFTER_NANOS;
  }

  /** Merges and repairs give way while that says that live work waits for cores. Thread-safe. */
  public void giveWayWhile(BooleanSupplier areCoresFull) {
    this.areCoresFull = areCoresFull;
  }

  /** They do not, and take more than usual, while that says that they have a deadline. */
  public void hurryWhile(BooleanSupplier isHurried) {
    this.isHurried = isHurried;
  }

  private Share share() {
    if (isHurried.getAsBoolean()) {
      long busy = stripes.stream().filter(it -> it.queues.hasMergesOrRepairs()).count();
      return 2 * busy <= STRIPES ? Share.HURRIED_ALONE : Share.HURRIED;
    }
    return areCoresFull.getAsBoolean() ? Share.ON_FULL_CORES : Share.USUAL;
  }

  /** The job may use only that shard. One that has failed may yet take effect. */
  public <T> void submit(
      int shard,
      JobPriority priority,
      Function<Entries, T> work,
      Consumer<T> done,
      Runnable failed) {
    submitFor(null, shard, priority, work, done, failed);
  }

  /** The same for a job that is of no use once its asker's stream has ended. */
  public <T> void submitFor(
      @Nullable NodeId asker,
      int shard,
      JobPriority priority,
      Function<Entries, T> work,
      Consumer<T> done,
      Runnable failed) {
    var job = new Job<>(host.nanoTime(), asker, work, done, failed);
    stripes.get(shard % STRIPES).submit(new Queued(shard, priority, job));
  }

  /** Runs a job on each stripe. It has failed if any of those has. */
  public <T> void submitToAll(
      JobPriority priority, Function<Entries, T> work, Consumer<List<T>> done, Runnable failed) {
    List<T> results = new ArrayList<>();
    var ended = new int[1];
    Runnable onEnded =
        () -> {
          if (++ended[0] == STRIPES && results.size() == STRIPES) {
            done.accept(results);
          } else if (ended[0] == STRIPES) {
            failed.run();
          }
        };
    Consumer<T> onDone = results::add;
    for (Stripe stripe : stripes) {
      var job = new Job<>(host.nanoTime(), null, work, onDone.andThen(_ -> onEnded.run()), onEnded);
      stripe.submit(new Queued(StripeQueues.ANY_SHARD, priority, job));
    }
  }

  /** Runs a job that reads the entries of any shards, and waits for no stripe. */
  public <T> void lookUp(
      @Nullable NodeId asker, Function<SyncedHeads, T> work, Consumer<T> done, Runnable failed) {
    var job = new Job<>(host.nanoTime(), asker, work, done, failed);
    gate.afterEarlierCommits(
        () -> {
          if (threads.store() == null || !lookups.add(job)) {
            host.execute(failed);
          }
        });
  }

  void abandon(NodeId asker) {
    lookups.abandon(asker);
    stripes.forEach(stripe -> stripe.queues.abandon(asker));
  }

  /** Thread-safe. */
  QueueLoad loadOf(JobPriority priority) {
    QueueLoad load = priority == JobPriority.READ ? lookups.load() : QueueLoad.NONE;
    for (Stripe stripe : stripes) {
      load = load.plus(stripe.queues.loadOf(priority));
    }
    return load;
  }

  /** Thread-safe. */
  boolean hasHung() {
    return threads.hasHung();
  }

  /** A batch of the writing thread is synced, and nothing has failed. */
  void onCommitted(OpenStore store, boolean hadCommits) {
    threads.start(store);
    chores.runNext();
    lastCommitAt = hadCommits ? host.nanoTime() : lastCommitAt;
    long stage = store.memory().stage();
    if (stage != stageOfLastLook || store.memory().isFull()) {
      stageOfLastLook = stage;
      sealWhatIsDue(store);
    }
  }

  private void onPassesEnded() {
    if (threads.store() instanceof OpenStore store) {
      sealWhatIsDue(store);
      gate.onRoom();
    }
  }

  private void sealWhatIsDue(OpenStore store) {
    HeadMemory memory = store.memory();
    for (int shard = 0; shard < memory.shards(); shard++) {
      if (memory.find(shard) instanceof ShardHeads heads && memory.isDue(heads)) {
        stripes.get(shard % STRIPES).sealSoon();
      }
    }
  }

  boolean isStarted() {
    return threads.store() != null;
  }

  /** No more work begins. Returns whether none is under way. */
  boolean stop() {
    threads.stop();
    return threads.isIdle();
  }

  /** Only once it has stopped. */
  void failAll() {
    stageOfLastLook = -1;
    chores.onStopped();
    syncs.failAll();
    lookups.failAll();
    stripes.forEach(Stripe::failAll);
  }

  private final class Stripe {
    private final int number;
    private final StripeQueues queues = new StripeQueues(host::nanoTime, RowJobs.this::share);
    private final SealingPace pace = new SealingPace();
    private boolean isRunning;
    private boolean isDue;
    private Host.@Nullable Scheduled timer;
    private boolean maySeal;
    private Stage stage = Stage.FREE;
    private volatile long lastSyncNanos = Long.MAX_VALUE;

    /** How long the last sync of payloads has kept it from all but reads. */
    private volatile long detourNanos;

    private long syncBeganAt;

    /** The jobs whose results rest on a draft that is not written yet. */
    private final List<StripeQueues.Done> held = new ArrayList<>();

    Stripe(int number) {
      this.number = number;
    }

    void submit(Queued queued) {
      gate.afterEarlierCommits(
          () -> {
            if (threads.store() == null || !queues.add(queued)) {
              host.execute(queued.job().failed);
            } else {
              runSoon();
            }
          });
    }

    void sealSoon() {
      maySeal = true;
      runSoon();
    }

    /** In a later step, so that all which one commit has let in are one batch. */
    private void runSoon() {
      if (!isDue && !isRunning) {
        isDue = true;
        host.execute(
            () -> {
              isDue = false;
              runNext(host.nanoTime());
            });
      }
    }

    private void runNext(long readySince) {
      if (isRunning || !(threads.store() instanceof OpenStore open)) {
        return;
      }
      if (timer != null) {
        timer.cancel();
      }
      long now = host.nanoTime();
      boolean doCommitsCome = now - lastCommitAt < QUIET_AFTER_NANOS;
      List<List<Queued>> offer = queues.nextOffer(doCommitsCome);
      if (stage != Stage.FREE) {
        readOrWrite(offer, readySince);
        return;
      }
      long sealingPause = doCommitsCome ? pace.pauseNanos(now, open.memory().pressure()) : 0;
      boolean seals = maySeal && sealingPause <= 0;
      if (seals || !offer.isEmpty()) {
        maySeal &= !seals;
        isRunning = true;
        threads.run(
            store -> run(store.stripe(number), offer, seals, Stage.FREE, readySince),
            batch -> {
              if (seals) {
                long ended = host.nanoTime();
                long delay = ended - now - (batch.endedAt() - batch.beganAt());
                pace.onSealed(ended, batch.endedAt() - batch.sealedFrom(), delay);
              }
              onRun(batch);
            });
      } else if (maySeal || !queues.isEmpty()) {
        long pause =
            Math.min(
                maySeal ? sealingPause : Long.MAX_VALUE,
                queues.isEmpty() ? Long.MAX_VALUE : queues.pause().toNanos());
        timer = host.schedule(Duration.ofNanos(pause), () -> runNext(host.nanoTime()));
      }
    }

    private void readOrWrite(List<List<Queued>> offer, long readySince) {
      Stage at = stage;
      List<List<Queued>> reads =
          offer.stream().filter(it -> it.getFirst().priority() == JobPriority.READ).toList();
      if (at == Stage.SYNCED || !reads.isEmpty()) {
        isRunning = true;
        threads.run(store -> run(store.stripe(number), reads, false, at, readySince), this::onRun);
      }
    }

    private Batch run(
        Entries entries, List<List<Queued>> offer, boolean seals, Stage at, long readySince) {
      long began = host.nanoTime();
      long sliceNanos = queues.sliceNanos(readySince);
      entries.advance();
      entries.setSealsWhenRead(at == Stage.FREE);
      Ran ran = queues.run(offer, entries, StripeQueues.sliceBeside(detourNanos, sliceNanos));
      long sealedFrom = host.nanoTime();
      boolean maySealMore = seals && sealFor(entries, sliceNanos);
      Outcome outcome = write(entries, at, began - readySince);
      return new Batch(ran, maySealMore, outcome, began, sealedFrom, host.nanoTime());
    }

    /**
     * Another thread's sync costs two more ways through the protocol's thread, during which nothing
     * but reads is done. So the stripe syncs by itself while that has been quicker.
     */
    private Outcome write(Entries entries, Stage at, long wayNanos) {
      if (at == Stage.FREE && entries.needsSync() && entries.isWriteDue()) {
        Runnable sync = timed(entries.appendPayloads());
        if (lastSyncNanos >= Math.min(2 * wayNanos, LONGEST_OWN_SYNC_NANOS)) {
          return new Outcome.Held(entries.changedShards(), sync);
        }
        sync.run();
        detourNanos = Math.min(lastSyncNanos, LONGEST_OWN_SYNC_NANOS);
      }
      return at == Stage.SYNCED || (at == Stage.FREE && !entries.needsSync())
          ? new Outcome.Written(entries.writeChanges())
          : new Outcome.Held(entries.changedShards(), null);
    }

    /** A clock that does not move shows no sync to be quick. */
    private Runnable timed(Runnable sync) {
      return () -> {
        long began = host.nanoTime();
        sync.run();
        long took = host.nanoTime() - began;
        lastSyncNanos = took > 0 ? took : Long.MAX_VALUE;
      };
    }

    /** A clock that does not move gives it one step. */
    private boolean sealFor(Entries entries, long nanos) {
      long began = host.nanoTime();
      while (entries.sealer().sealSome()) {
        long used = host.nanoTime() - began;
        if (used == 0 || used >= nanos / 2) {
          return true;
        }
      }
      return false;
    }

    private void onRun(Batch batch) {
      isRunning = false;
      maySeal |= batch.maySealMore();
      queues.onRun(batch.ran());
      List<StripeQueues.Done> ready = new ArrayList<>();
      switch (batch.outcome()) {
        case Outcome.Written(Entries.Written written) -> {
          if (stage == Stage.SYNCED) {
            detourNanos = host.nanoTime() - syncBeganAt;
          }
          stage = Stage.FREE;
          syncs.onWritten(written);
          ready.addAll(held);
          ready.addAll(batch.ran().jobs());
          held.clear();
        }
        case Outcome.Held(BitSet changed, Runnable sync) -> {
          for (StripeQueues.Done done : batch.ran().jobs()) {
            boolean waits =
                done.shard() == StripeQueues.ANY_SHARD
                    ? sync != null || stage != Stage.FREE
                    : changed.get(done.shard());
            (waits ? held : ready).add(done);
          }
          if (sync != null) {
            beginSync(sync);
          }
        }
      }
      runNext(batch.endedAt());
      for (StripeQueues.Done done : ready) {
        if (done.priority() == JobPriority.MERGE) {
          gate.onServed();
        }
        syncs.handOver(done.shard(), done.result());
      }
    }

    private void beginSync(Runnable sync) {
      stage = Stage.SYNCING;
      syncBeganAt = host.nanoTime();
      threads.run(
          _ -> {
            sync.run();
            return true;
          },
          _ -> {
            stage = Stage.SYNCED;
            runNext(host.nanoTime());
          });
    }

    void failAll() {
      List<StripeQueues.Done> failed = List.copyOf(held);
      held.clear();
      stage = Stage.FREE;
      failed.forEach(done -> done.result().failed().run());
      isRunning = false;
      maySeal = false;
      queues.failAll();
    }
  }
}
