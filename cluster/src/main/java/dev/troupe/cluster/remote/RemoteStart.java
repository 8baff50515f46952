package dev.troupe.cluster.remote;

import dev.troupe.cluster.Factory;
import dev.troupe.process.Bytes;
import dev.troupe.process.CallFailedException;
import dev.troupe.process.Context;
import dev.troupe.process.Exit;
import dev.troupe.process.Monitor;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.SpawnOptions;
import java.time.Duration;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The caller's side of one {@link SpawnMessage}. It blocks. */
final class RemoteStart<M> {
  private final RemotePeers peers;
  private final String node;
  private final Factory<?, M> factory;
  private final Bytes argument;
  private final Duration timeout;
  private final long began;

  RemoteStart(
      RemotePeers peers, String node, Factory<?, M> factory, Bytes argument, Duration timeout) {
    this.peers = peers;
    this.node = node;
    this.factory = factory;
    this.argument = argument;
    this.timeout = timeout;
    this.began = peers.engine.nanoTime();
  }

  /** {@code self} may be null if the options ask for no link or monitor. */
  @SuppressWarnings("unchecked") // The factory's name stands for its types on every node.
  Pid<M> run(@Nullable Context<?> self, SpawnOptions options) {
    if (options.name() != null) {
      throw new IllegalArgumentException(
          "A local name belongs to this node; let the new process register one on its own");
    }
    Pid<?> parent = self != null && options.linked() ? self.pid() : null;
    SpawnMessage.Prepared prepared =
        (SpawnMessage.Prepared)
            call(
                remoteSpawner(),
                replyTo ->
                    new SpawnMessage.Prepare(
                        factory.name(), argument, parent, options.mailbox(), timeout, replyTo));
    Pid<?> child = prepared.child();
    Monitor monitor = self != null && options.monitored() ? self.monitor(child) : null;
    if (self != null && parent != null) {
      self.link(child);
    }
    try {
      call(prepared.midwife(), SpawnMessage.Begin::new);
      return (Pid<M>) child;
    } catch (CallFailedException failure) {
      if (monitor != null) {
        monitor.cancel();
      }
      if (self != null && parent != null) {
        self.unlink(child);
        self.receiveSignal(
            signal -> signal instanceof Exit && signal.pid().equals(child), Duration.ZERO);
      }
      peers.engine.kill(child);
      throw failure;
    }
  }

  private Pid<SpawnMessage.Prepare> remoteSpawner() {
    NodeId self = peers.engine.id();
    if (node.equals(self.name())) {
      return peers.local(RemotePeers.REMOTE_SPAWNER);
    }
    Session session = peers.named(node).session();
    if (session == null) {
      throw failure(Reason.NO_CONNECTION, true);
    }
    return peers.pid(session.node, RemotePeers.REMOTE_SPAWNER);
  }

  private <Q> SpawnMessage call(Pid<Q> target, Function<Pid<SpawnMessage>, Q> request) {
    SpawnMessage answer;
    try {
      answer = target.call(request, timeout.minusNanos(peers.engine.nanoTime() - began));
    } catch (CallFailedException unanswered) {
      // Nothing but the closing of their node shuts down those that are called here.
      throw failure(unanswered.reason(), unanswered.reason() == Reason.SHUTDOWN);
    }
    if (answer instanceof SpawnMessage.Failed(Reason reason, boolean loss)) {
      throw failure(reason, loss);
    }
    return answer;
  }

  private CallFailedException failure(Reason reason, boolean loss) {
    return new CallFailedException(
        "The start of a '" + factory.name() + "' on " + node, reason, loss);
  }
}
