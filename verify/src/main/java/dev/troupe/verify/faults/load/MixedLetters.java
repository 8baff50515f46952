package dev.troupe.verify.faults.load;

import static dev.troupe.verify.faults.load.Pulse.draw;

import dev.troupe.cluster.view.Member;
import dev.troupe.names.KeepAlive;
import dev.troupe.names.Name;
import dev.troupe.names.Registration;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Monitor;
import dev.troupe.process.Pid;
import dev.troupe.process.Recipient;
import dev.troupe.process.Undelivered;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.Recorder;
import dev.troupe.verify.faults.load.Letters.Letter;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Letters that reach one process in three ways: by its id as a kept process, by a name that it has
 * registered, and by its pid. A writer keeps to one way for a while, and monitors the way it uses.
 */
final class MixedLetters {
  private enum Way {
    ID,
    NAME,
    PID
  }

  private record Tick() {}

  private static final int BOXES = 6;
  private static final int LETTERS_IN_A_RUN = 8;
  private static final Duration BETWEEN_LETTERS = Duration.ofMillis(50);

  private final Node node;
  private final Recorder recorder;
  private final KeepAlive<Letter> boxes;

  MixedLetters(Node node, Recorder recorder) {
    this.node = node;
    this.recorder = recorder;
    boxes = node.keepAlive("box", Box::new);
  }

  void start(Pulse pulse) {
    for (int box = 0; box < BOXES; box++) {
      node.spawn(new Writer(Integer.toString(box), BETWEEN_LETTERS.multipliedBy(pulse.slowdown())));
    }
    pulse.every(4_000, "moving box", this::moveFirstBox);
  }

  /** So letters wait for their holder in calm weather too. */
  private void moveFirstBox() {
    List<Member> others = node.cluster().reachable();
    if (!others.isEmpty()) {
      var _ = boxes.get("0").moveTo(others.get(draw(others.size())).name());
    }
  }

  private Name<Letter> nameOf(String box) {
    return node.name("box " + box, Letter.class);
  }

  private final class Box implements Behavior<Letter> {
    private final long reader = recorder.newId();
    private final String id;

    Box(String id) {
      this.id = id;
    }

    @Override
    public void onStart(Context<Letter> self) {
      register(self.pid());
    }

    @Override
    public void onMessage(Context<Letter> self, Letter letter) {
      recorder.record(new Fact.Received(letter.writer(), letter.number(), reader));
    }

    /** It fails, and so ends, once the process has. */
    private void register(Pid<Letter> pid) {
      var _ =
          nameOf(id)
              .register(pid)
              .thenAccept(
                  outcome -> {
                    if (!(outcome instanceof Registration.Held)) {
                      register(pid);
                    }
                  });
    }
  }

  private final class Writer implements Behavior<Tick> {
    private final long id = recorder.newId();
    private final String box;
    private final Duration interval;
    private final Map<Way, Monitor> monitors = new EnumMap<>(Way.class);
    private Way way = Way.ID;
    private @Nullable Pid<Letter> pid;
    private boolean reaching;
    private long sent;

    Writer(String box, Duration interval) {
      this.box = box;
      this.interval = interval;
    }

    @Override
    public void onStart(Context<Tick> self) {
      self.sendEvery(interval, new Tick());
    }

    @Override
    public void onMessage(Context<Tick> self, Tick tick) {
      write(self);
      if (draw(LETTERS_IN_A_RUN) == 0) {
        way = Way.values()[draw(Way.values().length)];
        write(self);
      }
      if (!reaching && !monitors.containsKey(Way.PID)) {
        reaching = true;
        self.onComplete(
            boxes.get(box).reach(), found -> onReached(self, found), _ -> reaching = false);
      }
    }

    @Override
    public void onDown(Context<Tick> self, Down down) {
      recorder.record(new Fact.ReaderDown(id, down.reason().toString()));
      monitors.values().remove(down.monitor());
    }

    @Override
    public void onUndelivered(Context<Tick> self, Undelivered notice) {
      recorder.record(new Fact.Returned(id, ((Letter) notice.message()).number()));
    }

    /** The monitor of an earlier pid stays, since it may have losses to tell of. */
    private void onReached(Context<Tick> self, Pid<Letter> found) {
      reaching = false;
      if (!found.equals(pid) || !monitors.containsKey(Way.PID)) {
        pid = found;
        monitors.put(Way.PID, self.monitor(found));
      }
    }

    private void write(Context<Tick> self) {
      Recipient<Letter> recipient =
          switch (way) {
            case ID -> boxes.get(box);
            case NAME -> nameOf(box);
            case PID -> pid;
          };
      if (recipient == null) {
        return;
      }
      monitors.computeIfAbsent(way, _ -> self.monitor(recipient));
      recorder.record(new Fact.Mailing(id, ++sent));
      if (recipient instanceof Pid<Letter> holder && draw(2) == 0) {
        self.sendAll(List.of(holder), new Letter(id, sent));
      } else {
        recipient.send(new Letter(id, sent));
      }
    }
  }
}
