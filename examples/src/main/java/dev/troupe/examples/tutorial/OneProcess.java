package dev.troupe.examples.tutorial;

import dev.troupe.examples.tutorial.Limiter.Message;
import dev.troupe.examples.tutorial.Limiter.Take;
import dev.troupe.node.Node;
import dev.troupe.process.Pid;
import java.time.Duration;

/** The tutorial's first step: spawn a process and call it. */
public final class OneProcess {
  static void main() {
    try (Node node = Node.start()) {
      Pid<Message> limiter = node.spawn(new Limiter());
      for (int i = 0; i < 3; i++) {
        boolean allowed = limiter.call(reply -> new Take(4, reply), Duration.ofSeconds(5));
        IO.println(allowed ? "allowed" : "denied");
      }
    }
  }
}
