package dev.troupe.state.repair;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import dev.troupe.state.crdt.Delta;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.Fence;
import dev.troupe.state.message.StateMessage;
import dev.troupe.state.message.StateMessage.Seen;
import dev.troupe.state.message.StateMessage.Survey;
import dev.troupe.state.message.StateMessage.Surveyed;
import dev.troupe.state.peer.OnDemandTimer;
import dev.troupe.state.peer.StatePeers;
import dev.troupe.state.replica.StoreQueue;
import dev.troupe.state.store.FactStore;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Removes the {@linkplain Fence fences} that are no longer needed. The first home of a shard does
 * this, and repair tells the others.
 *
 * <p>Invariant: a fence goes only after this node has seen, and so removed, every row that it
 * covers. Those rows were all written before the fence, so they are either on their way to some
 * member or on its disk. A collection notes the fences that there are, and then surveys every
 * member in three phases:
 *
 * <ol>
 *   <li>Each says how many writes it has begun.
 *   <li>Each is asked until all of those have arrived wherever they were sent.
 *   <li>Each says which dots it has seen. Once repair has brought them all here, the fences go.
 * </ol>
 *
 * <p>That covers the members' present stores, so all others must be behind the horizon. Fences
 * therefore last for seconds in a calm cluster, and otherwise until the horizon is current. Without
 * its fence a late add looks like an acknowledged one, so no fence may go any sooner.
 */
public final class FenceCollector {
  private static final Duration BETWEEN_STEPS = Duration.ofSeconds(1);
  private static final int STEPS_BETWEEN_COLLECTIONS = 5;
  private static final int STEPS_TO_GIVE_UP = 30;
  private static final int FENCES_PER_SHARD = 4096;
  private static final int FENCES_PER_WEIGHT = 4;

  private enum Phase {
    COUNTING,
    DRAINING,
    COMPARING,
    REMOVING
  }

  /** One collection. It is void once the view changes, or who is in reach. */
  private static final class Collection {
    final long epoch;
    final Map<Integer, Dots> fences;
    final Map<Integer, Dots> seenElsewhere = new HashMap<>();
    final Map<String, Long> begun = new HashMap<>();
    final Map<String, Surveyed> answers = new HashMap<>();
    Phase phase = Phase.COUNTING;
    boolean wasFull;

    Collection(long epoch, Map<Integer, Dots> fences) {
      this.epoch = epoch;
      this.fences = fences;
    }
  }

  private final Host<StateMessage> host;
  private final StatePeers peers;
  private final StoreQueue queue;
  private final OnDemandTimer nextStep;
  private @Nullable Collection current;
  private int steps;
  private long survey;

  /** It sends nothing while there are no fences. */
  public FenceCollector(Host<StateMessage> host, StatePeers peers, StoreQueue queue) {
    this.host = host;
    this.peers = peers;
    this.queue = queue;
    nextStep = new OnDemandTimer(host, BETWEEN_STEPS, this::step);
  }

  /** Sets the first step. */
  public void start() {
    nextStep.set();
  }

  /** A member tells which dots it has seen in a shard. */
  public void onSeen(Seen seen) {
    if (current != null && seen.survey() == survey) {
      current
          .seenElsewhere
          .computeIfAbsent(seen.shard(), _ -> new Dots())
          .addAll(Dots.decode(seen.dots()));
    }
  }

  /** A member has answered a survey in full. */
  public void onSurveyed(NodeId from, Surveyed answer) {
    Collection collection = current;
    View view = peers.view();
    if (collection == null || answer.survey() != survey || collection.epoch != peers.epoch()) {
      return;
    }
    collection.answers.put(from.name(), answer);
    if (!collection.answers.keySet().containsAll(view.members().keySet())) {
      return;
    }
    // The horizon belongs to the view, so it holds for the whole collection.
    if (collection.answers.values().stream()
        .anyMatch(each -> each.awaitsHorizon() || each.view() != view.number())) {
      end();
    } else if (collection.phase == Phase.COMPARING) {
      collection.phase = Phase.REMOVING;
    } else {
      if (collection.phase == Phase.COUNTING) {
        collection.answers.forEach((name, each) -> collection.begun.put(name, each.begun()));
        collection.phase = Phase.DRAINING;
      }
      if (isDrained(collection)) {
        collection.phase = Phase.COMPARING;
        ask(collection, List.copyOf(collection.fences.keySet()));
      }
    }
  }

  /** A stream that has ended at its sender may still be delivering, until both ends know it. */
  private static boolean isDrained(Collection collection) {
    for (var each : collection.answers.entrySet()) {
      String name = each.getKey();
      if (each.getValue().arrived() < collection.begun.getOrDefault(name, Long.MAX_VALUE)) {
        return false;
      }
      for (String other : each.getValue().outOfReach()) {
        Surveyed others = collection.answers.get(other);
        if (others == null || !others.outOfReach().contains(name)) {
          return false;
        }
      }
    }
    return true;
  }

  private void step() {
    nextStep.set();
    steps++;
    Collection collection = current;
    if (collection == null) {
      if (steps >= STEPS_BETWEEN_COLLECTIONS) {
        steps = 0;
        noteFences();
      }
    } else if (collection.epoch != peers.epoch() || steps > STEPS_TO_GIVE_UP) {
      end();
    } else if (collection.phase == Phase.REMOVING) {
      collection.fences.forEach((shard, fences) -> remove(collection, shard, fences));
    } else if (collection.phase == Phase.DRAINING
        && collection.answers.size() == collection.begun.size()) {
      ask(collection, List.of());
    }
  }

  private void noteFences() {
    View view = peers.view();
    boolean reachesAll = peers.membersInReach().size() == view.members().size();
    long epoch = peers.epoch();
    String self = peers.self().name();
    queue
        .repair()
        .run(
            1,
            store -> {
              var fences = new TreeMap<Integer, Dots>();
              for (int shard = 0; shard < view.groups().size(); shard++) {
                // Asking also lets the store forget the fences that another home has removed.
                Dots some = store.fences(shard, FENCES_PER_SHARD);
                if (!some.isEmpty() && view.group(shard).homes().getFirst().equals(self)) {
                  fences.put(shard, some);
                }
              }
              return new Collection(epoch, fences);
            },
            noted -> {
              if (current == null
                  && reachesAll
                  && view.horizon().isCurrent()
                  && !noted.fences.isEmpty()) {
                current = noted;
                ask(current, List.of());
              }
            },
            () -> {});
  }

  private void ask(Collection collection, List<Integer> shards) {
    collection.answers.clear();
    var question = new Survey(++survey, shards);
    peers.membersInReach().forEach(member -> host.send(member.id(), Lane.REPAIR, question));
  }

  private void remove(Collection collection, int shard, Dots fences) {
    Dots seen = collection.seenElsewhere.getOrDefault(shard, new Dots());
    queue
        .repair()
        .change(
            1 + (int) fences.size() / FENCES_PER_WEIGHT,
            store -> removeIfAllSeen(store, shard, fences, seen),
            removed -> {
              if (removed) {
                collection.fences.remove(shard);
                collection.wasFull |= fences.size() == FENCES_PER_SHARD;
              }
              if (current == collection && collection.fences.isEmpty()) {
                end();
                // What has piled up while a node was away must go faster than new ones come.
                steps = collection.wasFull ? STEPS_BETWEEN_COLLECTIONS : 0;
              }
            },
            () -> {});
  }

  private static boolean removeIfAllSeen(FactStore store, int shard, Dots fences, Dots seen) {
    boolean needless =
        store.hasEnforcedFences(shard)
            && store.hasLookedThroughLenses(shard, fences)
            && store.causalContext(shard).unseenAmong(seen).isEmpty();
    if (needless) {
      store.merge(new Delta(shard, List.of(), fences.without(store.neededFences(shard)).encode()));
    }
    return needless;
  }

  private void end() {
    current = null;
    steps = 0;
  }
}
