package dev.troupe.tidewire.chat;

import dev.troupe.cluster.Cluster;
import dev.troupe.cluster.Factory;
import dev.troupe.cluster.NodeEvent;
import dev.troupe.cluster.view.Member;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * After one node is lost, checks that the others still answer.
 *
 * <p>A session hears of a lost room through its user, which may run on a third node. If that is cut
 * off just before it would have passed the news on, two waits of 3 s add up to more than the
 * promised 5 s. But the session's node has lost the room's node too, and so need not wait that
 * long.
 */
final class PeerCheck implements Behavior<PeerCheck.Step> {
  /** By then the other nodes have noticed the loss as well, and have passed it on if they can. */
  private static final Duration AFTER_A_LOSS = Duration.ofMillis(300);

  private static final Duration PATIENCE = Duration.ofMillis(1500);
  private static final Factory<String, String> PROBE =
      new Factory<>("chat probe", String.class, String.class);

  sealed interface Step {}

  private record Changed(NodeEvent event) implements Step {}

  private record AskAll() implements Step {}

  /** Its start is the answer. */
  private record Probe() implements Behavior<String> {
    @Override
    public void onStart(Context<String> self) {
      self.pid().send("stop");
    }

    @Override
    public void onMessage(Context<String> self, String message) {
      self.stop();
    }
  }

  private final Cluster cluster;
  private final Consumer<NodeId> onSilent;
  private final Set<Member> asked = new HashSet<>();

  PeerCheck(Cluster cluster, Consumer<NodeId> onSilent) {
    this.cluster = cluster;
    this.onSilent = onSilent;
    cluster.define(PROBE, _ -> new Probe());
  }

  @Override
  public void onStart(Context<Step> self) {
    cluster.subscribe(self.pid(), Changed::new);
  }

  @Override
  public void onMessage(Context<Step> self, Step step) {
    switch (step) {
      case Changed(NodeEvent.Down _) -> self.sendAfter(AFTER_A_LOSS, new AskAll());
      case Changed(NodeEvent.Up _) -> {}
      case AskAll _ -> cluster.reachable().stream().filter(asked::add).forEach(it -> ask(self, it));
    }
  }

  private void ask(Context<Step> self, Member peer) {
    self.onComplete(
        cluster.launch(peer.name(), PROBE, "", PATIENCE),
        _ -> asked.remove(peer),
        _ -> {
          asked.remove(peer);
          if (cluster.reachable().contains(peer)) { // Otherwise the sessions' monitors have fired.
            onSilent.accept(peer.id());
          }
        });
  }
}
