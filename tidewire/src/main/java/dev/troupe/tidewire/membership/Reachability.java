package dev.troupe.tidewire.membership;

import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.node.Node;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Decides which node makes a pass over all users, and when. */
public final class Reachability {
  private Reachability() {}

  /** Whether no node in reach has an earlier name. */
  public static boolean isFirst(Node node) {
    return node.cluster().reachable().stream()
        .allMatch(it -> it.name().compareTo(node.id().name()) > 0);
  }

  /** The names of the members that are out of reach. */
  public static List<String> absentFrom(Node node) {
    var absent =
        new TreeSet<>(node.cluster().view().map(view -> view.members().keySet()).orElse(Set.of()));
    absent.remove(node.id().name());
    node.cluster().reachable().stream().map(Member::name).forEach(absent::remove);
    return List.copyOf(absent);
  }

  /** The names of this node and the members in reach. One that has restarted must be admitted. */
  public static Set<String> servingFor(Node node) {
    var names = new HashSet<>(Set.of(node.id().name()));
    Optional<View> view = node.cluster().view();
    for (Member other : node.cluster().reachable()) {
      if (view.isEmpty() || view.get().holds(other.id())) {
        names.add(other.name());
      }
    }
    return names;
  }

  /** Whether a listing of shared state lacks no key. */
  public static boolean seesAllKeys(Node node) {
    return node.isReady() && absentFrom(node).isEmpty() && !node.state().isConverging();
  }
}
