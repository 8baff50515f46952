package dev.troupe.verify.faults.load;

import static dev.troupe.verify.faults.load.Pulse.draw;

import dev.troupe.names.KeepAlive;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Name;
import dev.troupe.names.Registration;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.Recorder;
import dev.troupe.verify.faults.history.RunClock;
import dev.troupe.verify.faults.load.Holder.Message;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The load for P3: all nodes fight over a few names, and each start of a node asks the cluster to
 * keep some processes alive, to which nobody ever sends.
 */
final class Contests {
  private static final int NAMES = 16;
  private static final int KEPT_BY_EACH_START = 2;
  private static final long LONGEST_TENURE = 12 * RunClock.SECOND;

  /** Each name must have a holder in a run's last 7.5 s, so somebody must ask for it then. */
  private static final int MOST_SLOWDOWN = 4;

  private final Node node;
  private final Recorder recorder;
  private final CompletableFuture<KeepAlive<Message>> kept = new CompletableFuture<>();
  private final AtomicInteger keptSoFar = new AtomicInteger();

  Contests(Node node, Recorder recorder) {
    this.node = node;
    this.recorder = recorder;
    kept.complete(node.keepAlive("kept", this::keptHolder, KeepAliveOptions.DEFAULT));
  }

  void start(Pulse pulse) {
    new Pulse(recorder, Math.min(pulse.slowdown(), MOST_SLOWDOWN))
        .every(50, "contests", () -> node.spawn(new Contender(draw(NAMES))));
    pulse.every(1_000, "kept", this::keepOneMore);
  }

  /** The replica group of the name that a random number picks. */
  static String seatsOfOne(Node node, int random) {
    return String.join(",", nameOf(node, random % NAMES).replicaGroup());
  }

  private static Name<Message> nameOf(Node node, int number) {
    return node.name("name/" + number, Message.class);
  }

  private Behavior<Message> keptHolder(String id) {
    return new Holder(recorder, "kept/" + id, kept.join().get(id), Long.MAX_VALUE, _ -> {});
  }

  private void keepOneMore() {
    if (node.isReady() && keptSoFar.getAndIncrement() < KEPT_BY_EACH_START) {
      String id = Long.toString(recorder.newId());
      kept.join().get(id).start().thenRun(() -> recorder.record(new Fact.KeptAlive("kept/" + id)));
    }
  }

  private final class Contender implements Behavior<Message> {
    private final Name<Message> name;
    private final long longest;

    /** Half of the names change hands all the time; the others are held when a fault strikes. */
    Contender(int number) {
      name = nameOf(node, number);
      longest = number % 2 == 0 ? LONGEST_TENURE : RunClock.SECOND / 5;
    }

    @Override
    public void onStart(Context<Message> self) {
      long began = recorder.now();
      List<String> group = name.replicaGroup();
      self.onComplete(
          name.register(self.pid()),
          answer -> {
            String seats = group.equals(name.replicaGroup()) ? String.join(",", group) : "";
            String kind = answer.getClass().getSimpleName();
            recorder.record(new Fact.Registered(name.text(), kind, began, seats));
            if (answer instanceof Registration.Held) {
              hold(self);
            } else {
              // A release by one that does not hold the name must not free it.
              unregister(self);
            }
          });
    }

    @Override
    public void onMessage(Context<Message> self, Message message) {
      recorder.record(new Fact.Surprise("a contender got " + message));
    }

    private void hold(Context<Message> self) {
      node.whenDown(self.pid())
          .thenAccept(
              reason -> {
                if (reason == Reason.NAME_LOST) {
                  recorder.record(new Fact.NameLost(name.text()));
                }
              });
      long until = recorder.now() + draw((int) longest);
      var holder = new Holder(recorder, name.text(), name, until, this::release);
      self.become(holder);
      holder.onStart(self);
    }

    private void release(Context<Message> self) {
      switch (draw(3)) {
        case 0 -> unregister(self);
        case 1 -> self.stop();
        default -> self.kill(self.pid());
      }
    }

    /** It dies a little later, by when another may hold the name: a late, second release. */
    private void unregister(Context<Message> self) {
      self.onComplete(name.unregister(self.pid()).thenCompose(_ -> shortly()), _ -> self.stop());
    }
  }

  private static CompletableFuture<Boolean> shortly() {
    return new CompletableFuture<Boolean>()
        .completeOnTimeout(true, draw(500), TimeUnit.MILLISECONDS);
  }
}
