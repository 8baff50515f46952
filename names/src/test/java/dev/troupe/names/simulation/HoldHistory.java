package dev.troupe.names.simulation;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.names.resource.Ownership;
import dev.troupe.names.resource.Release;
import dev.troupe.names.resource.Resource;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes the resources of one kind on all nodes, and so sees every hold of each name. It checks that
 * holds never overlap and that no winner is told of a wrong previous holder, and counts how often a
 * winner is told of none.
 */
public final class HoldHistory {
  /** The counts of winners after a planned move. */
  public static final String KNOWN_AFTER_MOVE = "previous holder known after a move";

  public static final String UNKNOWN_AFTER_MOVE = "previous holder unknown after a move";

  /** Like a topic, a resource takes a moment to get ready, and another until it may move. */
  private static final Duration LONGEST_STEP = Duration.ofMillis(100);

  /** The resource of one hold. */
  public final class Entry implements Resource {
    public final SimulatedNode node;
    public final Ownership ownership;
    public final @Nullable NodeId previous;
    private boolean ready;
    private boolean mayMove;
    private boolean needsName = true;
    private @Nullable Release release;

    private Entry(SimulatedNode node, Ownership ownership, @Nullable NodeId previous) {
      this.node = node;
      this.ownership = ownership;
      this.previous = previous;
    }

    public boolean isHeld() {
      return release == null && node.isRunning();
    }

    /** From now on the name is held only while a process runs. */
    public void setUnused() {
      needsName = false;
      node.execute(ownership::onUnused);
    }

    /** A process is starting under this resource. */
    public void checkReady() {
      check(ready, "a process runs before %s is ready", this);
    }

    @Override
    public boolean needsName() {
      return needsName;
    }

    @Override
    public boolean mayMove() {
      return mayMove;
    }

    @Override
    public void onReleased(Release why) {
      check(release == null, "%s is released twice", this);
      check(mayMove || !(why instanceof Release.Moved), "%s is moved too early", this);
      check(!ownership.isValid(), "%s is valid after its release", this);
      release = why;
    }

    @Override
    public String toString() {
      return "the resource of '%s' on %s".formatted(ownership.id(), node);
    }
  }

  private final Simulation simulation;
  private final Consumer<Entry> onHeld;
  private final Map<String, Entry> latest = new LinkedHashMap<>();

  /** {@code onHeld} hears of each new resource. */
  public HoldHistory(Simulation simulation, Consumer<Entry> onHeld) {
    this.simulation = simulation;
    this.onHeld = onHeld;
  }

  /** Its drain ends once the names that it has moved have been won again. */
  public Resource.Factory<Entry> factoryFor(SimulatedNode node) {
    return new Resource.Factory<>() {
      @Override
      public Entry onHeld(Ownership ownership, @Nullable NodeId previous) {
        return add(new Entry(node, ownership, previous));
      }

      @Override
      public boolean isDrained() {
        return latest.values().stream()
            .noneMatch(it -> it.node == node && it.release instanceof Release.Moved);
      }
    };
  }

  /** The last resource that was made for each name. */
  public Collection<Entry> latest() {
    return latest.values();
  }

  private Entry add(Entry entry) {
    Entry last = latest.put(entry.ownership.id(), entry);
    check(
        entry.previous == null || (last != null && entry.previous.equals(last.node.id())),
        "%s is told that %s held the name last, but the last was %s",
        entry,
        entry.previous,
        last);
    if (last != null) {
      check(!last.isHeld() || !last.ownership.isValid(), "%s overlaps %s", entry, last);
      count(entry.previous != null, last.release);
      simulation.note("won after " + last.release + ", told of " + entry.previous, entry);
    }
    if (simulation.random().nextBoolean()) {
      setReady(entry);
    } else {
      afterAStep(() -> entry.node.execute(() -> setReady(entry)));
    }
    onHeld.accept(entry);
    return entry;
  }

  private void count(boolean known, @Nullable Release release) {
    switch (release) {
      case Release.Moved _ -> simulation.count(known ? KNOWN_AFTER_MOVE : UNKNOWN_AFTER_MOVE);
      case Release.Unused _ -> simulation.count("names won after an unused resource");
      case Release.Lost _ -> simulation.count(describe(known) + " after a loss");
      case null -> simulation.count(describe(known) + " after a crash or a pause");
    }
  }

  private static String describe(boolean known) {
    return known ? "previous holder known" : "previous holder unknown";
  }

  private void setReady(Entry entry) {
    entry.ready = true;
    entry.ownership.onReady();
    afterAStep(() -> entry.mayMove = true);
  }

  private void afterAStep(Runnable then) {
    simulation.after(Duration.ofNanos(simulation.random().nextLong(LONGEST_STEP.toNanos())), then);
  }
}
