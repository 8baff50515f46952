package dev.troupe.examples.tutorial;

import dev.troupe.examples.tutorial.Limiter.Message;
import dev.troupe.examples.tutorial.Limiter.Take;
import dev.troupe.node.Node;
import dev.troupe.process.CallFailedException;
import dev.troupe.process.LocalName;
import dev.troupe.process.SpawnOptions;
import dev.troupe.process.supervision.ChildSpec;
import dev.troupe.process.supervision.Strategy;
import dev.troupe.process.supervision.SupervisorSpec;
import java.time.Duration;

/** The tutorial's second step: a process crashes, and its supervisor starts another. */
public final class Supervised {
  static void main() {
    try (Node node = Node.start()) {
      LocalName<Message> limiter = node.localName("limiter", Message.class);
      var child = ChildSpec.worker("limiter", Limiter::new, SpawnOptions.DEFAULT.withName(limiter));
      node.supervise(SupervisorSpec.of("root", Strategy.ONE_FOR_ONE, child));

      for (int tokens : new int[] {10, -1, 10}) {
        while (limiter.whereIs().isEmpty()) { // The name is free for a moment after a crash.
          node.sleep(Duration.ofMillis(1));
        }
        try {
          boolean allowed = limiter.call(reply -> new Take(tokens, reply), Duration.ofSeconds(5));
          IO.println(allowed ? "allowed" : "denied");
        } catch (CallFailedException failure) {
          IO.println("failed: " + failure.reason());
        }
      }
    }
  }
}
