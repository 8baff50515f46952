package dev.troupe.verify.faults.load;

import dev.troupe.cluster.Factory;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.Recorder;
import dev.troupe.verify.faults.history.RunClock;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * From each node to each other, a sender that watches nothing and a receiver that monitors it again
 * after each {@code Down}. While their nodes are apart both try every millisecond, so that they hit
 * the moment in which only one end of a new stream is open.
 */
final class RenewedMonitors {
  sealed interface Message {}

  /** {@code previousAt} is a time before the send of the number before this one. */
  record Numbered(long number, long previousAt) implements Message {}

  record Tick() implements Message {}

  record Source(Pid<Message> sender) {}

  private static final Factory<Source, Message> RECEIVER =
      new Factory<>("renewing receiver", Source.class, Message.class);

  private static final Duration WHILE_APART = Duration.ofMillis(1);
  private static final Duration WHILE_CONNECTED = Duration.ofMillis(100);

  /** Longer than any cut. After this the other node is taken to be dead. */
  private static final long PATIENCE = 45 * RunClock.SECOND;

  private final Node node;
  private final Recorder recorder;
  private final Set<NodeId> served = ConcurrentHashMap.newKeySet();
  private volatile int slowdown = 1;

  RenewedMonitors(Node node, Recorder recorder) {
    this.node = node;
    this.recorder = recorder;
    node.cluster().define(RECEIVER, source -> new Receiver(source.sender));
  }

  void start(Pulse pulse) {
    slowdown = pulse.slowdown();
    pulse.every(500, "renewed monitors", this::serveNewNodes);
  }

  private void serveNewNodes() {
    node.cluster().reachable().stream()
        .filter(member -> served.add(member.id()))
        .forEach(member -> node.spawn(new Sender(member.id())));
  }

  private boolean isReplaced(NodeId start) {
    return node.cluster().reachable().stream()
        .anyMatch(member -> member.name().equals(start.name()) && !member.id().equals(start));
  }

  private final class Sender implements Behavior<Message> {
    private final NodeId peer;
    private @Nullable Pid<Message> receiver;
    private long connectedAt = recorder.now();
    private long sent;
    private long sentAt;

    Sender(NodeId peer) {
      this.peer = peer;
    }

    @Override
    public void onStart(Context<Message> self) {
      self.onComplete(
          node.cluster().launch(peer.name(), RECEIVER, new Source(self.pid()), Duration.ofHours(1)),
          started -> {
            receiver = started;
            self.pid().send(new Tick());
          },
          _ -> self.stop(Reason.NORMAL));
    }

    @Override
    public void onMessage(Context<Message> self, Message tick) {
      long now = recorder.now();
      if (receiver == null || now - connectedAt > PATIENCE || isReplaced(peer)) {
        self.stop(Reason.NORMAL);
        return;
      }
      receiver.send(new Numbered(++sent, sentAt));
      sentAt = now;
      boolean connected = node.cluster().reachable().stream().anyMatch(it -> it.id().equals(peer));
      connectedAt = connected ? now : connectedAt;
      self.sendAfter((connected ? WHILE_CONNECTED : WHILE_APART).multipliedBy(slowdown), tick);
    }

    @Override
    public void onStop(Context<Message> self, Reason reason) {
      served.remove(peer);
    }
  }

  private final class Receiver implements Behavior<Message> {
    private static final long NO_MONITOR = Long.MAX_VALUE / 2;

    private final Pid<Message> sender;
    private long monitoredAt = NO_MONITOR;
    private long heardAt = recorder.now();
    private long heard;

    Receiver(Pid<Message> sender) {
      this.sender = sender;
    }

    @Override
    public void onStart(Context<Message> self) {
      self.pid().send(new Tick());
    }

    @Override
    public void onMessage(Context<Message> self, Message message) {
      switch (message) {
        case Tick _ -> {
          self.monitor(sender);
          monitoredAt = recorder.now();
        }
        case Numbered(long number, long previousAt) -> {
          if (number != heard + 1) {
            recorder.record(new Fact.Skipped(heard, number, previousAt, monitoredAt));
          }
          heard = number;
          heardAt = recorder.now();
        }
      }
    }

    @Override
    public void onDown(Context<Message> self, Down down) {
      monitoredAt = NO_MONITOR;
      if (down.reason() != Reason.NO_CONNECTION || recorder.now() - heardAt > PATIENCE) {
        self.stop(Reason.NORMAL);
      } else {
        self.sendAfter(WHILE_APART.multipliedBy(slowdown), new Tick());
      }
    }
  }
}
