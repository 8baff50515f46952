package dev.troupe.node.inspect;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;

/** What the application says that it waits for, before it can serve. Thread-safe. */
public final class Obstacles {
  private final List<Supplier<Optional<String>>> all = new CopyOnWriteArrayList<>();

  /** It is asked from now on. */
  public void add(Supplier<Optional<String>> obstacle) {
    all.add(obstacle);
  }

  /** The first that stands now. */
  public Optional<String> first() {
    return all.stream().flatMap(obstacle -> obstacle.get().stream()).findFirst();
  }
}
