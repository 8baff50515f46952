package dev.troupe.names.keeping;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Stands for a database: a future that completes after some simulated time. */
final class Delay {
  private Delay() {}

  static CompletableFuture<Boolean> of(Context<?> self, long millis) {
    var done = new CompletableFuture<Boolean>();
    Pid<String> _ =
        self.spawn(
            new Behavior<String>() {
              @Override
              public void onStart(Context<String> timer) {
                timer.sendAfter(Duration.ofMillis(millis), "due");
              }

              @Override
              public void onMessage(Context<String> timer, String due) {
                done.complete(true);
                timer.stop();
              }
            });
    return done;
  }
}
