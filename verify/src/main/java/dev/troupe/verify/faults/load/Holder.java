package dev.troupe.verify.faults.load;

import static dev.troupe.verify.faults.load.Pulse.draw;

import dev.troupe.names.Named;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.Recorder;
import java.time.Duration;

/**
 * A process that has been given a name, and keeps proving that it is alive. A pause can follow any
 * check, so reading the clock proves nothing. It reads the clock and then sends itself the time: if
 * it gets to handle that, the runtime took it for the holder at some later moment.
 */
final class Holder implements Behavior<Holder.Message> {
  sealed interface Message {}

  record Tick() implements Message {}

  record Proof(long since) implements Message {}

  /** What to do once the time is up. */
  interface Release {
    void run(Context<Message> self);
  }

  private static final Duration BETWEEN_PROOFS = Duration.ofMillis(100);

  private final Recorder recorder;
  private final String text;
  private final Named<Message> name;
  private final long until;
  private final Release release;
  private final long tenure;

  /** One that sleeps inside its handler is paused there, past the check before the message. */
  private final boolean sleeps = draw(4) == 0;

  Holder(Recorder recorder, String text, Named<Message> name, long until, Release release) {
    this.recorder = recorder;
    this.text = text;
    this.name = name;
    this.until = until;
    this.release = release;
    tenure = recorder.newId();
  }

  @Override
  public void onStart(Context<Message> self) {
    long began = recorder.now();
    name.fencingToken(self.pid())
        .thenAccept(token -> recorder.record(new Fact.Fenced(text, tenure, token, began)));
    self.pid().send(new Proof(began));
  }

  @Override
  public void onMessage(Context<Message> self, Message message) throws InterruptedException {
    switch (message) {
      case Tick _ -> self.pid().send(new Proof(recorder.now()));
      case Proof(long since) -> {
        recorder.record(new Fact.Holding(text, tenure, since));
        if (since >= until) {
          release.run(self);
        } else if (sleeps) {
          Thread.sleep(BETWEEN_PROOFS);
          self.pid().send(new Proof(recorder.now()));
        } else {
          self.sendAfter(BETWEEN_PROOFS, new Tick());
        }
      }
    }
  }
}
