package dev.troupe.cluster.simulation.processes;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One message to one receiver, and what has become of it. */
final class Send {
  /** Rises with each send of any process. */
  final int id;

  final Participant sender;
  final Target target;
  final long sentAt;

  /** The watches between the two ends that were there before it. Each must fire if it is lost. */
  final List<Watch> watches;

  /** The process that has seen it, and has either handled or postponed it. */
  @Nullable Participant arrivedAt;

  /** If it went to several at once, all of those sends. The note has the id of the first. */
  List<Send> fanOut = List.of();

  /** The {@link Holdups} of its two ends before it was sent. */
  long heldBefore;

  long targetHeldBefore;

  boolean isCall;
  boolean handled;
  long handledAt;
  boolean undelivered;

  /** Whether it is a call whose caller waits for the reply, and has not had it. */
  boolean unanswered;

  Send(int id, Participant sender, Target target, long sentAt, List<Watch> watches) {
    this.id = id;
    this.sender = sender;
    this.target = target;
    this.sentAt = sentAt;
    this.watches = watches;
  }

  Send copyFor(Participant receiver) {
    var wanted = new Target.ByPid(receiver);
    return fanOut.stream().filter(copy -> copy.target.equals(wanted)).findFirst().orElse(this);
  }

  @Override
  public String toString() {
    return "message %d, sent at %d ms by %s to %s"
        .formatted(id, sentAt / 1_000_000, sender, target);
  }
}
