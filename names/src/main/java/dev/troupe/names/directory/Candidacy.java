package dev.troupe.names.directory;

import dev.troupe.names.wire.Question.Parting;

/**
 * The tries of one resident to win its name. Rivals often split a group between them, so a loser
 * gives back what it got, looks for a winner, and tries again after a random pause.
 */
final class Candidacy {
  final Resident resident;
  private final Directory directory;
  private final Candidacies all;
  private int failures;
  long deadline;
  boolean tried;
  boolean urgent;
  boolean queued;
  boolean claiming;

  Candidacy(Directory directory, Candidacies all, Resident resident, long deadline) {
    this.directory = directory;
    this.all = all;
    this.resident = resident;
    this.deadline = deadline;
  }

  void claim() {
    resident.hold = directory.holder.claim(resident);
    if (resident.hold == null) {
      retry();
    } else {
      all.onClaiming(this);
    }
  }

  void onRefused() {
    directory.holder.release(resident.hold(), Parting.WITHDRAW);
    resident.hold = null;
    all.onDecided(this);
    lookForWinner();
  }

  /** There will be no more tries. */
  void withdraw() {
    resident.candidacy = null;
    all.remove(this);
  }

  boolean isOver() {
    return resident.candidacy != this;
  }

  private void lookForWinner() {
    directory.askReplicas(resident.name(), false, this::onSighting);
  }

  private void onSighting(Sighting sighting) {
    if (isOver()) {
      return;
    }
    resident.onRival(sighting);
    if (sighting instanceof Sighting.Busy && !isOver()) {
      // To claim again would only take seats that the winner is waiting for.
      directory.site.retry(failures++, this::lookForWinner);
    } else {
      retry();
    }
  }

  private void retry() {
    if (!isOver()) {
      directory.site.retry(failures++, () -> all.enqueue(this));
    }
  }
}
