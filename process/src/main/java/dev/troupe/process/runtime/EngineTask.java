package dev.troupe.process.runtime;

import dev.troupe.process.WorkClass;
import dev.troupe.process.schedule.Dated;
import dev.troupe.process.schedule.Priority;
import dev.troupe.process.schedule.Rank;
import dev.troupe.process.schedule.Task;
import dev.troupe.process.schedule.TaskScheduler;
import dev.troupe.process.schedule.TaskThread;
import dev.troupe.process.schedule.WorkDate;

/** A task outside any process, with the queue that it waits in and the rank that it runs with. */
record EngineTask(Runnable body, Priority priority, int rank) implements Task {
  /** One that gives way to nobody, and passes the caller's class on. */
  static EngineTask inheriting(Runnable body) {
    return new EngineTask(body, Priority.LIVE, Rank.current());
  }

  static EngineTask of(WorkClass workClass, Runnable body) {
    int rank = workClass.call(Rank::current);
    return new EngineTask(body, Rank.priority(rank), rank);
  }

  /** Queues it, or runs it at once if the workers have ended. */
  void submitTo(TaskScheduler scheduler) {
    if (scheduler.isClosed()) {
      body.run();
    } else {
      scheduler.submit(this, priority);
    }
  }

  @Override
  public int owedSince() {
    return body instanceof Dated dated ? dated.owedSince() : WorkDate.NONE;
  }

  @Override
  public void run(TaskThread worker) {
    worker.setRank(rank);
    worker.runCallback(body);
  }
}
