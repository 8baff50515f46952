package dev.troupe.tidewire.chat.member;

import dev.troupe.node.Node;
import dev.troupe.tidewire.chat.Naming;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.Signal;
import dev.troupe.tidewire.chat.closure.Closures;
import dev.troupe.tidewire.chat.presence.Disconnections;
import dev.troupe.tidewire.chat.room.Room;
import dev.troupe.tidewire.membership.Memberships;
import dev.troupe.tidewire.stays.Version;
import dev.troupe.topics.EntityTopics;
import dev.troupe.topics.Position;
import dev.troupe.topics.Topics;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** What the changes of memberships on one node share, and how the deployment begins one. */
public record Enrolments(
    Node node,
    Memberships memberships,
    EntityTopics<Room.Command, Post> rooms,
    Topics<Signal> signals,
    ChangeQueue queue,
    Disconnections disconnections,
    Closures closures) {
  private static final Duration TO_FIND_THE_END = Duration.ofSeconds(1);

  /** The first wire version after that of 0.1.0. */
  private static final int FINALIZED_FROM = 10;

  /** False from the first start on a cluster of 0.1.0 until that upgrade is finalized. */
  public boolean isFinalized() {
    return node.cluster().view().stream().allMatch(it -> it.version() >= FINALIZED_FROM);
  }

  /** For a caller who shows by the result whether it still waits. */
  public CompletableFuture<Void> change(
      String user, String room, Enrolment.Kind kind, Duration patience) {
    CompletableFuture<Version> change =
        change(user, room, kind, new Enrolment.Sender.Waiting(), patience);
    var done = new CompletableFuture<Void>();
    var _ =
        change.whenComplete(
            (_, failure) -> {
              if (failure == null) {
                done.complete(null);
              } else {
                done.completeExceptionally(failure);
              }
            });
    var _ = done.whenComplete((_, _) -> change.cancel(false));
    return done;
  }

  public CompletableFuture<Version> change(
      String user, String room, Enrolment.Kind kind, Enrolment.Sender sender, Duration patience) {
    if (kind == Enrolment.Kind.LEAVE) {
      Naming.checkNames(user, room);
    } else {
      Naming.checkNewNames(user, room);
    }
    var done = new CompletableFuture<Version>();
    node.spawn(new Enrolment(this, user, room, kind, sender, done));
    return done.orTimeout(patience.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** The room's head. It fails soon if the room may be out of reach, and is not only slow. */
  public CompletableFuture<Position> findEnd(String room) {
    CompletableFuture<Position> head = rooms.get(room).head();
    return head.copy()
        .orTimeout(TO_FIND_THE_END.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionallyCompose(
            failure ->
                disconnections.hasANodeFallenSilent()
                    ? CompletableFuture.failedFuture(failure)
                    : head);
  }

  /** Call it before a change reads its room's head. */
  public void announce(String user) {
    if (queue.mayAnnounce()) {
      memberships.expect(user);
    }
  }
}
