package dev.troupe.verify.faults.load;

import static dev.troupe.verify.faults.load.Pulse.draw;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Exit;
import dev.troupe.process.Monitor;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.Recorder;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One of two processes that watch each other and send each other numbers. Each number names the
 * receiver's newest watch that its sender has heard of, which proves without a clock that the watch
 * was in place when the number was sent.
 */
final class Talker implements Behavior<Talker.Message> {
  sealed interface Message {}

  record Watched(long talker, Pid<Message> by, int watch) implements Message {}

  record Numbered(long talker, long number, int watch, boolean endsBurst, String padding)
      implements Message {}

  enum Cue implements Message {
    SPEAK,
    FALL_SILENT,
    WATCH,
    END
  }

  /** It speaks for so many milliseconds, then is silent for so many, then dies. */
  record Part(long talker, int speaking, int silent, boolean link) {}

  private static final Duration BETWEEN_BURSTS = Duration.ofMillis(100);
  private static final Duration BEFORE_WATCHING_AGAIN = Duration.ofMillis(300);
  private static final String LARGE = "x".repeat(200_000);

  private final Recorder recorder;
  private final Part part;
  private final long id;
  private final Map<Monitor, Integer> monitors = new HashMap<>();
  private @Nullable Pid<Message> partner;
  private boolean speaking = true;
  private boolean watching;
  private boolean partnerDied;
  private int watch;
  private int partnerWatch;
  private long said;
  private Fact.@Nullable Heard unrecorded;

  Talker(Recorder recorder, Part part, @Nullable Pid<Message> partner) {
    this.recorder = recorder;
    this.part = part;
    this.partner = partner;
    id = part.talker();
  }

  @Override
  public void onStart(Context<Message> self) {
    self.trapExits(true);
    self.sendAfter(Duration.ofMillis(part.speaking()), Cue.FALL_SILENT);
    self.sendAfter(Duration.ofMillis(part.speaking() + part.silent()), Cue.END);
    watch(self);
    speak(self, 1);
  }

  @Override
  public void onMessage(Context<Message> self, Message message) {
    switch (message) {
      case Numbered numbered -> hear(numbered);
      case Watched watched -> meet(self, watched);
      case Cue.SPEAK -> speak(self, 1 + draw(100));
      case Cue.FALL_SILENT -> speaking = false;
      case Cue.WATCH -> watch(self);
      case Cue.END -> end(self);
    }
  }

  @Override
  public void onDown(Context<Message> self, Down down) {
    signalled(self, monitors.getOrDefault(down.monitor(), 0), down.reason());
  }

  @Override
  public void onExit(Context<Message> self, Exit exit) {
    if (part.link()) {
      signalled(self, watch, exit.reason());
    }
  }

  private void meet(Context<Message> self, Watched watched) {
    if (isFromPartner(watched.talker())) {
      partnerWatch = watched.watch();
      if (partner == null) {
        partner = watched.by();
        watch(self);
      }
    }
  }

  private void watch(Context<Message> self) {
    if (partner == null) {
      return;
    }
    watching = true;
    recorder.record(new Fact.Watching(id, ++watch, part.link(), partner.node().toString()));
    if (part.link()) {
      self.link(partner);
    } else {
      monitors.put(self.monitor(partner), watch);
    }
    partner.send(new Watched(id, self.pid(), watch));
  }

  private void signalled(Context<Message> self, int fired, Reason reason) {
    recordHeard();
    recorder.record(new Fact.Signalled(id, fired, reason.toString()));
    if (watching && fired == watch && !partnerDied) {
      // After a death it watches once more, which must fire too.
      partnerDied = reason != Reason.NO_CONNECTION;
      speaking &= !partnerDied;
      self.sendAfter(BEFORE_WATCHING_AGAIN, Cue.WATCH);
    }
    watching = false;
  }

  private void speak(Context<Message> self, int count) {
    if (speaking) {
      say(count);
      self.sendAfter(BETWEEN_BURSTS, Cue.SPEAK);
    }
  }

  private void say(int count) {
    if (partner == null) {
      return;
    }
    long last = said + count;
    recorder.record(new Fact.Saying(id, said + 1, last, watching ? watch : 0, partnerWatch));
    while (said < last) {
      said++;
      partner.send(
          new Numbered(id, said, partnerWatch, said == last, draw(5000) == 0 ? LARGE : ""));
    }
  }

  private void hear(Numbered message) {
    if (!isFromPartner(message.talker())) {
      return;
    }
    long number = message.number();
    long first = number;
    if (unrecorded != null && unrecorded.last() + 1 == number) {
      first = unrecorded.first();
    } else {
      recordHeard();
    }
    if (unrecorded != null && unrecorded.watch() != message.watch()) {
      recordHeard();
      first = number;
    }
    unrecorded = new Fact.Heard(id, first, number, message.watch());
    if (message.endsBurst()) {
      recordHeard();
    }
  }

  private void recordHeard() {
    if (unrecorded != null) {
      recorder.record(unrecorded);
      unrecorded = null;
    }
  }

  private boolean isFromPartner(long sender) {
    if (sender != -id) {
      recorder.record(new Fact.Surprise(id + " got a message that was meant for " + -sender));
    }
    return sender == -id;
  }

  /** A last burst goes just ahead of the death, whose signal must not overtake it. */
  private void end(Context<Message> self) {
    say(1 + draw(300));
    recordHeard();
    recorder.record(new Fact.Ending(id));
    switch (draw(3)) {
      case 0 -> self.stop();
      case 1 -> self.stop(new Reason.Failed("as planned"));
      default -> self.kill(self.pid());
    }
  }
}
