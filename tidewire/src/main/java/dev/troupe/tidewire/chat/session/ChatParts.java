package dev.troupe.tidewire.chat.session;

import dev.troupe.node.Node;
import dev.troupe.tidewire.chat.Hooks;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.Signal;
import dev.troupe.tidewire.chat.closure.Closers;
import dev.troupe.tidewire.chat.closure.Closures;
import dev.troupe.tidewire.chat.forwarder.Forwarders;
import dev.troupe.tidewire.chat.forwarder.SignInQueue;
import dev.troupe.tidewire.chat.member.Enrolments;
import dev.troupe.tidewire.chat.member.MemberLists;
import dev.troupe.tidewire.chat.presence.Attendance;
import dev.troupe.tidewire.chat.presence.Disconnections;
import dev.troupe.tidewire.chat.presence.Witnesses;
import dev.troupe.tidewire.chat.room.Corrections;
import dev.troupe.tidewire.chat.room.Moderator;
import dev.troupe.tidewire.chat.room.Room;
import dev.troupe.tidewire.conversation.Conversations;
import dev.troupe.tidewire.conversation.ReadMarks;
import dev.troupe.tidewire.conversion.Conversion;
import dev.troupe.tidewire.lease.Leases;
import dev.troupe.tidewire.membership.Memberships;
import dev.troupe.tidewire.membership.Reachability;
import dev.troupe.topics.EntityTopics;
import dev.troupe.topics.History;
import dev.troupe.topics.Position;
import dev.troupe.topics.Topics;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The parts of one node's chat, which all its sessions share. */
public record ChatParts(
    Node node,
    Hooks hooks,
    boolean keepsPosts,
    EntityTopics<Room.Command, Post> rooms,
    Moderator moderator,
    Corrections corrections,
    Topics<Signal> signals,
    Memberships memberships,
    Conversion conversion,
    Enrolments enrolments,
    MemberLists memberLists,
    Forwarders forwarders,
    SignInQueue signIns,
    Guard guard,
    Attendance attendance,
    Witnesses witnesses,
    Disconnections disconnections,
    Closures closures,
    Closers closers,
    ReadMarks readMarks,
    Receipts receipts,
    MarkReviews markReviews,
    Conversations<Post> conversations,
    WaitingPages waitingPages,
    WatchBudget watchBudget) {

  public long nanoTime() {
    return node.nanoTime();
  }

  /** A page of a room's earlier posts as they now stand. */
  public CompletableFuture<History<Post>> history(
      String room, @Nullable Position before, int count, @Nullable Position joinedAt) {
    PostSearch.Pages pages = (until, events) -> events(room, until, events, joinedAt);
    return new PostSearch(pages, bareStretchesOf(room), count).before(before);
  }

  public BareStretches bareStretchesOf(String room) {
    return new BareStretches(node.state(), room);
  }

  /** The same with the notices. */
  CompletableFuture<History<Post>> events(
      String room, @Nullable Position before, int count, @Nullable Position joinedAt) {
    return rooms
        .get(room)
        .history(before, count, joinedAt)
        .exceptionallyCompose(Scrollback::lostIfWithheld);
  }

  boolean isOverloaded() {
    return node.admission().isShedding();
  }

  /** Whether the node's queues take the time that a session's own patience would need. */
  boolean isBehind() {
    return isOverloaded() || node.lateness().backlog().toSeconds() >= 1;
  }

  public boolean reachesMostNodes() {
    return 2 * nodesInReach() > nodes();
  }

  boolean reachesAllNodes() {
    return nodesInReach() >= nodes();
  }

  private int nodesInReach() {
    return Reachability.servingFor(node).size();
  }

  private int nodes() {
    return node.cluster().view().map(view -> view.members().size()).orElse(1);
  }

  public Leases leases() {
    return memberships.leases();
  }
}
