package dev.troupe.examples.tutorial;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import java.time.Duration;

/** Hands out ten tokens a minute. */
final class Limiter implements Behavior<Limiter.Message> {
  sealed interface Message {}

  record Take(int tokens, Pid<Boolean> reply) implements Message {}

  record Refill() implements Message {}

  private static final int CAPACITY = 10;
  private int left = CAPACITY;

  @Override
  public void onStart(Context<Message> self) {
    self.sendEvery(Duration.ofMinutes(1), new Refill());
  }

  @Override
  public void onMessage(Context<Message> self, Message message) {
    switch (message) {
      case Take(int tokens, Pid<Boolean> reply) -> reply.send(take(tokens));
      case Refill() -> left = CAPACITY;
    }
  }

  private boolean take(int tokens) {
    if (tokens <= 0) {
      throw new IllegalArgumentException("Cannot take " + tokens + " tokens");
    }
    if (tokens > left) {
      return false;
    }
    left -= tokens;
    return true;
  }
}
