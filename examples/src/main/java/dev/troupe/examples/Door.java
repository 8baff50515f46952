package dev.troupe.examples;

import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import java.time.Duration;

/** A state machine: a behaviour for each state, a timer, and messages that wait for their state. */
public final class Door {
  private static final String CODE = "1234";

  sealed interface Message {}

  record Enter(String code, Pid<Boolean> reply) implements Message {}

  record Lock() implements Message {}

  static void locked(Context<Message> self, Message message) {
    if (message instanceof Enter(String code, Pid<Boolean> reply)) {
      boolean right = code.equals(CODE);
      IO.println(code + (right ? " opens the door" : " is wrong"));
      if (right) {
        self.sendAfter(Duration.ofMillis(500), new Lock());
        self.become(Door::open);
      }
      reply.send(right);
    }
  }

  static void open(Context<Message> self, Message message) {
    switch (message) {
      case Enter _ -> self.postpone(); // Handled again after the next become.
      case Lock _ -> {
        IO.println("It locks itself");
        self.become(Door::locked);
      }
    }
  }

  static void main() {
    try (Node node = Node.start()) {
      Behavior<Message> atFirst = Door::locked;
      Pid<Message> door = node.spawn(atFirst);
      for (String code : new String[] {"0000", CODE, "9999"}) {
        door.<Boolean>call(reply -> new Enter(code, reply), Duration.ofSeconds(30));
      }
    }
  }
}
