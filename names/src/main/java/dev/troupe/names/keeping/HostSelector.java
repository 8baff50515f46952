package dev.troupe.names.keeping;

import dev.troupe.cluster.view.Member;
import dev.troupe.names.Placement;
import dev.troupe.names.lock.LockHolder;
import dev.troupe.names.rpc.NamesRpc;
import dev.troupe.names.wire.Keys;
import dev.troupe.names.wire.NamesQuestion.Load;
import dev.troupe.names.wire.NamesQuestion.Offer;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Which nodes offer to host which kinds, and the choice among them. */
final class HostSelector {
  private static final class Stall {
    final NodeId node;
    final boolean canClaim;

    /** As the node last said, and what this node has sent it since. */
    int load;

    boolean open;

    Stall(NodeId node, boolean canClaim, int load) {
      this.node = node;
      this.canClaim = canClaim;
      this.load = load;
    }
  }

  /** The kinds that a member offered when its stream ended, and until when it is waited for. */
  private record Absence(List<String> kinds, long until) {}

  /** As long as a process may take to finish, and half of what a node has after SIGTERM. */
  private static final long TO_COME_BACK = Duration.ofSeconds(30).toNanos();

  private static final Pattern NUMBER = Pattern.compile("[0-9]{1,9}");

  private final NamesRpc rpc;
  private final LockHolder holder;
  private final Map<String, List<Stall>> byKind = new HashMap<>();
  private final Map<String, Absence> absences = new HashMap<>();

  /** The nodes that have made an offer on their present streams. */
  private final Set<NodeId> heard = new HashSet<>();

  /** Those of them that have offered kinds, and now offer none. */
  private final Set<NodeId> withdrawn = new HashSet<>();

  HostSelector(NamesRpc rpc, LockHolder holder) {
    this.rpc = rpc;
    this.holder = holder;
    heard.add(rpc.self());
  }

  /** Replaces what a node offers. */
  void onOffer(NodeId node, Offer offer) {
    heard.add(node);
    absences.remove(node.name());
    for (List<Stall> stalls : byKind.values()) {
      if (stalls.removeIf(stall -> stall.node.equals(node))) {
        withdrawn.add(node);
      }
    }
    if (!offer.kinds().isEmpty()) {
      withdrawn.remove(node);
    }
    for (Load load : offer.kinds()) {
      var stall = new Stall(node, offer.canClaim(), load.count());
      stall.open = isOpen(stall);
      byKind.computeIfAbsent(load.kind(), _ -> new ArrayList<>()).add(stall);
    }
    if (!offer.canClaim()) {
      rpc.abandonRequests(node);
    }
  }

  void onPeerDown(NodeId node) {
    List<String> kinds =
        byKind.keySet().stream()
            .filter(
                kind ->
                    byKind.getOrDefault(kind, List.of()).stream()
                        .anyMatch(stall -> stall.node.equals(node)))
            .toList();
    if (!kinds.isEmpty()) {
      onOffer(node, new Offer(List.of(), true));
      absences.put(node.name(), new Absence(kinds, rpc.now() + TO_COME_BACK));
    }
    heard.remove(node);
    withdrawn.remove(node);
  }

  /** Whether it has stopped hosting, as for a drain or a yield. */
  boolean hasWithdrawn(NodeId node) {
    return withdrawn.contains(node);
  }

  void tick() {
    absences.keySet().removeIf(node -> !isMember(node));
    for (List<Stall> stalls : byKind.values()) {
      for (Stall stall : stalls) {
        boolean wasOpen = stall.open;
        stall.open = isOpen(stall);
        if (wasOpen && !stall.open) {
          rpc.abandonRequests(stall.node);
        }
      }
    }
  }

  /** Where a process should first start, or null if no node will host it. */
  @Nullable NodeId place(String name, Placement placement) {
    String wish =
        switch (placement) {
          case Placement.Rule.NEAR_CALLER -> rpc.self().name();
          case Placement.Rule.BY_LOAD -> null;
          case Placement.Rule.IN_TURN -> whoseTurn(name);
          case Placement.OnNode(String node) -> node;
        };
    for (Stall stall : stalls(name)) {
      if (stall.node.name().equals(wish)) {
        return stall.node;
      }
    }
    return byLoad(name);
  }

  private @Nullable String whoseTurn(String name) {
    List<String> hosts =
        stalls(name).stream().filter(it -> it.open).map(it -> it.node.name()).sorted().toList();
    String id = Keys.id(name);
    return hosts.isEmpty() || !NUMBER.matcher(id).matches()
        ? null
        : hosts.get(Integer.parseInt(id) % hosts.size());
  }

  /** The less loaded of the two nodes that the name favours. */
  @Nullable NodeId byLoad(String name) {
    Stall first = favourite(name, null);
    if (first == null) {
      return null;
    }
    Stall second = favourite(name, first.node);
    Stall chosen = second != null && second.load < first.load ? second : first;
    chosen.load++;
    return chosen.node;
  }

  /** The node that every node picks for an orphan, so that their requests meet and do not race. */
  @Nullable NodeId nextOwner(String name) {
    return nextOwnerBut(null, name);
  }

  /** The same, for a name whose {@code holder} may not be known here to be silent. */
  @Nullable NodeId nextOwnerBut(@Nullable NodeId holder, String name) {
    Stall nextOwner = favourite(name, holder);
    return nextOwner == null ? null : nextOwner.node;
  }

  /** How many of a kind these nodes run, as far as this node knows. */
  int load(String kind, Predicate<NodeId> nodes) {
    return byKind.getOrDefault(kind, List.of()).stream()
        .filter(stall -> nodes.test(stall.node))
        .mapToInt(stall -> stall.load)
        .sum();
  }

  /** Whether some node would take a process of this kind now. */
  boolean isHosted(String kind) {
    return byKind.getOrDefault(kind, List.of()).stream().anyMatch(stall -> stall.open);
  }

  /** Whether a member offers to host this kind, even one that is silent or has lately been lost. */
  boolean isOffered(String kind) {
    return byKind.getOrDefault(kind, List.of()).stream().anyMatch(it -> isMember(it.node.name()))
        || absences.values().stream()
            .anyMatch(absence -> absence.kinds().contains(kind) && rpc.now() < absence.until());
  }

  /** Whether it {@linkplain #isOffered is offered}, or some member has yet to say. */
  boolean mayBeOffered(String kind) {
    return isOffered(kind)
        || !rpc.view().members().values().stream().map(Member::id).allMatch(heard::contains);
  }

  /** Whether this node hears from a majority, and no other node in reach offers this kind. */
  boolean isLeftToThisNode(String kind) {
    return rpc.hasView()
        && 2 * heard.size() > rpc.view().members().size()
        && byKind.getOrDefault(kind, List.of()).stream().allMatch(it -> it.node.equals(rpc.self()));
  }

  /** The members that offered to host this kind when their streams ended, and are not back. */
  List<String> absentHosts(String kind) {
    return absences.entrySet().stream()
        .filter(it -> it.getValue().kinds().contains(kind))
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  boolean hosts(NodeId node, String kind) {
    return byKind.getOrDefault(kind, List.of()).stream()
        .anyMatch(stall -> stall.open && stall.node.equals(node));
  }

  private @Nullable Stall favourite(String name, @Nullable NodeId except) {
    Stall best = null;
    long bestScore = Long.MIN_VALUE;
    for (Stall stall : stalls(name)) {
      long score = score(name, stall.node);
      if (stall.open && !stall.node.equals(except) && (best == null || score > bestScore)) {
        best = stall;
        bestScore = score;
      }
    }
    return best;
  }

  private List<Stall> stalls(String name) {
    return byKind.getOrDefault(Keys.kind(name), List.of());
  }

  private boolean isMember(String node) {
    return rpc.hasView() && rpc.view().members().containsKey(node);
  }

  private boolean isOpen(Stall stall) {
    return stall.canClaim
        && rpc.hasView()
        && rpc.view().holds(stall.node)
        && holder.isResponsive(stall.node);
  }

  private static long score(String name, NodeId node) {
    long mixed = (long) name.hashCode() << 32 | (node.name().hashCode() & 0xffffffffL);
    mixed = (mixed ^ mixed >>> 33) * 0xff51afd7ed558ccdL;
    mixed = (mixed ^ mixed >>> 33) * 0xc4ceb9fe1a85ec53L;
    return mixed ^ mixed >>> 33;
  }
}
