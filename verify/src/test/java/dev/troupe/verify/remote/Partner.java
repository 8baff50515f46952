package dev.troupe.verify.remote;

import dev.troupe.cluster.Factory;
import dev.troupe.process.Behavior;
import dev.troupe.process.Bytes;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Exit;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * One of two processes on different nodes that link to and monitor each other once, and then send
 * each other numbered messages for good. Each checks what it gets.
 */
final class Partner implements Behavior<Partner.Message> {
  static final Factory<String, Message> FACTORY =
      new Factory<>("partner", String.class, Message.class);

  sealed interface Message {}

  record Meet(Pid<Message> other, Pid<Boolean> replyTo) implements Message {}

  record Begin() implements Message {}

  /** From now on each message is a fan-out that includes this pid. */
  record CopyTo(Pid<Message> third) implements Message {}

  record Tick() implements Message {}

  record Numbered(long number, Bytes padding) implements Message {}

  record SendLarge(int bytes) implements Message {}

  record Relay(Object cargo) implements Message {}

  record Cargo(Object cargo) implements Message {}

  private final Tally tally;
  private final List<Pid<Message>> receivers = new ArrayList<>();
  private long sent;
  private long received;
  private long receivedAt;
  private boolean down;
  private boolean exited;

  Partner(Tally tally) {
    this.tally = tally;
  }

  @Override
  public void onMessage(Context<Message> self, Message message) {
    switch (message) {
      case Meet(var other, var replyTo) -> {
        receivers.add(other);
        self.trapExits(true);
        self.link(other);
        self.monitor(other);
        replyTo.send(true);
      }
      case Begin _ -> self.sendEvery(Duration.ofMillis(5), new Tick());
      case CopyTo(var third) -> receivers.add(third);
      case Tick _ -> self.sendAll(receivers, new Numbered(++sent, Bytes.EMPTY));
      case SendLarge(int bytes) ->
          self.sendAll(receivers, new Numbered(++sent, Bytes.copyOf(new byte[bytes])));
      case Numbered(long number, var padding) -> check(number, padding);
      case Relay(var cargo) -> self.sendAll(receivers, new Cargo(cargo));
      case Cargo(var cargo) -> tally.add(cargo.toString().replace(" ", ""), 1);
    }
  }

  @Override
  public void onDown(Context<Message> self, Down signal) {
    count(down ? "faults" : "downs", signal.reason());
    down = true;
  }

  @Override
  public void onExit(Context<Message> self, Exit signal) {
    count(exited ? "faults" : "exits", signal.reason());
    exited = true;
  }

  private void check(long number, Bytes padding) {
    boolean signalled = down && exited;
    if (number <= received || (number > received + 1 && !signalled)) {
      System.err.printf("%d follows %d; signalled: %b%n", number, received, signalled);
      tally.add("faults", 1);
    }
    long now = System.currentTimeMillis();
    tally.raise("longestSilence", receivedAt == 0 ? 0 : now - receivedAt);
    tally.raise("largest", padding.length());
    tally.add(signalled ? "receivedAfterSignals" : "received", 1);
    tally.add("gaps", number > received + 1 ? 1 : 0);
    received = number;
    receivedAt = now;
  }

  private void count(String what, Reason reason) {
    tally.raise("lastSignalAt", System.currentTimeMillis());
    tally.add(reason == Reason.NO_CONNECTION ? what : "faults", 1);
  }
}
