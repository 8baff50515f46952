package dev.troupe.verify.remote;

import dev.troupe.cluster.Factory;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Exit;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.util.List;
import java.util.stream.Stream;

/** Very many processes on one node, each linked to and monitored by its own watcher on another. */
final class Crowd {
  static final Factory<String, Gather> FACTORY = new Factory<>("crowd", String.class, Gather.class);

  record Gather(int count, Pid<List<Pid<String>>> replyTo) {}

  private Crowd() {}

  static Behavior<Gather> host() {
    Behavior<String> idle = (_, _) -> {};
    return (self, gather) ->
        gather.replyTo.send(Stream.generate(() -> self.spawn(idle)).limit(gather.count).toList());
  }

  static final class Watcher implements Behavior<String> {
    private final Pid<String> target;
    private final Tally tally;
    private boolean down;
    private boolean exited;

    Watcher(Pid<String> target, Tally tally) {
      this.target = target;
      this.tally = tally;
    }

    @Override
    public void onStart(Context<String> self) {
      self.trapExits(true);
      self.link(target);
      self.monitor(target);
      tally.add("watching", 1);
    }

    @Override
    public void onMessage(Context<String> self, String message) {}

    @Override
    public void onDown(Context<String> self, Down signal) {
      count(down ? "faults" : "downs", signal.pid(), signal.reason());
      down = true;
    }

    @Override
    public void onExit(Context<String> self, Exit signal) {
      count(exited ? "faults" : "exits", signal.pid(), signal.reason());
      exited = true;
    }

    private void count(String what, Pid<?> pid, Reason reason) {
      tally.raise("lastSignalAt", System.currentTimeMillis());
      tally.add(pid.equals(target) && reason == Reason.NO_CONNECTION ? what : "faults", 1);
    }
  }
}
