package dev.troupe.node.inspect;

import dev.troupe.node.inspect.ProcessTree.Branch;
import dev.troupe.process.Pid;
import dev.troupe.process.spi.ProcessInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** Makes one {@link ProcessTree} in one walk, in memory that does not grow with the node. */
final class TreeBuilder {
  private static final int MOST_SHOWN_APART = 12;
  private static final int MOST_PARENTS = 10_000;
  private static final int MOST_BRANCHES = 2000;
  private static final int MOST_LEVELS = 32;
  private static final long NO_PARENT = 0;

  /** The children of one parent that have one behaviour. */
  private static final class Brood {
    final List<ProcessInfo> first = new ArrayList<>(1);
    int count;
    long mailbox;
  }

  private final ProcessCensus census;
  private final Map<Long, Map<Class<?>, Brood>> families = new HashMap<>();
  private int branches;
  private boolean more;

  TreeBuilder(ProcessCensus census) {
    this.census = census;
    families.put(NO_PARENT, new HashMap<>());
  }

  ProcessTree trace(OptionalLong root) {
    root.ifPresent(number -> families.put(number, new HashMap<>()));
    census.walk(this::enter);
    List<Branch> roots =
        root.isPresent()
            ? List.of(branch(census.find(root.getAsLong()), 0))
            : childrenOf(NO_PARENT, 0);
    return new ProcessTree(census.engine.id().name(), roots, more);
  }

  private void enter(ProcessInfo process) {
    Long parent = parentOf(process);
    if (families.size() >= MOST_PARENTS && !families.containsKey(parent)) {
      more = true;
      return;
    }
    Brood brood =
        families
            .computeIfAbsent(parent, _ -> new HashMap<>())
            .computeIfAbsent(process.behavior(), _ -> new Brood());
    brood.mailbox += process.backlog();
    if (++brood.count <= MOST_SHOWN_APART) {
      brood.first.add(process);
    }
  }

  /** An orphan, or the child of a process on another node, is a root here. */
  private long parentOf(ProcessInfo process) {
    Pid<?> parent = process.parent();
    return parent != null
            && parent.node().equals(census.engine.id())
            && census.engine.isAlive(parent)
        ? parent.number()
        : NO_PARENT;
  }

  private List<Branch> childrenOf(long parent, int level) {
    Map<Class<?>, Brood> family = families.getOrDefault(parent, Map.of());
    if (!family.isEmpty() && (level > MOST_LEVELS || branches > MOST_BRANCHES)) {
      more = true;
      return List.of();
    }
    var children = new ArrayList<Branch>();
    for (Brood brood : family.values()) {
      if (brood.count > MOST_SHOWN_APART) {
        ProcessSummary example = census.glance(brood.first.getFirst());
        children.add(new Branch(brood.count, brood.mailbox, example, List.of()));
      } else {
        brood.first.forEach(process -> children.add(branch(process, level)));
      }
    }
    children.sort(Comparator.comparing(child -> child.process().behavior()));
    return children;
  }

  private Branch branch(ProcessInfo process, int level) {
    branches++;
    List<Branch> children = childrenOf(process.pid().number(), level + 1);
    return new Branch(1, process.backlog(), census.glance(process), children);
  }
}
