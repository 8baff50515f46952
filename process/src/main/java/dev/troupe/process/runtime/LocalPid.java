package dev.troupe.process.runtime;

import dev.troupe.process.NodeId;
import dev.troupe.process.Reason;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A pid of this node. It is the process itself, so a local send looks nothing up. Its lock guards
 * its watchers and is never held while application code runs.
 */
abstract class LocalPid<M> extends AnyPid<M> {
  final Engine engine;

  /** Set once, by the table, before anyone else sees this pid. */
  long number;

  private @Nullable Watch watchers;
  private boolean buried;

  LocalPid(Engine engine) {
    this.engine = engine;
  }

  @Override
  public final Engine engine() {
    return engine;
  }

  @Override
  public final NodeId node() {
    return engine.id();
  }

  @Override
  public final long number() {
    return number;
  }

  @Override
  public void watch(Watch watch) {
    synchronized (this) {
      if (!buried) {
        watchers = watch.addTo(watchers);
        return;
      }
    }
    fireLate(watch);
  }

  /** Answers a watch that has come after the burial. */
  void fireLate(Watch watch) {
    watch.fire(this, Reason.NO_PROCESS);
  }

  @Override
  public final synchronized void unwatch(Watch watch) {
    if (!buried) {
      watchers = watch.removeFrom(watchers);
    }
  }

  final synchronized List<Watch> watchers() {
    return Watch.listOf(watchers);
  }

  /** Hold the lock. */
  final boolean isBuried() {
    return buried;
  }

  /** From now on the process is unknown to newcomers. Returns the watchers to be told. */
  final synchronized @Nullable Watch markBuried() {
    buried = true;
    Watch first = watchers;
    watchers = null;
    return first;
  }

  @Override
  public final boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof LocalPid<?> that && number == that.number && engine == that.engine);
  }

  @Override
  public final int hashCode() {
    return Long.hashCode(number * 0x9E3779B97F4A7C15L);
  }

  @Override
  public final String toString() {
    return "<" + node().name() + "." + number + ">";
  }
}
