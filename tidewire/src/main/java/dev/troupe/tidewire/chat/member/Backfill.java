package dev.troupe.tidewire.chat.member;

import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.NodeId;
import dev.troupe.state.SharedRegister;
import dev.troupe.state.SharedSet;
import dev.troupe.tidewire.conversion.Conversion;
import dev.troupe.tidewire.membership.Reachability;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when the {@link MemberLists} need a {@link ListPass}. Each node runs this, and the first
 * by name makes the pass.
 *
 * <p>One is due for each name that the cluster has. Earlier formats may have left the lists wrong,
 * and a restore brings a list and its users back at different ages. A new cluster needs none.
 *
 * <p>Another is due whenever missing disks keep the lists from being complete.
 */
public final class Backfill implements Behavior<Boolean> {
  /** It holds the name of the cluster in which the first kind of pass was last done. */
  private static final String DONE_IN = "members-match-records-in";

  /** It holds the disks that were missing when a finished pass of the second kind began. */
  private static final String DONE_WITHOUT = "members-match-records-without";

  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);
  private static final Duration BETWEEN_LATER_LOOKS = Duration.ofSeconds(1);

  /** A node that has just started is in doubt for a moment, which needs no pass. */
  private static final int LOOKS_BEFORE_A_PASS = 3;

  private static final Logger LOG = LoggerFactory.getLogger(Backfill.class);

  private final Node node;
  private final MemberLists lists;
  private final Conversion conversion;
  private final BooleanSupplier isBehind;
  private final BooleanSupplier takesClients;
  private final SharedRegister<String> doneIn;
  private final SharedSet<NodeId> doneWithout;
  private ListPass pass;
  private int looks;

  public Backfill(
      Node node,
      MemberLists lists,
      Conversion conversion,
      BooleanSupplier isBehind,
      BooleanSupplier takesClients) {
    this.node = node;
    this.lists = lists;
    this.conversion = conversion;
    this.isBehind = isBehind;
    this.takesClients = takesClients;
    doneIn = node.state().register(DONE_IN, String.class);
    doneWithout = node.state().set(DONE_WITHOUT, NodeId.class);
    pass = passWithout(Set.of());
  }

  @Override
  public void onStart(Context<Boolean> self) {
    self.pid().send(true);
  }

  @Override
  public void onMessage(Context<Boolean> self, Boolean look) {
    if (!lists.backfilled().isDone()) {
      then(self, isDoneInThisCluster(), isDone -> backfill(self, isDone));
    } else if (node.state().formerHolders().isEmpty()) {
      lookLater(self);
    } else {
      then(self, doneWithout.read(), done -> rebuildUnless(self, done));
    }
  }

  private CompletableFuture<Boolean> isDoneInThisCluster() {
    return doneIn
        .read()
        .thenCombine(
            conversion.isClusterNew(),
            (names, isNew) -> names.isEmpty() ? isNew : names.equals(Set.of(node.clusterName())));
  }

  private void backfill(Context<Boolean> self, boolean isDone) {
    if (isDone) {
      lists.backfilled().complete(null);
      self.pid().send(true);
    } else if (isItsTurn()) {
      goOn(self, () -> doneIn.set(node.clusterName()));
    } else {
      lookLater(self);
    }
  }

  private void rebuildUnless(Context<Boolean> self, Set<NodeId> done) {
    lists.onRebuiltWithout(done);
    if (isItsTurn()) {
      then(self, node.state().disksInTheWay(), disks -> rebuild(self, disks, done));
    } else {
      lookLater(self);
    }
  }

  private void rebuild(Context<Boolean> self, Set<NodeId> disks, Set<NodeId> done) {
    boolean isDue = !done.containsAll(disks);
    looks = isDue ? looks + 1 : 0;
    if (!isDue || (looks < LOOKS_BEFORE_A_PASS && !disks.equals(pass.without()))) {
      lookLater(self);
      return;
    }
    if (!disks.equals(pass.without())) {
      LOG.info("The lists of members are made again, since the disks of {} are missing", disks);
      pass = passWithout(disks);
    }
    goOn(self, () -> doneWithout.addAll(disks));
  }

  private void goOn(Context<Boolean> self, Supplier<CompletableFuture<?>> noteItsEnd) {
    CompletableFuture<?> step = pass.isDone() ? noteItsEnd.get() : pass.step();
    then(self, step, _ -> self.pid().send(true));
  }

  private ListPass passWithout(Set<NodeId> disks) {
    return new ListPass(node, lists.memberships, isBehind, this::seesAllKeys, disks);
  }

  private boolean isItsTurn() {
    return Reachability.isFirst(node) && seesAllKeys();
  }

  private boolean seesAllKeys() {
    return takesClients.getAsBoolean() && Reachability.seesAllKeys(node);
  }

  private <T> void then(
      Context<Boolean> self, CompletableFuture<T> step, Context.Callback<T> next) {
    self.onComplete(step, next, _ -> lookLater(self));
  }

  private void lookLater(Context<Boolean> self) {
    self.sendAfter(lists.backfilled().isDone() ? BETWEEN_LATER_LOOKS : BETWEEN_LOOKS, true);
  }
}
