package dev.troupe.names.keeping;

import dev.troupe.names.site.Site;
import dev.troupe.names.wire.Answer;
import dev.troupe.names.wire.Question;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps this node's share of a silent node's names, and claims them the moment that its last lease
 * runs out. That only saves time: the claims are like any others, and the {@link Warden}s ask again
 * for whatever is still an orphan.
 */
final class Heir {
  private final Keeper keeper;
  private final Site site;
  private final Map<NodeId, Share> byHolder = new LinkedHashMap<>();

  Heir(Keeper keeper) {
    this.keeper = keeper;
    site = keeper.site;
  }

  void onBequest(Question.Bequest bequest) {
    byHolder.computeIfAbsent(bequest.holder(), Share::new).lists.add(bequest.revive());
  }

  void tick() {
    List.copyOf(byHolder.values()).forEach(Share::claimIfLapsed);
  }

  /** It asks each replica when the holder's lease ends, and at that time whether it has. */
  private final class Share {
    private final NodeId holder;
    private final Question question;
    private final List<Question.Revive> lists = new ArrayList<>();
    private final List<NodeId> awaited = new ArrayList<>(site.peers());

    Share(NodeId holder) {
      this.holder = holder;
      question = new Question.HasLease(List.of(holder));
      awaited.remove(holder);
      awaited.forEach(replica -> ask(replica, Integer.MAX_VALUE));
    }

    private void ask(NodeId replica, int lastLeft) {
      site.ask(
          replica,
          question,
          answer -> {
            if (!(answer instanceof Answer.GrantedTo(_, int millisLeft, _))) {
              awaited.remove(replica);
              claimIfLapsed();
            } else if (millisLeft <= lastLeft / 2 + 1) {
              site.after(Duration.ofMillis(millisLeft), () -> ask(replica, millisLeft));
            } else { // It has been renewed.
              byHolder.remove(holder, this);
            }
          });
    }

    void claimIfLapsed() {
      if (awaited.stream().noneMatch(keeper.holder::isResponsive)
          && byHolder.remove(holder, this)) {
        lists.forEach(list -> site.soon(false, () -> keeper.revive(list)));
      }
    }
  }
}
