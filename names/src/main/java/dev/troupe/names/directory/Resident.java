package dev.troupe.names.directory;

import dev.troupe.names.lock.Hold;
import dev.troupe.names.lock.Memory;
import dev.troupe.names.wire.NamesAnswer;
import dev.troupe.process.NodeId;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A name that this node holds or is trying to get. There is one for each named process. */
public abstract class Resident implements Hold.Owner {
  private static final NodeId[] NOBODY = {};

  private final String name;
  @Nullable Hold hold;

  /** Null once the name has been won. */
  @Nullable Candidacy candidacy;

  /** Null unless answers to a recall are outstanding. */
  @Nullable Recall recall;

  private NodeId[] cachers = NOBODY;

  protected Resident(String name) {
    this.name = name;
  }

  /** The name is this node's. See {@link #onWon}. */
  protected abstract void onHeld(Memory memory, @Nullable NodeId previous);

  /** A claim has failed, and this is who was then found. Leave the directory, or it tries again. */
  protected abstract void onRival(LookupResult rival);

  /** The name could not be had in time. Leave the directory. */
  protected abstract void onNoMajority();

  /** What to tell those who ask for the holder, while the hold is valid. */
  protected abstract NamesAnswer whereabouts();

  /** False while senders must wait, although the process lives and holds the name. */
  protected boolean takesMessages() {
    return true;
  }

  /** Whether its next process takes mail already. */
  protected boolean hasSuccessor() {
    return false;
  }

  /** If this is a name that a kept process has registered, the name under which that is kept. */
  public @Nullable String keptName() {
    return null;
  }

  @Override
  public final String name() {
    return name;
  }

  /** The hold, once the name has been won. */
  public final Hold hold() {
    return Objects.requireNonNull(hold);
  }

  @Override
  public final void onWon(Memory memory, @Nullable NodeId previous) {
    Objects.requireNonNull(candidacy).withdraw();
    onHeld(memory, previous);
  }

  @Override
  public final void onRefused() {
    Objects.requireNonNull(candidacy).onRefused();
  }

  /** Notes a node that will send to the present process without asking again. */
  protected void addCacher(NodeId node) {
    if (!Arrays.asList(cachers).contains(node)) {
      cachers = Arrays.copyOf(cachers, cachers.length + 1);
      cachers[cachers.length - 1] = node;
    }
  }

  /** Forgets the cachers, and returns them. They watch the process, so they hear of its death. */
  protected final NodeId[] takeCachers() {
    NodeId[] taken = cachers;
    cachers = NOBODY;
    return taken;
  }
}
