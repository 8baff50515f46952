package dev.troupe.names.keeping;

import dev.troupe.names.directory.Directory;
import dev.troupe.names.directory.Resident;
import dev.troupe.names.site.Asker;
import dev.troupe.names.wire.Answer;
import dev.troupe.names.wire.Answer.Plain;
import dev.troupe.names.wire.Question;
import dev.troupe.process.NodeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The names that kept processes have registered. A try recalls their senders with those of the kept
 * name, and they wait here. They are let in whenever the others are, and find no holder once the
 * try has committed. They never start the process again.
 */
public final class Aliases {
  private record Waiter(Asker asker, String name) {}

  private final Directory directory;
  private final Map<Ward, List<Waiter>> waiting = new HashMap<>();

  Aliases(Directory directory) {
    this.directory = directory;
  }

  /** Answers a {@link Question.Confirm}, which may have to wait if it is about such a name. */
  public void confirm(Asker asker, String name, boolean caching) {
    Answer answer = directory.confirm(asker.node(), name, caching);
    if (answer != Plain.BUSY || !caching || !(wardOf(name) instanceof Ward ward)) {
      asker.reply(answer);
    } else if (!ward.isTrying()) {
      asker.reply(Plain.NO); // It keeps the lock until it is dead, but takes no more messages.
    } else {
      waiting.computeIfAbsent(ward, _ -> new ArrayList<>(1)).add(new Waiter(asker, name));
      ward.phase.onSenderWaits();
    }
  }

  /** Null unless a kept process of this node has registered the name. */
  @Nullable Ward wardOf(String name) {
    return directory.get(name) instanceof Resident alias
            && alias.keptName() instanceof String kept
            && directory.get(kept) instanceof Ward ward
        ? ward
        : null;
  }

  /** See {@link Directory#recall}. This covers all the names of the ward's process. */
  void recall(Ward ward, Runnable then) {
    directory.recall(ward, aliasesOf(ward), then);
  }

  /** The nodes that wait to send by a name that the ward's process has registered. */
  List<NodeId> waitingFor(Ward ward) {
    return waiting.getOrDefault(ward, List.of()).stream().map(it -> it.asker.node()).toList();
  }

  /** Answers them if the ward's try has ended. */
  void serve(Ward ward) {
    if (!waiting.isEmpty() && !ward.isTrying()) {
      take(ward).forEach(waiter -> confirm(waiter.asker, waiter.name, true));
    }
  }

  /** Offers them the process during a try. A recall must follow. */
  void admit(Ward ward) {
    for (Waiter waiter : take(ward)) {
      if (wardOf(waiter.name) == ward) {
        waiter.asker.reply(directory.offerWhileLeaving(waiter.asker.node(), waiter.name));
      } else {
        confirm(waiter.asker, waiter.name, true);
      }
    }
  }

  private List<Waiter> take(Ward ward) {
    return waiting.remove(ward) instanceof List<Waiter> waiters ? waiters : List.of();
  }

  private List<Resident> aliasesOf(Ward ward) {
    List<Resident> aliases = new ArrayList<>(0);
    if (ward.worker() instanceof Worker worker) {
      for (String name : worker.registeredNames()) {
        if (wardOf(name) == ward && directory.get(name) instanceof Resident alias) {
          aliases.add(alias);
        }
      }
    }
    return aliases;
  }
}
