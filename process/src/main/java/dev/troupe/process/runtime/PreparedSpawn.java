package dev.troupe.process.runtime;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.UnstartedProcess;
import java.util.concurrent.CompletableFuture;

/** A spawn that waits for its maker. */
record PreparedSpawn<M>(Process<M> process) implements UnstartedProcess<M> {
  @Override
  public Pid<M> pid() {
    return process;
  }

  @Override
  public CompletableFuture<Pid<M>> begin() {
    var started = new CompletableFuture<Pid<M>>();
    process.report(
        new Startup(process, null, failure -> Startup.complete(started, process, failure)));
    process.scheduleStart();
    return started;
  }

  @Override
  public void schedule() {
    process.scheduleStart();
  }

  @Override
  public void keepOverdraft() {
    if (process.isCongested()) {
      process.engine.overdrafts.grantBacklog(process);
    }
  }

  @Override
  public void abandon() {
    process.terminate(Reason.TIMEOUT);
  }
}
