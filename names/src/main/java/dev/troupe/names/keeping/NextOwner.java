package dev.troupe.names.keeping;

import dev.troupe.names.rpc.NamesRpc;
import dev.troupe.names.wire.NamesAnswer;
import dev.troupe.names.wire.NamesQuestion;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps this node's share of a silent node's names, and claims them the moment that its last lease
 * runs out. That only saves time: the claims are like any others, and the {@link Failover}s ask
 * again for whatever is still an orphan.
 */
final class NextOwner {
  private final EntityHost entityHost;
  private final NamesRpc rpc;
  private final Map<NodeId, Share> byHolder = new LinkedHashMap<>();

  NextOwner(EntityHost entityHost) {
    this.entityHost = entityHost;
    rpc = entityHost.rpc;
  }

  void onBequest(NamesQuestion.Bequest bequest) {
    byHolder.computeIfAbsent(bequest.holder(), Share::new).lists.add(bequest.revive());
  }

  void tick() {
    List.copyOf(byHolder.values()).forEach(Share::claimIfLapsed);
  }

  /** It asks each replica when the holder's lease ends, and at that time whether it has. */
  private final class Share {
    private final NodeId holder;
    private final NamesQuestion question;
    private final List<NamesQuestion.Revive> lists = new ArrayList<>();
    private final List<NodeId> awaited = new ArrayList<>(rpc.peers());

    Share(NodeId holder) {
      this.holder = holder;
      question = new NamesQuestion.HasLease(List.of(holder));
      awaited.remove(holder);
      awaited.forEach(replica -> ask(replica, Integer.MAX_VALUE));
    }

    private void ask(NodeId replica, int lastLeft) {
      rpc.ask(
          replica,
          question,
          answer -> {
            if (!(answer instanceof NamesAnswer.GrantedTo(_, int millisLeft, _))) {
              awaited.remove(replica);
              claimIfLapsed();
            } else if (millisLeft <= lastLeft / 2 + 1) {
              rpc.after(Duration.ofMillis(millisLeft), () -> ask(replica, millisLeft));
            } else { // It has been renewed.
              byHolder.remove(holder, this);
            }
          });
    }

    void claimIfLapsed() {
      if (awaited.stream().noneMatch(entityHost.holder::isResponsive)
          && byHolder.remove(holder, this)) {
        lists.forEach(list -> rpc.soon(false, () -> entityHost.revive(list)));
      }
    }
  }
}
