package dev.troupe.names.directory;

import dev.troupe.names.rpc.JobBacklog;
import dev.troupe.names.rpc.NamesTiming;
import dev.troupe.names.wire.Keys;
import dev.troupe.names.wire.NamesQuestion.Parting;
import dev.troupe.process.WorkClass;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The tries of one resident to win its name. Rivals often split a group between them, so a loser
 * gives back what it got, looks for a winner, and tries again after a random pause.
 *
 * <p>A registered name is looked up before it is claimed. Its holder may lack a seat that has just
 * come back, and a rival that took this and was then cut off could cost the holder its majority.
 *
 * <p>Each try waits for its turn in a {@link JobBacklog}. The claim of a kept process never times
 * out there, nor while replicas are working on it: it is given up only when a try has failed, and
 * the first was {@link NamesTiming#CLAIM} ago.
 */
final class Candidacy implements JobBacklog.Job {
  private static final long NOT_BEGUN = Long.MAX_VALUE;

  private final Directory directory;
  private final Resident resident;
  private JobBacklog backlog;
  private JobBacklog.@Nullable Slot slot;
  private long deadline = NOT_BEGUN;
  private int failures;
  private boolean queued;

  Candidacy(Directory directory, Resident resident, JobBacklog backlog) {
    this.directory = directory;
    this.resident = resident;
    this.backlog = backlog;
  }

  void enqueue() {
    queued = true;
    backlog.add(this);
  }

  /** From now on it stands in that line. Its place in the other is skipped. */
  void moveTo(JobBacklog faster) {
    if (backlog != faster) {
      backlog = faster;
      if (queued) {
        enqueue();
      }
    }
  }

  @Override
  public void begin(JobBacklog.Slot slot) {
    if (!queued || isOver()) {
      slot.free();
      return;
    }
    queued = false;
    this.slot = slot;
    if (deadline == NOT_BEGUN) {
      deadline = directory.rpc.now() + NamesTiming.CLAIM.toNanos();
    }
    if (Keys.isKept(resident.name()) || !directory.rpc.hasView()) {
      claim();
    } else {
      lookUp(this::claimUnlessTaken);
    }
  }

  private void claimUnlessTaken(LookupResult found) {
    if (isOver()) {
      return;
    }
    if (found instanceof LookupResult.Found || found instanceof LookupResult.Busy) {
      endTry();
      onLookupResult(found);
    } else {
      claim();
    }
  }

  private void claim() {
    resident.hold = directory.holder.claim(resident);
    if (resident.hold == null) {
      endTry();
      retry(this::enqueue);
    }
  }

  void onRefused() {
    directory.holder.release(resident.hold(), Parting.WITHDRAW);
    resident.hold = null;
    endTry();
    lookForWinner();
  }

  /** There will be no more tries. */
  void withdraw() {
    resident.candidacy = null;
    endTry();
  }

  /** Ends it, unless it has ended. */
  void giveUp() {
    if (!isOver()) {
      resident.onNoMajority();
    }
  }

  private boolean isOver() {
    return resident.candidacy != this;
  }

  private void endTry() {
    if (slot != null) {
      slot.free();
      slot = null;
    }
  }

  private void lookForWinner() {
    lookUp(this::onLookupResult);
  }

  private void lookUp(Consumer<LookupResult> then) {
    directory.askReplicas(
        resident.name(), HolderLookup.Proof.CONFIRMED, backlog.workClass() == WorkClass.LIVE, then);
  }

  private void onLookupResult(LookupResult lookupResult) {
    if (isOver()) {
      return;
    }
    resident.onRival(lookupResult);
    // To claim again would only take seats that a busy winner is waiting for.
    retry(lookupResult instanceof LookupResult.Busy ? this::lookForWinner : this::enqueue);
  }

  private void retry(Runnable next) {
    if (directory.rpc.now() >= deadline) {
      giveUp();
    } else if (!isOver()) {
      directory.rpc.retry(failures++, next);
    }
  }
}
