package dev.troupe.state.replica;

import dev.troupe.cluster.protocol.Disk;
import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.StoreWitness;
import dev.troupe.state.disk.Storage;
import dev.troupe.state.disk.StorageException;
import dev.troupe.state.memory.Cells;
import dev.troupe.state.message.WriteUrgency;
import dev.troupe.state.peer.BatchTimer;
import dev.troupe.state.peer.OnDemandTimer;
import dev.troupe.state.replica.JobQueue.Job;
import dev.troupe.state.store.FactStore;
import dev.troupe.state.store.KeyChange;
import dev.troupe.state.store.StoreStamp;
import dev.troupe.state.store.StoreStamp.Content;
import dev.troupe.state.time.StateTiming;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The only way to the store. Jobs run in turns, off the protocol's thread: all the changes in a
 * turn, then one sync, then the other jobs in order.
 *
 * <p>Invariant: a job's result is handed over only after the sync. If the disk fails or hangs, all
 * jobs fail until the store has been opened anew.
 *
 * <p>Invariant: once the horizon is known, no turn runs on a store that is stale.
 *
 * <p>There are two lines, and each has a share of every turn. So repair keeps its pace however many
 * clients wait, and they keep theirs while a replica is filled.
 */
public final class StoreQueue {
  private static final Logger LOG = LoggerFactory.getLogger(StoreQueue.class);
  private static final int CLIENTS_PER_TURN = 2048;

  /** The weight of repair that shares one sync. */
  public static final int REPAIR_PER_TURN = 16_384;

  private static final int WORTH_A_TURN = 256;
  private static final long FLOW_LASTS = StateTiming.PRESENCE_BEAT.toNanos();

  private static final Duration BEFORE_ASKING_AGAIN = Duration.ofMillis(50);
  private static final Duration BEFORE_REOPENING = Duration.ofSeconds(2);

  /** Counted one by one, so that a pause of the whole node is not taken for a hang. */
  private static final long SECONDS_TO_HANG = Disk.HANGS_AFTER.toSeconds();

  /** Is told what becomes of the store. */
  public interface Listener {
    /** The store is open. Whatever it holds may be old. */
    void onOpened();

    /** The store has failed. */
    void onLost();

    /** The store is damaged, or else stale, and is about to be replaced by an empty one. */
    void onSetAside(boolean isDamaged);

    /** A turn has synced changes under watched keys. This precedes the results of its jobs. */
    void onCommitted(List<KeyChange> changes);
  }

  private record Opened(FactStore store, Content content) {}

  private record Turn(List<KeyChange> changes, List<Runnable> results, StoreStamp stamp) {}

  private final Host<?> host;
  private final Storage storage;
  private final StoreWitness witness;
  private final Cells cells;
  private final boolean hasOtherCopies;
  private final Listener listener;
  private final JobQueue clients = new JobQueue(this, CLIENTS_PER_TURN);
  private final JobQueue overtaking = new JobQueue(this, CLIENTS_PER_TURN);
  private final JobQueue repair = new JobQueue(this, REPAIR_PER_TURN);
  private final Allowance allowance = new Allowance();
  private final BatchTimer nextSync;
  private final OnDemandTimer hangCheck;
  private boolean isTurnDue;
  private long flowEndsAt;
  private List<Job<?>> running = List.of();
  private boolean opening;
  private int secondsRunning;
  private @Nullable FactStore idle;
  private int failures;
  private boolean failing;
  private boolean damaged;
  private boolean stale;
  private long horizon;

  /** The store's, as it is on disk. */
  private StoreStamp stamp = StoreStamp.NONE;

  /** What the next turn stamps it with. A view of 0 leaves that as it is. */
  private StoreStamp nextStamp = StoreStamp.NONE;

  /** Unless there are other copies to fill it from, a damaged store is left to the operator. */
  public StoreQueue(Host<?> host, Storage storage, boolean hasOtherCopies, Listener listener) {
    this.host = host;
    this.storage = storage;
    witness = new StoreWitness(host, "state");
    cells = new Cells(storage.memoryBytes());
    this.hasOtherCopies = hasOtherCopies;
    this.listener = listener;
    nextSync = new BatchTimer(host, this::hurry);
    flowEndsAt = host.nanoTime();
    hangCheck = new OnDemandTimer(host, Duration.ofSeconds(1), this::checkForHang);
  }

  /** Opens the store. Jobs wait for that, unless it takes so long that it counts as hung. */
  public void open() {
    if (!storage.mayOpen()) {
      host.schedule(BEFORE_ASKING_AGAIN, this::open);
      return;
    }
    opening = true;
    watchForHang();
    boolean isDamaged = damaged && hasOtherCopies;
    boolean isStale = stale;
    damaged = false;
    stale = false;
    if (isDamaged || isStale) {
      nextStamp = new StoreStamp(0, Content.OLD);
      listener.onSetAside(isDamaged);
    }
    long random = host.random().nextLong();
    host.offload(
        () -> {
          if (isDamaged) {
            storage.setAside();
            LOG.error("The damaged store was set aside; its data is fetched from other nodes");
          } else if (isStale) {
            storage.setAsideAsStale();
            LOG.warn(
                "The store was older than the cluster's horizon, and was set aside in a folder"
                    + " whose name begins with 'state.stale-'. Delete that once 'status' reports no loss");
          }
          var store = new FactStore(storage.open(), cells, random);
          witness.onOpened(storage.identity(), storage.position());
          return new Opened(store, contentOf(store));
        },
        this::opened,
        this::fail);
  }

  /** A store with an older stamp than this view's number is set aside, unless it is empty. */
  public void onHorizon(long passed) {
    if (passed > horizon) {
      horizon = passed;
      takeTurn();
    }
  }

  /** The store's, as it is on disk. */
  public StoreStamp stamp() {
    return stamp;
  }

  /** What the store is known to hold, even if its stamp has yet to say so. */
  public Content content() {
    return nextStamp.content();
  }

  /** Has the store stamped with this view's number. */
  public void restamp(long view) {
    restamp(new StoreStamp(view, content()));
  }

  /** Has the store stamped with what it holds. */
  public void restamp(Content content) {
    restamp(new StoreStamp(nextStamp.view(), content));
  }

  private void restamp(StoreStamp next) {
    if (!next.equals(nextStamp)) {
      nextStamp = next;
      takeTurn();
    }
  }

  private void takeTurn() {
    repair.change(0, store -> store, _ -> {}, () -> {});
  }

  /** It hears of each opening and each sync. */
  public StoreWitness witness() {
    return witness;
  }

  /** Whether the store has failed and is not open again yet. */
  public boolean isFailing() {
    return failing;
  }

  boolean isOpening() {
    return opening;
  }

  /** How often the store has failed. What was learnt of it holds only while this stays the same. */
  public int failures() {
    return failures;
  }

  /**
   * For subscriptions, whose jobs keep their order. They pass the changes that only wait for more
   * to share their sync, and hear of those afterwards.
   */
  JobQueue subscriptions() {
    return isTurnDue && overtaking.isEmpty() ? clients : overtaking;
  }

  /** For writes and reads. */
  public JobQueue clients() {
    return clients;
  }

  /** For repair, whose jobs are few. */
  public JobQueue repair() {
    return repair;
  }

  /** What the running turn may still read. Use it only in the work of a job. */
  Allowance allowance() {
    return allowance;
  }

  void add(JobQueue line, Job<?> job, WriteUrgency urgency) {
    if (failing || !line.offer(job)) {
      host.execute(job.failed());
    } else if (line == overtaking) {
      startTurnIfIdle();
    } else if (nextSync.add(urgencyAtThisStore(line, urgency))) {
      hurry();
    }
  }

  /**
   * A turn costs as much as fifty writes. So while lingering writes keep coming, whose turns are
   * due anyway, all but a long line wait for those.
   */
  private WriteUrgency urgencyAtThisStore(JobQueue line, WriteUrgency asked) {
    long now = host.nanoTime();
    if (asked == WriteUrgency.LINGERING) {
      flowEndsAt = now + FLOW_LASTS;
    }
    if (line.weight() >= WORTH_A_TURN) {
      return asked == WriteUrgency.LINGERING ? WriteUrgency.PACED : asked;
    }
    return flowEndsAt - now > 0 ? WriteUrgency.LINGERING : asked;
  }

  private void hurry() {
    isTurnDue = !clients.isEmpty() || !repair.isEmpty();
    if (isTurnDue) {
      startTurnIfIdle();
    }
  }

  private void startTurnIfIdle() {
    if (idle != null) {
      // What has already arrived may as well share the sync.
      FactStore store = idle;
      idle = null;
      host.execute(() -> startTurn(store));
    }
  }

  /** A store gets its first stamp with its first turn, and a crash may come before that. */
  private Content contentOf(FactStore store) {
    if (!store.stamp().equals(StoreStamp.NONE) || !store.hashes().isEmpty()) {
      return store.stamp().content();
    }
    return switch (storage.lastSetAside()) {
      case NEVER -> Content.WHOLE;
      case AS_DAMAGED -> Content.OLD;
      case AS_STALE -> Content.AFTER_STALE;
    };
  }

  private void opened(Opened opened) {
    FactStore store = opened.store();
    if (failing) {
      LOG.info("The store of shared state is open again");
    }
    opening = false;
    failing = false;
    stamp = store.stamp();
    nextStamp = new StoreStamp(0, opened.content() == Content.WHOLE ? content() : opened.content());
    listener.onOpened();
    startTurn(store);
  }

  private void startTurn(FactStore store) {
    if (isStale(store)) {
      setAsideAsStale();
      return;
    }
    if (!isTurnDue && overtaking.isEmpty()) {
      idle = store;
      return;
    }
    var jobs = new ArrayList<Job<?>>();
    overtaking.takeTurn(jobs);
    if (isTurnDue) {
      if (clients.hasChanges()) {
        nextSync.onBatch();
      }
      repair.takeTurn(jobs);
      clients.takeTurn(jobs);
      isTurnDue = !clients.isEmpty() || !repair.isEmpty();
    }
    running = jobs;
    watchForHang();
    long view = nextStamp.view() > 0 ? nextStamp.view() : store.stamp().view();
    var next = new StoreStamp(Math.max(view, horizon), content());
    host.offload(() -> runTurn(store, jobs, next), turn -> endTurn(store, turn), this::fail);
  }

  private boolean isStale(FactStore store) {
    return store.stamp().view() < horizon && !store.hashes().isEmpty();
  }

  private void setAsideAsStale() {
    stale = true;
    failJobs();
    open();
  }

  private void endTurn(FactStore store, Turn turn) {
    if (failing) {
      // It had been given up for hung.
      open();
      return;
    }
    if (isStale(store)) {
      setAsideAsStale();
      return;
    }
    running = List.of();
    stamp = turn.stamp;
    // The next turn cannot end before this step does, so results stay in order.
    startTurn(store);
    listener.onCommitted(turn.changes);
    turn.results.forEach(Runnable::run);
  }

  private void watchForHang() {
    secondsRunning = 0;
    hangCheck.set();
  }

  /** Nodes that catch up wait for the answer of every member, so silence must become a failure. */
  private void checkForHang() {
    if (failing || (running.isEmpty() && !opening)) {
      return;
    }
    if (++secondsRunning < SECONDS_TO_HANG) {
      hangCheck.set();
    } else {
      lose("it has not %s for %d s".formatted(opening ? "opened" : "answered", SECONDS_TO_HANG));
    }
  }

  private Turn runTurn(FactStore store, List<Job<?>> jobs, StoreStamp next) {
    store.restamp(next);
    allowance.renew();
    var results = new ArrayList<Runnable>(jobs.size());
    run(store, jobs, true, results);
    List<KeyChange> changes = store.commit();
    witness.onSynced(storage.position());
    run(store, jobs, false, results);
    return new Turn(changes, results, next);
  }

  private static void run(
      FactStore store, List<Job<?>> jobs, boolean changes, List<Runnable> results) {
    for (Job<?> job : jobs) {
      if (job.changes() == changes) {
        results.add(job.run(store));
      }
    }
  }

  private void fail(Exception failure) {
    if (!(failure instanceof StorageException disk)) {
      throw new IllegalStateException("The store of shared state broke", failure);
    }
    damaged = disk.isDamaged();
    lose(String.valueOf(disk.getMessage()));
    host.schedule(BEFORE_REOPENING, this::open);
  }

  private void lose(String why) {
    if (!failing) {
      LOG.error("This node stores no shared state until its disk works again: {}", why);
    }
    failJobs();
  }

  private void failJobs() {
    failing = true;
    failures++;
    listener.onLost();
    var jobs = new ArrayList<>(running);
    overtaking.takeAll(jobs);
    repair.takeAll(jobs);
    clients.takeAll(jobs);
    isTurnDue = false;
    running = List.of();
    jobs.forEach(job -> job.failed().run());
  }
}
