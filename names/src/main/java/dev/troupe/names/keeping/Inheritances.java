package dev.troupe.names.keeping;

import dev.troupe.names.keeping.EntityProcess.Estate;
import dev.troupe.names.rpc.NamesTiming;
import dev.troupe.names.wire.NamesAnswer;
import dev.troupe.names.wire.NamesQuestion;
import dev.troupe.process.NodeId;
import java.time.Duration;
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

  private static final int SINCE_VERSION = 10;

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

  /** Whether every node knows of them. */
  boolean areSpoken() {
    return entityHost.rpc.view().version() >= SINCE_VERSION;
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
    boolean waits = it.estate.bytes() > 0 && proceed(activation, it, askAgain);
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
    if (heir instanceof EntityHandoff handOver && handOver.successor == 0) {
      return giveUp(activation);
    }
    it.givenTo = heir;
    it.hasArrived = false;
    new Delivery(activation, it, heir, askAgain).askForRoom();
    return true;
  }

  /** To one successor. It is given up when that is no longer the activation's. */
  private final class Delivery {
    private final Activation activation;
    private final Inheritance inheritance;
    private final Succession heir;
    private final Runnable then;
    private final long began = entityHost.rpc.now();

    Delivery(Activation activation, Inheritance inheritance, Succession heir, Runnable then) {
      this.activation = activation;
      this.inheritance = inheritance;
      this.heir = heir;
      this.then = then;
    }

    void askForRoom() {
      if (activation.succession != heir) {
        return;
      }
      boolean isShort =
          entityHost.isClosing() || (heir instanceof EntityHandoff it && it.isNextOwnerClosing);
      Duration patience = isShort ? NamesTiming.FOR_ROOM_IN_A_CLOSE : NamesTiming.FOR_ROOM;
      boolean takesLess = entityHost.rpc.now() - began >= patience.toNanos();
      var request =
          new NamesQuestion.MakeRoom(activation.name(), inheritance.estate.bytes(), takesLess);
      entityHost.rpc.ask(node(), request, answer -> onAnswer(answer, takesLess));
    }

    private void onAnswer(NamesAnswer answer, boolean wasLast) {
      if (activation.succession != heir) {
        return;
      }
      if (answer instanceof NamesAnswer.Room(long bytes)) {
        inheritance.estate.giveTo(node(), successor(), bytes, this::onArrived);
      } else if (wasLast) {
        var _ = giveUp(activation);
        onArrived();
      } else {
        entityHost.rpc.after(NamesTiming.SUCCESSOR, this::askForRoom);
      }
    }

    private void onArrived() {
      if (activation.succession == heir) {
        inheritance.hasArrived = true;
        then.run();
      }
    }

    private NodeId node() {
      return heir instanceof EntityHandoff remote ? remote.nextOwner : entityHost.rpc.self();
    }

    private long successor() {
      return switch (heir) {
        case Successor local -> local.number();
        case EntityHandoff remote -> remote.successor;
      };
    }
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
