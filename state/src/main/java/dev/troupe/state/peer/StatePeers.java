package dev.troupe.state.peer;

import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import dev.troupe.state.crdt.Fence;
import dev.troupe.state.crdt.PresenceOwner;
import dev.troupe.state.crdt.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The view, who is in reach, and who is slow. This node is always in reach of itself. */
public final class StatePeers {
  /** A shard's homes in reach, and their ids with the best to read from first. */
  private record Homes(List<Member> inReach, List<NodeId> byPreference) {}

  private final Member self;
  private final Map<String, Member> inReach = new TreeMap<>();
  private final Set<NodeId> late = new HashSet<>();
  private final Patience patience = new Patience(this);
  private List<Member> membersInReach = List.of();

  /** By shard, as far as they have been asked for since they may have changed. */
  private @Nullable Homes[] homes = {};

  private boolean aboutToGo;
  private long epoch;
  private volatile View view = new View(0, Map.of(), Set.of(), List.of());

  /** Before any view or stream. */
  public StatePeers(Member self) {
    this.self = self;
    inReach.put(self.name(), self);
  }

  /** A stream has opened. */
  public void onUp(Member peer) {
    inReach.put(peer.name(), peer);
    recount();
  }

  /** A stream has ended. */
  public void onDown(NodeId peer) {
    if (isInReach(peer)) {
      inReach.remove(peer.name());
    }
    late.remove(peer);
    recount();
  }

  /** A newer view. */
  public void onView(View newer) {
    view = newer;
    aboutToGo =
        (newer.leaving().contains(self.name()) || isRemoved())
            && newer.groups().stream().noneMatch(group -> group.places().contains(self.name()));
    recount();
  }

  /** The newest view; at first, one with number 0 and no shards. Thread-safe. */
  public View view() {
    return view;
  }

  /** Whether there is a view yet. */
  public boolean hasJoined() {
    return view.number() > 0;
  }

  /** Whether the cluster has gone on without this node. */
  public boolean isRemoved() {
    return hasJoined() && !view.members().containsKey(self.name());
  }

  /** Whether this node was removed, or is leaving and has no seats left. It only hands over. */
  public boolean isAboutToGo() {
    return aboutToGo;
  }

  /** This node. */
  public NodeId self() {
    return self.id();
  }

  /** Whether there is a stream to this very start of a node. */
  public boolean isInReach(NodeId node) {
    Member member = inReach.get(node.name());
    return member != null && member.id().equals(node);
  }

  /** Whether a member has this name, and is out of reach. */
  boolean isAway(String name) {
    return view.members().containsKey(name) && !inReach.containsKey(name);
  }

  /** Whichever start of a node is in reach, if any is. */
  public Optional<NodeId> named(String name) {
    return Optional.ofNullable(inReach.get(name)).map(Member::id);
  }

  /** Whether readers here see a row: the entry of a process needs its node to be in reach. */
  public boolean shows(Row row) {
    return !Row.isEphemeral(row.writer()) || isInReach(PresenceOwner.of(row).node());
  }

  /** The members of the view that are in reach, in order of name. */
  public List<Member> membersInReach() {
    return membersInReach;
  }

  /** The same, less this node. */
  List<NodeId> othersInReach() {
    return membersInReach.stream().map(Member::id).filter(node -> !node.equals(self())).toList();
  }

  /** A number that changes whenever the view does, or who is in reach. */
  public long epoch() {
    return epoch;
  }

  private void recount() {
    epoch++;
    homes = new Homes[view.groups().size()];
    membersInReach =
        inReach.values().stream().filter(node -> view.members().containsKey(node.name())).toList();
  }

  /** Whether the node {@code name} is a home of a shard. */
  public boolean isHome(String name, int shard) {
    return hasJoined() && view.group(shard).homes().contains(name);
  }

  /** Whether this node is a home of a shard. */
  public boolean isHome(int shard) {
    return isHome(self.name(), shard);
  }

  /** The homes of a shard that are in reach. */
  public List<Member> homesInReach(int shard) {
    return homes(shard).inReach;
  }

  /** The same, with the best to read from first: not late, then this node, then this zone. */
  public List<NodeId> homesByPreference(int shard) {
    return homes(shard).byPreference;
  }

  /** Where to read a key, best first: its homes in reach, or only {@code replica} if given. */
  public List<NodeId> sources(String key, @Nullable String replica) {
    return hasJoined() ? sources(view.shardOf(Fence.subjectOf(key)), replica) : List.of();
  }

  /** The same for a shard. */
  public List<NodeId> sources(int shard, @Nullable String replica) {
    List<NodeId> all = homesByPreference(shard);
    return replica == null
        ? all
        : all.stream().filter(home -> home.name().equals(replica)).toList();
  }

  private Homes homes(int shard) {
    Homes known = homes[shard];
    if (known == null) {
      known = findHomes(shard);
      homes[shard] = known;
    }
    return known;
  }

  private Homes findHomes(int shard) {
    var found = new ArrayList<Member>(Group.HOMES);
    for (String name : view.group(shard).homes()) {
      Member home = inReach.get(name);
      if (home != null) {
        found.add(home);
      }
    }
    List<Member> inOrder = List.copyOf(found);
    Collections.rotate(found, Math.floorMod(self.name().hashCode(), Group.HOMES));
    found.sort(Comparator.comparingInt(this::distance));
    var ids = new ArrayList<NodeId>(Group.HOMES);
    for (Member home : found) {
      ids.add(home.id());
    }
    return new Homes(inOrder, List.copyOf(ids));
  }

  private int distance(Member home) {
    int near = home.name().equals(self.name()) ? 0 : home.zone().equals(self.zone()) ? 1 : 2;
    return isLate(home.id()) ? near + 3 : near;
  }

  /** When a node is to be called {@linkplain #isLate late}. */
  public Patience patience() {
    return patience;
  }

  /** Whether a node has kept a request waiting, or failed one, and has not answered since. */
  public boolean isLate(NodeId node) {
    return !late.isEmpty() && late.contains(node);
  }

  /** See {@link #isLate}. */
  public void setLate(NodeId node, boolean isLate) {
    if (isLate != isLate(node)
        && (isLate ? isInReach(node) && late.add(node) : late.remove(node))) {
      Arrays.fill(homes, null);
    }
  }
}
