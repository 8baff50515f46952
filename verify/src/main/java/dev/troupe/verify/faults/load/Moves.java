package dev.troupe.verify.faults.load;

import dev.troupe.names.Kept;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Pid;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.Recorder;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/** Records the users that move away from this node, of which no client should notice anything. */
final class Moves implements Behavior<Moves.Found> {
  /** Far less than the service's own, so that users move in the calm and into the next storm. */
  static final Duration BEFORE_A_MOVE = Duration.ofSeconds(2);

  record Found(Pid<?> user) {}

  private final Recorder recorder;
  private final Set<Pid<?>> watched = new HashSet<>();

  private Moves(Recorder recorder) {
    this.recorder = recorder;
  }

  static void watch(Node node, Chat chat, Recorder recorder, Pulse pulse) {
    Pid<Found> watcher = node.spawn(new Moves(recorder));
    pulse.every(
        1_000,
        "moves",
        () -> {
          for (String user : Chatter.users()) {
            var _ =
                chat.user(user)
                    .whereIs()
                    .thenAccept(found -> found.ifPresent(pid -> watcher.send(new Found(pid))));
          }
        });
  }

  @Override
  public void onMessage(Context<Found> self, Found found) {
    if (found.user.node().equals(self.pid().node()) && watched.add(found.user)) {
      self.monitor(found.user);
    }
  }

  @Override
  public void onDown(Context<Found> self, Down down) {
    watched.remove(down.pid());
    if (down.reason().equals(Kept.MOVED)) {
      recorder.record(new Fact.UserMoved());
    }
  }
}
