package dev.troupe.log.runtime;

import dev.troupe.log.holder.OpenLog;
import dev.troupe.names.resource.Ownership;
import dev.troupe.names.resource.Release;
import dev.troupe.names.resource.Resource;
import dev.troupe.process.Bytes;
import dev.troupe.process.schedule.Wait;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A name's log for as long as this node holds the name, and so across restarts of its process. The
 * process starts only once the log is open, and dies if it fails. Thread-safe.
 */
final class HeldLog implements Resource, OpenLog.Owner {
  private final Site site;
  private final Ownership ownership;
  private final OpenLog log;

  /** That of the last commit, be it acknowledged or in flight. */
  private volatile Bytes state = Bytes.EMPTY;

  private volatile @Nullable CompletableFuture<Boolean> inFlight;

  /** Tells the saver's futures that its process has died first. */
  private volatile @Nullable Runnable ifUnconfirmed;

  HeldLog(Site site, String kind, Ownership ownership) {
    this.site = site;
    this.ownership = ownership;
    log = new OpenLog(site.protocol.holder, kind + "/" + ownership.id(), this);
  }

  void open() {
    site.post(log::open);
  }

  void read() {
    site.post(log::read);
  }

  String id() {
    return ownership.id();
  }

  /** For a new run. It blocks if the last one was killed in the middle of a save. */
  Bytes load() {
    disownLastRun();
    if (inFlight instanceof CompletableFuture<Boolean> commit) {
      while (!commit.isDone()) { // If it fails, the name is given up, which ends this process.
        var over = new Wait();
        var _ = commit.thenRun(over::open);
        site.engine.await(over, OpenLog.PATIENCE.toNanos());
      }
    }
    return state;
  }

  /** The result completes on the protocol's thread, and only if the commit is acknowledged. */
  CompletableFuture<Boolean> commit(Bytes next) {
    var acknowledged = new CompletableFuture<Boolean>();
    state = next;
    inFlight = acknowledged;
    site.post(() -> log.commit(next));
    return acknowledged;
  }

  /** {@code task} runs on a worker once the run that sets it is known to be dead. */
  void ifRunDies(@Nullable Runnable task) {
    ifUnconfirmed = task;
  }

  @Override
  public boolean holdsName() {
    return ownership.isValid();
  }

  @Override
  public void onOpened(Bytes loaded) {
    state = loaded;
    ownership.onReady();
  }

  @Override
  public void onCommitted() {
    CompletableFuture<Boolean> acknowledged = Objects.requireNonNull(inFlight);
    inFlight = null;
    site.saves.increment();
    acknowledged.complete(true);
  }

  @Override
  public void onFailed(String why) {
    site.onFailure(log.name(), why);
    ownership.giveUp();
  }

  @Override
  public boolean needsName() {
    return false;
  }

  @Override
  public boolean mayMove() {
    return true;
  }

  @Override
  public void onReleased(Release release) {
    site.post(log::close);
    disownLastRun();
  }

  private void disownLastRun() {
    if (ifUnconfirmed instanceof Runnable task) {
      ifUnconfirmed = null;
      site.engine.execute(task);
    }
  }
}
