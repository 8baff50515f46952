package dev.troupe.state.write;

import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Member;
import dev.troupe.process.Bytes;
import dev.troupe.state.WriteOutcome;
import dev.troupe.state.crdt.Delta;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.message.WriteUrgency;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** One delta on its way to three disks, and the nodes that it was sent to. */
final class DeltaDelivery {
  enum Status {
    AWAITED,
    /** It may still answer, but another node is being asked. */
    SLOW,
    STORED,
    FAILED,
    CLASHED
  }

  static final class Copy {
    final DeltaDelivery delivery;
    final Member node;
    Status status = Status.AWAITED;
    long sentAt;
    WriteUrgency urgency = WriteUrgency.NOW;

    /** The encoded dots that the delta's rows displaced on that node. */
    Bytes displaced = Bytes.EMPTY;

    /** False for the copy that the writer keeps only so that it can observe its own write. */
    boolean counts = true;

    /** Whether the node was a home when this was sent. */
    boolean isAtHome;

    /** Whether the node, unless it is a home, has been asked to tell everybody of this copy. */
    boolean isAnnounced;

    /**
     * Whether the node had stored it before it was sent again for that, and has not failed since.
     */
    boolean wasStored;

    Copy(DeltaDelivery delivery, Member node) {
      this.delivery = delivery;
      this.node = node;
    }

    boolean isHopeful() {
      return counts && (status == Status.AWAITED || status == Status.STORED);
    }
  }

  final Delta delta;
  final long deadline;
  final BiConsumer<WriteOutcome, Dots> done;
  final List<Copy> copies = new ArrayList<>(Group.HOMES);
  boolean checked;
  boolean ended;
  boolean isPaced;

  /** Whether it may be acknowledged without a home. */
  boolean isStranded;

  /** How many deliveries this node began before it. */
  long number;

  /** Of the copies that are sent now. */
  WriteUrgency urgency = WriteUrgency.NOW;

  /** Why it is refused, if every node declines it. */
  String clash = "";

  DeltaDelivery(Delta delta, boolean checked, long deadline, BiConsumer<WriteOutcome, Dots> done) {
    this.delta = delta;
    this.checked = checked;
    this.deadline = deadline;
    this.done = done;
  }

  /** There is at most one for each name, so copies are always on distinct nodes. */
  @Nullable Copy copyAt(String name) {
    for (Copy copy : copies) {
      if (copy.node.name().equals(name)) {
        return copy;
      }
    }
    return null;
  }

  int count(Status status) {
    int count = 0;
    for (Copy copy : copies) {
      count += copy.counts && copy.status == status ? 1 : 0;
    }
    return count;
  }

  /** How many nodes have synced it, whether or not they have yet to announce that. */
  int onDisks() {
    int count = 0;
    for (Copy copy : copies) {
      count += copy.counts && (copy.status == Status.STORED || copy.wasStored) ? 1 : 0;
    }
    return count;
  }

  /** The earlier rows that the delta's have displaced on any node. */
  Dots displaced() {
    var dots = new Dots();
    for (Copy copy : copies) {
      if (copy.displaced.length() > 0) {
        dots.addAll(Dots.decode(copy.displaced));
      }
    }
    return dots;
  }

  /** Whether a home has stored it, or else may be expected to. */
  boolean isAtHome(boolean orSoon) {
    for (Copy copy : copies) {
      if (copy.isAtHome && (orSoon ? copy.isHopeful() : copy.status == Status.STORED)) {
        return true;
      }
    }
    return false;
  }

  int hopeful() {
    return count(Status.AWAITED) + count(Status.STORED);
  }
}
