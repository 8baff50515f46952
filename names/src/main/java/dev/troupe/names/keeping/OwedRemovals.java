package dev.troupe.names.keeping;

import dev.troupe.names.rpc.NamesRpc;
import dev.troupe.names.wire.NamesAnswer;
import dev.troupe.names.wire.NamesQuestion;
import dev.troupe.names.wire.NamesQuestion.StampedStart;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The starts that this node has yet to remove from the ledger, of processes that have ended here.
 * It tries until the removal is acknowledged.
 *
 * <p>Invariant: a start is listed here before its name is given up, and until it is gone. So
 * whoever wins the name and then {@linkplain #ofAllNodes asks} takes none for a lost process.
 */
final class OwedRemovals {
  private static final int TRIES_AT_ONCE = 128;
  private static final Duration AFTER_A_FAILURE = Duration.ofSeconds(1);

  /** One try to remove a name's starts up to a stamp. It tells, in a later step, if that worked. */
  interface Remover {
    void remove(String name, long upTo, Consumer<Boolean> then);
  }

  private final NamesRpc rpc;
  private final Remover remover;

  /** For each shard and name, the newest stamp that is to go. */
  private final Map<Integer, NavigableMap<String, Long>> owed = new HashMap<>();

  private final Queue<String> due = new ArrayDeque<>();
  private int trying;
  private boolean hasLastTryFailed;

  OwedRemovals(NamesRpc rpc, Remover remover) {
    this.rpc = rpc;
    this.remover = remover;
  }

  /** Any later holder's start must have a higher stamp than {@code upTo}. */
  void add(String name, long upTo) {
    NavigableMap<String, Long> stamps = in(rpc.view().shardOf(name));
    if (!stamps.containsKey(name)) {
      due.add(name);
    }
    stamps.merge(name, upTo, Math::max);
    tryMore();
  }

  boolean has(String name) {
    return in(rpc.view().shardOf(name)).containsKey(name);
  }

  /** Whether some are owed, and the ledger takes them. */
  boolean isWorthWaitingFor() {
    return trying > 0 && !hasLastTryFailed;
  }

  /** Answers a {@link NamesQuestion.ListEnded}. */
  List<String> list(int shard, String after) {
    return in(shard).tailMap(after, false).keySet().stream()
        .limit(NamesQuestion.MOST_NAMES)
        .toList();
  }

  /** Answers a {@link NamesQuestion.WhichEnded}. */
  List<String> among(List<StampedStart> starts) {
    return starts.stream().filter(this::covers).map(StampedStart::name).toList();
  }

  private boolean covers(StampedStart start) {
    return rpc.hasView()
        && in(rpc.view().shardOf(start.name())).getOrDefault(start.name(), 0L) >= start.stamp();
  }

  /** Gives the names asked about whose removal any node owes, or nothing if one has not said. */
  void ofAllNodes(NamesQuestion question, Consumer<Optional<Set<String>>> then) {
    Set<NodeId> awaited = new HashSet<>(rpc.peers());
    Set<NodeId> untold = new HashSet<>(awaited);
    Set<String> names = new HashSet<>();
    for (NodeId peer : rpc.peers()) {
      ask(
          peer,
          question,
          names,
          isWhole -> {
            awaited.remove(peer);
            if (isWhole) {
              untold.remove(peer);
            }
            if (awaited.isEmpty()) {
              then.accept(untold.isEmpty() ? Optional.of(names) : Optional.empty());
            }
          });
    }
  }

  private void ask(NodeId peer, NamesQuestion question, Set<String> names, Consumer<Boolean> then) {
    rpc.ask(
        peer,
        false,
        question,
        answer -> {
          if (!(answer instanceof NamesAnswer.Listed(List<String> page))) {
            then.accept(false);
            return;
          }
          names.addAll(page);
          if (question instanceof NamesQuestion.ListEnded(int shard, _) && !page.isEmpty()) {
            ask(peer, new NamesQuestion.ListEnded(shard, page.getLast()), names, then);
          } else {
            then.accept(true);
          }
        });
  }

  private void tryMore() {
    while (trying < TRIES_AT_ONCE && due.poll() instanceof String name) {
      long upTo = in(rpc.view().shardOf(name)).getOrDefault(name, 0L);
      trying++;
      remover.remove(name, upTo, isRemoved -> onTried(name, upTo, isRemoved));
    }
  }

  private void onTried(String name, long upTo, boolean isRemoved) {
    hasLastTryFailed = !isRemoved;
    if (isRemoved && in(rpc.view().shardOf(name)).remove(name, upTo)) {
      endTry();
    } else {
      rpc.after(
          AFTER_A_FAILURE,
          () -> {
            due.add(name);
            endTry();
          });
    }
  }

  private void endTry() {
    trying--;
    tryMore();
  }

  private NavigableMap<String, Long> in(int shard) {
    return owed.computeIfAbsent(shard, _ -> new TreeMap<>());
  }
}
