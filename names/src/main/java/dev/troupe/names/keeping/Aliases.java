package dev.troupe.names.keeping;

import dev.troupe.names.directory.Directory;
import dev.troupe.names.directory.Resident;
import dev.troupe.names.rpc.Asker;
import dev.troupe.names.wire.NamesAnswer;
import dev.troupe.names.wire.NamesAnswer.Plain;
import dev.troupe.names.wire.NamesQuestion;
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
  private final Map<Activation, List<Waiter>> waiting = new HashMap<>();

  Aliases(Directory directory) {
    this.directory = directory;
  }

  /** Answers a {@link NamesQuestion.Confirm}, which may have to wait if it is about such a name. */
  public void confirm(Asker asker, String name, boolean caching) {
    NamesAnswer answer = directory.confirm(asker.node(), name, caching);
    if (answer != Plain.BUSY
        || !caching
        || !(activationOf(name) instanceof Activation activation)) {
      asker.reply(answer);
    } else if (!activation.isTrying()) {
      asker.reply(Plain.NO); // It keeps the lock until it is dead, but takes no more messages.
    } else {
      waiting.computeIfAbsent(activation, _ -> new ArrayList<>(1)).add(new Waiter(asker, name));
      activation.phase.onSenderWaits();
    }
  }

  /** Null unless a kept process of this node has registered the name. */
  @Nullable Activation activationOf(String name) {
    return directory.get(name) instanceof Resident alias
            && alias.keptName() instanceof String kept
            && directory.get(kept) instanceof Activation activation
        ? activation
        : null;
  }

  /** See {@link Directory#recall}. This covers all the names of the activation's process. */
  void recall(Activation activation, Runnable then) {
    directory.recall(activation, aliasesOf(activation), then);
  }

  /** The nodes that wait to send by a name that the activation's process has registered. */
  List<NodeId> waitingFor(Activation activation) {
    return waiting.getOrDefault(activation, List.of()).stream().map(it -> it.asker.node()).toList();
  }

  /** Answers them if the activation's try has ended. */
  void serve(Activation activation) {
    if (!waiting.isEmpty() && !activation.isTrying()) {
      take(activation).forEach(waiter -> confirm(waiter.asker, waiter.name, true));
    }
  }

  /** Offers them the process during a try. A recall must follow. */
  void admit(Activation activation) {
    for (Waiter waiter : take(activation)) {
      if (activationOf(waiter.name) == activation) {
        waiter.asker.reply(directory.offerWhileLeaving(waiter.asker.node(), waiter.name));
      } else {
        confirm(waiter.asker, waiter.name, true);
      }
    }
  }

  private List<Waiter> take(Activation activation) {
    return waiting.remove(activation) instanceof List<Waiter> waiters ? waiters : List.of();
  }

  private List<Resident> aliasesOf(Activation activation) {
    List<Resident> aliases = new ArrayList<>(0);
    if (activation.worker() instanceof EntityProcess worker) {
      for (String name : worker.registeredNames()) {
        if (activationOf(name) == activation && directory.get(name) instanceof Resident alias) {
          aliases.add(alias);
        }
      }
    }
    return aliases;
  }
}
