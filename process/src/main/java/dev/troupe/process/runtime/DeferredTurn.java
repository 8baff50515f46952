package dev.troupe.process.runtime;

import dev.troupe.process.schedule.Priority;
import dev.troupe.process.schedule.Task;
import dev.troupe.process.schedule.TaskThread;

/**
 * A turn of a process that has no live mail. It comes to nothing if more urgent mail has woken the
 * process meanwhile.
 *
 * @param rank that of the process's start, if this is its first turn
 */
record DeferredTurn(Mailbox<?> owner, Priority priority, int rank) implements Task {
  @Override
  public void run(TaskThread worker) {
    if (owner.takeFromList(priority)) {
      worker.setRank(rank);
      owner.run(worker, null);
    }
  }

  @Override
  public int owedSince() {
    return owner.owedSinceIfDozing();
  }

  @Override
  public Class<?> kind() {
    return owner.kind();
  }

  @Override
  public Class<?> subject() {
    return owner.subject();
  }

  @Override
  public void excuseUntil(int date) {
    owner.excuseUntil(date);
  }

  @Override
  public boolean isSlow() {
    return owner.isSlow();
  }

  @Override
  public void setSlow(boolean slow) {
    owner.setSlow(slow);
  }
}
