package dev.troupe.cluster.membership;

import dev.troupe.cluster.protocol.Custody;
import dev.troupe.cluster.view.Horizon;
import dev.troupe.cluster.view.Loss;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Raises the {@link Horizon}, and keeps the record of {@link Loss}, by what the members tell.
 *
 * <p><b>Invariant:</b> the horizon rises to the view that is due in two steps, and a start that
 * comes or goes takes both back. First every member is quiet, so that no write can yet be
 * acknowledged with the help of a former member. Then every member has handed over.
 */
public final class Horizons {
  private Horizons() {}

  /**
   * Completes the view that follows {@code view}.
   *
   * @param told what some nodes have last told
   * @param accepted the newest view whose losses an operator has accepted
   */
  public static View advance(View view, View next, Map<NodeId, Custody> told, long accepted) {
    for (var member : view.members().values()) {
      Custody custody = told.getOrDefault(member.id(), Custody.NONE);
      next = next.readmitting(member.id(), custody.lostStoreIn());
    }
    return next.with(horizon(view, next, told, accepted)).with(loss(view, next, told));
  }

  private static Horizon horizon(View view, View next, Map<NodeId, Custody> told, long accepted) {
    Horizon horizon = next.horizon();
    if (horizon.isCurrent()) {
      return all(view, told, it -> it.view() < view.number() || !it.wantsHorizon())
          ? horizon
          : new Horizon(horizon.passed(), horizon.earlier(), next.number(), false, List.of());
    }
    if (!horizon.quiet()) {
      boolean quiet = all(view, told, it -> it.view() >= horizon.due() && it.quiet());
      return new Horizon(
          horizon.passed(), horizon.earlier(), horizon.due(), quiet, horizon.givenUp());
    }
    return all(view, told, it -> it.view() == view.number() && it.handedOver())
            && (!horizon.awaitsAcceptance() || accepted >= horizon.due())
        ? new Horizon(horizon.due(), horizon.passed(), horizon.due(), false, List.of())
        : horizon;
  }

  private static boolean all(View view, Map<NodeId, Custody> told, Predicate<Custody> condition) {
    return view.members().values().stream()
        .allMatch(member -> condition.test(told.getOrDefault(member.id(), Custody.NONE)));
  }

  private static Loss loss(View view, View next, Map<NodeId, Custody> told) {
    var shards = new HashMap<>(next.loss().shards());
    var homes = new HashSet<>(next.loss().homes());
    told.forEach(
        (node, custody) -> {
          // An older report may be of a loss that has been recorded since, and even accepted.
          if (view.holds(node) && custody.view() == view.number()) {
            for (int shard : custody.lostShards()) {
              shards.put(shard, next.number());
              homes.addAll(view.group(shard).homes());
            }
          }
        });
    return new Loss(shards, homes);
  }
}
