package dev.troupe.log.simulation;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.protocol.Marks;
import dev.troupe.cluster.protocol.Protocol;
import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.log.wire.LogMessage;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Stands between one of the logs' protocols and its host, to reach orders of events that the
 * network's faults seldom do. It holds back one peer's messages, or the views, for many seconds
 * while streams stay open. It also slows the clock, so that no timeout hides what comes of that.
 */
final class Lag<P extends Protocol<LogMessage>> implements Host<LogMessage>, Protocol<LogMessage> {
  final P protocol;
  private final Host<LogMessage> host;
  private final Map<NodeId, List<LogMessage>> held = new LinkedHashMap<>();
  private final List<NodeId> peers = new ArrayList<>();
  private boolean holdsViews;
  private @Nullable View heldView;
  private int slowness;
  private long lastReading;
  private long now;

  Lag(Host<LogMessage> host, int slowness, Function<Host<LogMessage>, P> make) {
    this.host = host;
    this.slowness = slowness;
    lastReading = host.nanoTime();
    peers.add(host.self().id());
    protocol = make.apply(this);
  }

  /** In a step. Holds back the messages of some of the peers. */
  void holdPeers(Duration duration) {
    for (NodeId peer : peers) {
      if (random().nextBoolean() && !held.containsKey(peer)) {
        List<LogMessage> queue = new ArrayList<>();
        held.put(peer, queue);
        schedule(duration.dividedBy(random().nextInt(1, 4)), () -> release(peer, queue));
      }
    }
  }

  /** In a step. */
  void holdViews(Duration duration) {
    holdsViews = true;
    schedule(
        duration,
        () -> {
          holdsViews = false;
          if (heldView != null) {
            onView(heldView);
          }
        });
  }

  void heal() {
    slowness = 1;
  }

  private void release(NodeId peer, List<LogMessage> queue) {
    if (held.get(peer) == queue) {
      held.remove(peer).forEach(message -> protocol.onMessage(peer, message));
    }
  }

  @Override
  public void onMessage(NodeId from, LogMessage message) {
    if (held.get(from) instanceof List<LogMessage> queue) {
      queue.add(message);
    } else {
      protocol.onMessage(from, message);
    }
  }

  @Override
  public boolean onArrival(NodeId from, Supplier<@Nullable LogMessage> message) {
    return !held.containsKey(from) && protocol.onArrival(from, message);
  }

  @Override
  public void onPeerUp(Member peer) {
    peers.add(peer.id());
    protocol.onPeerUp(peer);
  }

  @Override
  public void onPeerDown(NodeId peer) {
    peers.remove(peer);
    if (held.remove(peer) instanceof List<LogMessage> queue) {
      queue.subList(0, random().nextInt(queue.size() + 1)).forEach(it -> onMessage(peer, it));
    }
    protocol.onPeerDown(peer);
  }

  @Override
  public void onView(View view) {
    heldView = holdsViews ? view : null;
    if (!holdsViews) {
      protocol.onView(view);
    }
  }

  @Override
  public long nanoTime() {
    long reading = host.nanoTime();
    now += (reading - lastReading) / slowness;
    lastReading = reading;
    return now;
  }

  @Override
  public Member self() {
    return host.self();
  }

  @Override
  public Marks marks(String name) {
    return host.marks(name);
  }

  @Override
  public RandomGenerator random() {
    return host.random();
  }

  @Override
  public boolean send(NodeId to, Lane lane, LogMessage message) {
    return host.send(to, lane, message);
  }

  @Override
  public long backlog(NodeId to, Lane lane) {
    return host.backlog(to, lane);
  }

  @Override
  public void dial(Address address) {
    host.dial(address);
  }

  @Override
  public Scheduled schedule(Duration delay, Runnable task) {
    return host.schedule(delay, task);
  }

  @Override
  public void execute(Runnable task) {
    host.execute(task);
  }

  @Override
  public <T> void offload(Callable<T> work, Consumer<T> done, Consumer<Exception> failed) {
    host.offload(work, done, failed);
  }
}
