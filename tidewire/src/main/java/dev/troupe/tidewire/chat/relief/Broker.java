package dev.troupe.tidewire.chat.relief;

import dev.troupe.cluster.Cluster;
import dev.troupe.cluster.Factory;
import dev.troupe.cluster.view.Member;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.tidewire.chat.relief.ReliefMessage.Ask;
import dev.troupe.tidewire.chat.relief.ReliefMessage.Hello;
import dev.troupe.tidewire.chat.relief.ReliefMessage.Offer;
import dev.troupe.tidewire.chat.relief.ReliefMessage.Round;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Asks the other nodes for room while its own is pressed, and grants them its own. It is urgent,
 * and meets the other brokers beforehand, since a node that needs them has no worker to spare.
 */
final class Broker implements Behavior<ReliefMessage> {
  private static final Factory<Hello, Hello> GREETER =
      new Factory<>("chat/relief", Hello.class, Hello.class);

  /** A peer may have no broker yet, or none at all. One that starts later greets by itself. */
  private static final Duration BETWEEN_GREETINGS = Duration.ofSeconds(10);

  /**
   * An offer counts in so many rounds. By the clock, it would miss one that telling of a lapse
   * delays.
   */
  private static final int ROUNDS_OF_AN_OFFER = 2;

  /** A question counts for so long. */
  private static final long LIFETIME = Duration.ofMillis(2500).toNanos();

  private record Received(Vacancy vacancy, long round) {}

  private final Cluster cluster;
  private final Supplier<Strain> strain;
  private final BooleanSupplier isOpen;
  private final Consumer<Shedding.Verdict> onVerdict;
  private final Shedding shedding = new Shedding(Runtime.getRuntime().availableProcessors());
  private final Map<NodeId, Pid<ReliefMessage>> brokers = new ConcurrentHashMap<>();
  private final Map<NodeId, Long> greetedAt = new HashMap<>();
  private final Map<NodeId, Received> offers = new HashMap<>();

  /** The peers that share this node's room, and when each last asked. */
  private final Map<NodeId, Long> askedAt = new HashMap<>();

  private long round;

  /** {@code isOpen} says whether a client could sign in here, were the node not pressed. */
  Broker(
      Cluster cluster,
      Supplier<Strain> strain,
      BooleanSupplier isOpen,
      Consumer<Shedding.Verdict> onVerdict) {
    this.cluster = cluster;
    this.strain = strain;
    this.isOpen = isOpen;
    this.onVerdict = onVerdict;
  }

  /** Thread-safe. */
  int peersMet() {
    return brokers.size();
  }

  @Override
  public void onStart(Context<ReliefMessage> self) {
    self.setUrgent(true);
    Pid<ReliefMessage> own = self.pid();
    cluster.define(GREETER, hello -> new Greeter(own, hello));
  }

  @Override
  public void onMessage(Context<ReliefMessage> self, ReliefMessage message) {
    long now = self.processes().nanoTime();
    switch (message) {
      case Hello(var sender) -> brokers.put(sender.node(), sender);
      case Ask ask -> answer(self, ask, now);
      case Offer offer -> offers.put(offer.sender().node(), new Received(offer.vacancy(), round));
      case Round _ -> onRound(self, now);
    }
  }

  private void answer(Context<ReliefMessage> self, Ask ask, long now) {
    if (!isOpen.getAsBoolean()) {
      return;
    }
    Strain own = strain.get();
    int part = shedding.room(own, ask.idleShare());
    if (part > 0) {
      askedAt.put(ask.sender().node(), now);
      part /= askedAt.size();
    }
    ask.sender().send(new Offer(self.pid(), new Vacancy(shedding.recentWaitMillis(), part)));
  }

  private void onRound(Context<ReliefMessage> self, long now) {
    Set<NodeId> peers = cluster.reachable().stream().map(Member::id).collect(Collectors.toSet());
    brokers.keySet().retainAll(peers);
    greetedAt.values().removeIf(at -> now - at >= BETWEEN_GREETINGS.toNanos());
    round++;
    offers.values().removeIf(it -> round - it.round() > ROUNDS_OF_AN_OFFER);
    askedAt.values().removeIf(at -> now - at >= LIFETIME);
    for (NodeId peer : peers) {
      if (!brokers.containsKey(peer) && greetedAt.putIfAbsent(peer, now) == null) {
        var _ = cluster.launch(peer.name(), GREETER, new Hello(self.pid()), BETWEEN_GREETINGS);
      }
    }
    Strain own = strain.get();
    List<Vacancy> recent = offers.values().stream().map(Received::vacancy).toList();
    onVerdict.accept(shedding.onRound(own, recent, peers.size()));
    if (shedding.needsOffers()) {
      var ask = new Ask(self.pid(), own.idleShareToBeat());
      brokers.values().forEach(broker -> broker.send(ask));
    }
  }

  /** It introduces a peer's broker and this node's to each other. */
  private record Greeter(Pid<ReliefMessage> own, Hello peer) implements Behavior<Hello> {
    @Override
    public void onStart(Context<Hello> self) {
      self.pid().send(peer);
    }

    @Override
    public void onMessage(Context<Hello> self, Hello hello) {
      own.send(hello);
      hello.sender().send(new Hello(own));
      self.stop();
    }
  }
}
