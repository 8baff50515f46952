package dev.troupe.cluster.membership;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Member;
import dev.troupe.process.NodeId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The nodes to which a stream is open. */
final class ConnectedPeers {
  private final Host<MembershipMessage> host;
  private final List<Member> others = new ArrayList<>();
  private final Map<String, Member> byName = new HashMap<>();

  ConnectedPeers(Host<MembershipMessage> host) {
    this.host = host;
    byName.put(host.self().name(), host.self());
  }

  void add(Member peer) {
    if (!peer.name().equals(host.self().name())) {
      others.remove(byName.put(peer.name(), peer));
      others.add(peer);
    }
  }

  void remove(NodeId peer) {
    if (others.removeIf(other -> other.id().equals(peer))) {
      byName.remove(peer.name());
    }
  }

  /** Whichever start of that node is in reach, which may be this one. */
  Optional<Member> named(String name) {
    return Optional.ofNullable(byName.get(name));
  }

  boolean reaches(String name) {
    return byName.containsKey(name);
  }

  List<Member> others() {
    return List.copyOf(others);
  }

  /** This node, then the others. */
  List<Member> all() {
    List<Member> all = new ArrayList<>(others);
    all.addFirst(host.self());
    return all;
  }

  Optional<Member> any() {
    return others.isEmpty()
        ? Optional.empty()
        : Optional.of(others.get(host.random().nextInt(others.size())));
  }

  /** Sends ahead of the application's traffic. Whatever is lost is soon said again. */
  void send(NodeId to, MembershipMessage message) {
    host.send(to, Lane.URGENT, message);
  }

  /** Dials those of the addresses that have no stream. */
  void dial(Collection<Address> addresses) {
    Set<Address> skipped = new HashSet<>();
    all().forEach(member -> skipped.add(member.address()));
    addresses.stream().filter(skipped::add).forEach(host::dial);
  }
}
