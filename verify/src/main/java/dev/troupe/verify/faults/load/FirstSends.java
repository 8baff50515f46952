package dev.troupe.verify.faults.load;

import dev.troupe.names.KeepAlive;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.Name;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.InvalidMessageException;
import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Recipient;
import dev.troupe.process.Script;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.Recorder;
import dev.troupe.verify.faults.history.RunClock;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Sends to a name whose holder is not cached, by senders who have no {@code onUndelivered} and rely
 * on a monitor: a script whose message cannot be encoded, a plain thread whose name has just been
 * given up, and all nodes offering at once to a process that has yet to start.
 */
final class FirstSends {
  /** No node registers it, so it can only be sent to a holder on the same one. */
  private record Unregistered(long trial) {}

  private record Stop() {}

  /** A holder's end fires the monitors too, so it comes only when their signal is overdue. */
  private static final Duration LIFE = Duration.ofSeconds(20);

  /** Enough for nine nodes, by the rule for offers. */
  private static final MailboxLimit SMALL = new MailboxLimit(48, 1 << 20);

  private static final int OFFERS = 100;
  private static final Duration SLOW_START = Duration.ofMillis(100);
  private static final int BETWEEN_TRIALS_MILLIS = 2_000;

  private final Node node;
  private final Recorder recorder;
  private final KeepAlive<Object> clerks;

  FirstSends(Node node, Recorder recorder) {
    this.node = node;
    this.recorder = recorder;
    clerks = node.keepAlive("clerk", _ -> new Clerk(), KeepAliveOptions.DEFAULT.withMailbox(SMALL));
  }

  void start(Pulse pulse) {
    pulse.every(BETWEEN_TRIALS_MILLIS, "unencodable sends", () -> node.spawn(unencodableSend()));
    pulse.every(BETWEEN_TRIALS_MILLIS, "threads' sends", this::sendFromThisThread);
    long round = BETWEEN_TRIALS_MILLIS * RunClock.SECOND / 1_000 * pulse.slowdown();
    pulse.every(BETWEEN_TRIALS_MILLIS, "offers", () -> offerTo("round " + recorder.now() / round));
  }

  private Script<Object> unencodableSend() {
    return self -> {
      long trial = recorder.newId();
      Kept<Object> clerk = clerks.get(Long.toString(trial));
      self.monitor(clerk);
      recorder.record(new Fact.Entrusting(trial, "that cannot be encoded"));
      try {
        clerk.send(new Unregistered(trial));
      } catch (InvalidMessageException _) {
        recorder.record(new Fact.Accounted(trial, "refused"));
      }
      self.receiveSignal(_ -> true, LIFE)
          .ifPresent(_ -> recorder.record(new Fact.Accounted(trial, "signalled")));
    };
  }

  private void sendFromThisThread() {
    long trial = recorder.newId();
    Name<Object> name = node.name("clerk " + trial, Object.class);
    Pid<Object> holder = node.spawn(new Clerk());
    // Whatever comes of these steps, the monitor is there before the send.
    awaitQuietly(name.register(holder));
    var watching = new CompletableFuture<Boolean>();
    node.spawn(watcher(name, trial, watching));
    watching.join();
    awaitQuietly(name.sendTracked("a message that lets the monitor find the holder"));
    awaitQuietly(name.unregister(holder));
    recorder.record(new Fact.Entrusting(trial, "from a thread"));
    name.send(new Unregistered(trial));
  }

  private Script<Object> watcher(Recipient<?> name, long trial, CompletableFuture<Boolean> ready) {
    return self -> {
      self.monitor(name);
      ready.complete(true);
      self.receiveSignal(_ -> true, Duration.ofMinutes(5))
          .ifPresent(_ -> recorder.record(new Fact.Accounted(trial, "signalled")));
    };
  }

  private void offerTo(String id) {
    Kept<Object> clerk = clerks.get(id);
    var _ =
        node.whenDown(clerk)
            .thenAccept(reason -> recorder.record(new Fact.OfferedTo(id, reason.toString())));
    for (int offer = 0; offer < OFFERS; offer++) {
      if (!clerk.offer(offer, Duration.ofSeconds(1))) {
        return;
      }
    }
  }

  private static void awaitQuietly(CompletableFuture<?> step) {
    step.handle((_, _) -> true).join();
  }

  private final class Clerk implements Behavior<Object> {
    @Override
    public void onStart(Context<Object> self) {
      self.sendAfter(LIFE, new Stop());
      self.processes().sleep(SLOW_START);
    }

    @Override
    public void onMessage(Context<Object> self, Object message) {
      if (message instanceof Unregistered(long trial)) {
        recorder.record(new Fact.Accounted(trial, "handled"));
      } else if (message instanceof Stop) {
        self.stop(Reason.NORMAL);
      }
    }
  }
}
