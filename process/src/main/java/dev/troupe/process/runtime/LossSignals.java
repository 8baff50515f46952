package dev.troupe.process.runtime;

import dev.troupe.process.Reason;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.Watch;
import org.jspecify.annotations.Nullable;

/**
 * Signals a message that was dropped before the holder of its name was found. That matters only if
 * the holder and the sender watch each other, so it is enough to look among the processes that are
 * tied to the sender. Each node looks among its own.
 */
final class LossSignals {
  private LossSignals() {}

  static void signal(Process<?> sender, String name) {
    EngineCore engine = sender.engine;
    for (Watch watch : sender.watchers()) {
      watch.onDropped(name);
      signalIfHolder(sender, engine.table.find(engine.callerOf(watch.owner())), name);
    }
    for (AnyPid<?> other : sender.linkedOrWatched()) {
      other.onDropped(sender.number, name);
      signalIfHolder(sender, other, name);
    }
  }

  /** Tells the other nodes that watch it or are linked to it, so that they keep its deadline. */
  static void warnOfTheEndOf(Process<?> sender) {
    sender.watchers().forEach(Watch::onEnding);
    sender.links().forEach(other -> ((AnyPid<?>) other).onEnding(sender.number));
  }

  private static void signalIfHolder(Process<?> sender, @Nullable AnyPid<?> other, String name) {
    if (other != sender && other instanceof Process<?> holder && holder.holds(name)) {
      cut(holder, sender);
      cut(sender, holder);
    }
  }

  private static void cut(Process<?> watcher, Process<?> target) {
    for (Watch watch : target.watchers()) {
      if (watcher.engine.callerOf(watch.owner()) == watcher.number) {
        target.unwatch(watch);
        watch.fire(target, Reason.NO_CONNECTION);
      }
    }
    watcher.linkBroken(target, Reason.NO_CONNECTION);
  }
}
