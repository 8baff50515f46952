package dev.troupe.process.runtime;

import dev.troupe.process.index.Index;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/** The processes that one is linked to. Most have one link, to their supervisor. */
sealed interface Links {
  Links NONE = new None();

  boolean contains(AnyPid<?> pid);

  /** Adds a pid that is absent. This instance may change or be replaced. */
  Links with(AnyPid<?> pid);

  /** Removes a pid that is present. This instance may change or be replaced. */
  Links without(AnyPid<?> pid);

  void forEach(Consumer<AnyPid<?>> action);

  record None() implements Links {
    @Override
    public boolean contains(AnyPid<?> pid) {
      return false;
    }

    @Override
    public Links with(AnyPid<?> pid) {
      return new One(pid);
    }

    @Override
    public Links without(AnyPid<?> pid) {
      return this;
    }

    @Override
    public void forEach(Consumer<AnyPid<?>> action) {}
  }

  record One(AnyPid<?> only) implements Links {
    @Override
    public boolean contains(AnyPid<?> pid) {
      return only.equals(pid);
    }

    @Override
    public Links with(AnyPid<?> pid) {
      return new Many(new Index<>(each -> each)).with(only).with(pid);
    }

    @Override
    public Links without(AnyPid<?> pid) {
      return NONE;
    }

    @Override
    public void forEach(Consumer<AnyPid<?>> action) {
      action.accept(only);
    }
  }

  record Many(Index<AnyPid<?>, AnyPid<?>> pids) implements Links {
    @Override
    public boolean contains(AnyPid<?> pid) {
      return pids.get(pid) != null;
    }

    @Override
    public Links with(AnyPid<?> pid) {
      pids.put(pid);
      return this;
    }

    @Override
    public Links without(AnyPid<?> pid) {
      pids.remove(pid);
      return pids.size() == 1 ? new One(pids.values().findAny().orElseThrow()) : this;
    }

    @Override
    public void forEach(Consumer<AnyPid<?>> action) {
      pids.values().forEach(action);
    }
  }
}
