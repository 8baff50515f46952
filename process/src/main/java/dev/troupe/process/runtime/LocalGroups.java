package dev.troupe.process.runtime;

import dev.troupe.process.LocalGroup;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.Attachment;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The process groups of one node. An empty group takes no memory. */
final class LocalGroups {
  private final EngineCore engine;
  private final Map<String, Roster> rosters = new HashMap<>();

  LocalGroups(EngineCore engine) {
    this.engine = engine;
  }

  <M> LocalGroup<M> group(String name, Class<M> type) {
    return new Group<>(name, type);
  }

  /** It is the attachment of each of its members. */
  private final class Roster implements Attachment {
    final String name;
    final Class<?> type;
    final Set<Pid<?>> members = new LinkedHashSet<>();

    /** Made on demand, so that a burst of joins copies the list once. */
    @Nullable List<Pid<?>> snapshot;

    Roster(String name, Class<?> type) {
      this.name = name;
      this.type = type;
    }

    @Override
    public void release(Pid<?> pid, Reason reason) {
      remove(pid);
    }

    boolean remove(Pid<?> pid) {
      synchronized (rosters) {
        boolean removed = members.remove(pid);
        snapshot = null;
        if (members.isEmpty()) {
          rosters.remove(name, this);
        }
        return removed;
      }
    }
  }

  private final class Group<M> implements LocalGroup<M> {
    private final String name;
    private final Class<M> type;

    Group(String name, Class<M> type) {
      this.name = name;
      this.type = type;
    }

    @Override
    public boolean join(Pid<? super M> pid) {
      return Turn.ofCaller().attempt(() -> add(pid));
    }

    @Override
    public boolean leave(Pid<? super M> pid) {
      return Turn.ofCaller().attempt(() -> remove(pid));
    }

    private boolean add(Pid<? super M> pid) {
      Process<?> process = engine.process(pid);
      synchronized (rosters) {
        Roster roster = roster();
        roster = roster != null ? roster : new Roster(name, type);
        if (process == null || roster.members.contains(pid) || !process.attach(roster)) {
          return false;
        }
        roster.members.add(process);
        roster.snapshot = null;
        rosters.put(name, roster);
        return true;
      }
    }

    private boolean remove(Pid<? super M> pid) {
      synchronized (rosters) {
        Roster roster = roster();
        if (roster == null || !roster.remove(pid)) {
          return false;
        }
        if (engine.process(pid) instanceof Process<?> process) {
          process.detach(roster);
        }
        return true;
      }
    }

    @Override
    @SuppressWarnings("unchecked") // The types are compared.
    public List<Pid<M>> members() {
      synchronized (rosters) {
        Roster roster = roster();
        if (roster == null) {
          return List.of();
        }
        if (roster.snapshot == null) {
          roster.snapshot = List.copyOf(roster.members);
        }
        return (List<Pid<M>>) (List<?>) roster.snapshot;
      }
    }

    @Override
    public void publish(M message) {
      engine.sendAll(members(), message);
    }

    private @Nullable Roster roster() {
      Roster roster = rosters.get(name);
      if (roster != null && roster.type != type) {
        throw new IllegalArgumentException(
            "The local group '%s' is for %s, not for %s"
                .formatted(name, roster.type.getName(), type.getName()));
      }
      return roster;
    }
  }
}
