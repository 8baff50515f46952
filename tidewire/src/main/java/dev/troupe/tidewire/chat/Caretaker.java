package dev.troupe.tidewire.chat;

import dev.troupe.names.Escalation;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/** Owns the users and rooms that exceed their restart limit, and tries each again after a rest. */
final class Caretaker implements Behavior<Escalation> {
  private final Duration rest;
  private final Consumer<Escalation> revive;
  private final Set<Escalation> resting = new HashSet<>();

  Caretaker(Duration rest, Consumer<Escalation> revive) {
    this.rest = rest;
    this.revive = revive;
  }

  @Override
  public void onMessage(Context<Escalation> self, Escalation escalation) {
    if (resting.remove(escalation)) {
      revive.accept(escalation);
    } else {
      resting.add(escalation);
      self.sendAfter(rest, escalation);
    }
  }
}
