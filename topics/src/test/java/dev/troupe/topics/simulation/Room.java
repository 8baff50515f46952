package dev.troupe.topics.simulation;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.topics.Publisher;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Ticket;
import org.jspecify.annotations.Nullable;

/** One start of an entity. It publishes what it is asked to, and reports that to the checks. */
final class Room implements Behavior<Room.Request> {
  /** The text of a post that it rejects. */
  static final String FORBIDDEN = "forbidden";

  /** What an entity is sent. */
  sealed interface Request {}

  /** Asks for a post to be published. */
  record Say(Post post, Ticket ticket) implements Request {}

  /** Has the entity publish a post as its own, without a receipt. */
  record Announce(Post post) implements Request {}

  /** Has it throw. */
  record Crash() implements Request {}

  final SimulatedNode node;
  private final Simulation simulation;
  private final Publications publications;
  private final Publisher<Post> publisher;
  private @Nullable Pid<Request> pid;

  Room(
      Simulation simulation,
      SimulatedNode node,
      Publications publications,
      Publisher<Post> publisher) {
    this.simulation = simulation;
    this.node = node;
    this.publications = publications;
    this.publisher = publisher;
  }

  /** Whether it runs, or did until its node stopped. */
  boolean hasNotEnded() {
    return pid != null && TopicsNode.of(node).processes().isAlive(pid);
  }

  @Override
  public void onStart(Context<Request> self) {
    pid = self.pid();
    simulation.count("entities started");
  }

  @Override
  public void onMessage(Context<Request> self, Request request) {
    switch (request) {
      case Say(Post post, Ticket ticket) when post.text().equals(FORBIDDEN) ->
          publisher.reject(ticket, FORBIDDEN);
      case Say(Post post, Ticket ticket) -> {
        if (publisher.publish(post, ticket) instanceof Receipt.Accepted accepted
            && !accepted.repeat()) {
          simulation.guard(
              () ->
                  publications.onPublishedBy(
                      this, publications.attemptOf(post), accepted.position()));
        }
      }
      case Announce(Post post) -> {
        var position = publisher.publish(post);
        simulation.guard(
            () -> publications.onPublishedBy(this, publications.attemptOf(post), position));
      }
      case Crash _ -> throw new IllegalStateException("a crash that the test has asked for");
    }
  }
}
