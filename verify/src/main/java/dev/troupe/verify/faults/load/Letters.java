package dev.troupe.verify.faults.load;

import dev.troupe.names.KeepAlive;
import dev.troupe.names.Named;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Undelivered;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.Recorder;
import java.time.Duration;

/**
 * Plain sends by name: to kept processes, which the writers monitor, and to a name that nobody
 * holds or monitors, so that only {@code onUndelivered} can tell.
 */
final class Letters {
  record Letter(long writer, long number) {}

  private record Tick() {}

  private static final int DESKS = 6;
  private static final Duration BETWEEN_LETTERS = Duration.ofMillis(50);

  private final Node node;
  private final Recorder recorder;
  private final KeepAlive<Letter> desks;

  Letters(Node node, Recorder recorder) {
    this.node = node;
    this.recorder = recorder;
    desks = node.keepAlive("desk", _ -> desk(recorder.newId()));
  }

  void start(Pulse pulse) {
    Duration interval = BETWEEN_LETTERS.multipliedBy(pulse.slowdown());
    for (int desk = 0; desk < DESKS; desk++) {
      node.spawn(new Writer(desks.get(Integer.toString(desk)), true, interval));
    }
    node.spawn(new Writer(node.name("nobody", Letter.class), false, interval));
  }

  private Behavior<Letter> desk(long reader) {
    return (_, letter) -> recorder.record(new Fact.Received(letter.writer, letter.number, reader));
  }

  private final class Writer implements Behavior<Tick> {
    private final long id = recorder.newId();
    private final Named<Letter> name;
    private final boolean monitors;
    private final Duration interval;
    private long sent;

    Writer(Named<Letter> name, boolean monitors, Duration interval) {
      this.name = name;
      this.monitors = monitors;
      this.interval = interval;
    }

    @Override
    public void onStart(Context<Tick> self) {
      if (monitors) {
        self.monitor(name);
      }
      self.pid().send(new Tick());
    }

    @Override
    public void onMessage(Context<Tick> self, Tick tick) {
      recorder.record(new Fact.Mailing(id, ++sent));
      name.send(new Letter(id, sent));
      self.sendAfter(interval, tick);
    }

    @Override
    public void onDown(Context<Tick> self, Down down) {
      recorder.record(new Fact.ReaderDown(id, down.reason().toString()));
      self.monitor(name);
    }

    @Override
    public void onUndelivered(Context<Tick> self, Undelivered notice) {
      recorder.record(new Fact.Returned(id, ((Letter) notice.message()).number));
    }
  }
}
