package dev.troupe.cluster.remote;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.Watch;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * The watches that the other node keeps on processes here: one for each, however many watch it
 * there. Only the network's thread adds to them.
 */
final class WatcherTable {
  private final class Agent extends Watch {
    final long number;
    final AnyPid<?> target;

    Agent(long number, AnyPid<?> target) {
      this.number = number;
      this.target = target;
    }

    @Override
    public void fire(Pid<?> pid, Reason reason) {
      if (agents.remove(number, this)) {
        out.accept(new SessionControl.Down(number, reason));
      }
    }

    @Override
    public void onEnding() {
      out.accept(new SessionControl.Ending(number, 0));
    }

    @Override
    public void onDropped(String name) {
      out.accept(new SessionControl.Dropped(number, 0, name));
    }
  }

  private final Consumer<SessionControl> out;
  private final Map<Long, Agent> agents = new ConcurrentHashMap<>();

  WatcherTable(Consumer<SessionControl> out) {
    this.out = out;
  }

  void add(long number, AnyPid<?> target) {
    Agent agent = new Agent(number, target);
    if (agents.putIfAbsent(number, agent) == null) {
      target.watch(agent);
      if (target.hasWarnedOfTheEnd()) {
        agent.onEnding();
      }
    }
  }

  void remove(long number) {
    Agent agent = agents.remove(number);
    if (agent != null) {
      agent.target.unwatch(agent);
    }
  }

  /** The steps that leave nothing of a detached session on any process. */
  Iterator<Runnable> dropAll() {
    return agents.keySet().stream().<Runnable>map(number -> () -> remove(number)).iterator();
  }
}
