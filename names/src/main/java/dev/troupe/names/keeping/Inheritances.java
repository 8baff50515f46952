package dev.troupe.names.keeping;

import dev.troupe.names.keeping.EntityProcess.Estate;
import dev.troupe.names.rpc.NamesTiming;
import dev.troupe.process.NodeId;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The mail of entities whose move has been cut short, on its way to their successors.
 *
 * <p>Invariant: the name is held until all of it is in the mailbox of a successor that has not
 * started. One whose hand-over fails never starts, so the same mail may be given to another.
 */
final class Inheritances {
  private static final Logger LOG = LoggerFactory.getLogger(Inheritances.class);

  private static final class Inheritance {
    final Estate estate;
    long searchesLeft = NamesTiming.SEARCH.dividedBy(NamesTiming.SUCCESSOR);
    boolean hasJustSearched;
    @Nullable Succession givenTo;
    boolean hasArrived;

    Inheritance(Estate estate) {
      this.estate = estate;
    }
  }

  private final EntityHost entityHost;
  private final Map<Activation, Inheritance> open = new HashMap<>();

  Inheritances(EntityHost entityHost) {
    this.entityHost = entityHost;
  }

  /** A node that closes waits for this. */
  boolean haveAllEnded() {
    return open.isEmpty();
  }

  void add(Activation activation, Estate estate) {
    open.put(activation, new Inheritance(estate));
  }

  void forget(Activation activation) {
    if (!open.isEmpty()) {
      open.remove(activation);
    }
  }

  /**
   * Returns false if the activation, whose process is dead, may give up its name now. Otherwise
   * {@code askAgain} runs when that may have changed.
   */
  boolean holdUp(Activation activation, Runnable askAgain) {
    if (open.isEmpty() || !(open.get(activation) instanceof Inheritance it)) {
      return false;
    }
    boolean waits = !it.estate.isEmpty() && proceed(activation, it, askAgain);
    if (!waits) {
      open.remove(activation);
    }
    return waits;
  }

  private boolean proceed(Activation activation, Inheritance it, Runnable askAgain) {
    Succession heir = activation.succession;
    if (heir == null) {
      return search(activation, it, askAgain);
    }
    if (heir instanceof EntityHandoff handOver) {
      handOver.whenSettled(askAgain);
      if (!handOver.isReady()) {
        return true;
      }
    }
    if (heir == it.givenTo) {
      return !it.hasArrived;
    }
    switch (heir) {
      case Successor local -> give(it, heir, entityHost.rpc.self(), local.number(), askAgain);
      case EntityHandoff handOver when handOver.successor == 0 -> {
        return giveUp(activation);
      }
      case EntityHandoff remote -> give(it, heir, remote.nextOwner, remote.successor, askAgain);
    }
    return true;
  }

  private static void give(
      Inheritance it, Succession heir, NodeId node, long successor, Runnable then) {
    it.givenTo = heir;
    it.hasArrived = false;
    it.estate.giveTo(
        node,
        successor,
        () -> {
          if (it.givenTo == heir) {
            it.hasArrived = true;
            then.run();
          }
        });
  }

  /** A next owner may refuse, or be lost. A pause follows each search that has led to nothing. */
  private boolean search(Activation activation, Inheritance it, Runnable askAgain) {
    it.givenTo = null;
    if (it.hasJustSearched) {
      it.hasJustSearched = false;
      entityHost.rpc.after(NamesTiming.SUCCESSOR, askAgain);
      return true;
    }
    if (it.searchesLeft-- == 0) {
      return giveUp(activation);
    }
    it.hasJustSearched = true;
    entityHost.successions.provide(activation);
    return proceed(activation, it, askAgain);
  }

  private static boolean giveUp(Activation activation) {
    LOG.error("No node could take the unhandled messages of {}. They are lost", activation.name());
    return false;
  }
}
