package dev.troupe.cluster.consensus;

import dev.troupe.cluster.protocol.Host;
import io.microraft.executor.RaftNodeExecutor;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Runs MicroRaft's tasks as steps of a protocol, until it is stopped. */
final class HostedExecutor implements RaftNodeExecutor {
  private final Host<?> host;
  private boolean stopped;

  HostedExecutor(Host<?> host) {
    this.host = host;
  }

  /** No task runs after this, not even one that is waiting. */
  void stop() {
    stopped = true;
  }

  @Override
  public void execute(Runnable task) {
    host.execute(() -> run(task));
  }

  @Override
  public void submit(Runnable task) {
    execute(task);
  }

  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    host.schedule(Duration.ofNanos(unit.toNanos(delay)), () -> run(task));
  }

  private void run(Runnable task) {
    if (!stopped) {
      task.run();
    }
  }
}
