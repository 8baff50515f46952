package dev.troupe.verify.state.real;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.verify.nodes.RealNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What the clients of {@link Load} were told, and so what each set must and must not hold. */
final class History {
  private final Map<Integer, Set<String>> mustHold = new HashMap<>();
  private final Set<String> mustLack = new HashSet<>();
  private long acknowledged;

  History(List<RealNode> nodes) {
    for (RealNode node : nodes) {
      node.events().forEach(event -> note(event.text().split(" ")));
    }
  }

  private void note(String[] event) {
    Set<String> held = mustHold.computeIfAbsent(Integer.parseInt(event[2]), _ -> new HashSet<>());
    String element = event[3];
    switch (event[0] + " " + event[1]) {
      case "add Acknowledged", "remove Refused" -> held.add(element);
      case "remove Begun" -> held.remove(element);
      case "add Refused", "remove Acknowledged" -> mustLack.add(element);
      default -> {}
    }
    acknowledged += event[1].equals("Acknowledged") ? 1 : 0;
  }

  long acknowledged() {
    return acknowledged;
  }

  void checkReplica(int key, String home, Set<String> elements) {
    List<String> lost =
        mustHold.getOrDefault(key, Set.of()).stream().filter(e -> !elements.contains(e)).toList();
    check(lost.isEmpty(), "%s has lost from %s: %s", home, Load.key(key), lost);
    List<String> back = elements.stream().filter(mustLack::contains).toList();
    check(
        back.isEmpty(),
        "%s holds in %s what was removed or refused: %s",
        home,
        Load.key(key),
        back);
  }
}
