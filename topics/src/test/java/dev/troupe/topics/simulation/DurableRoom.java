package dev.troupe.topics.simulation;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.log.Saved;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.topics.Position;
import dev.troupe.topics.Publisher;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Ticket;
import org.jspecify.annotations.Nullable;

/**
 * One start of an entity with a durable topic.
 *
 * @param count if not null, the handler that publishes a post saves its offset here. So the two
 *     must agree, whatever fails.
 */
record DurableRoom(
    Simulation simulation,
    Publications publications,
    Publisher<Post> publisher,
    @Nullable Saved<Long> count)
    implements Behavior<Room.Request> {
  @Override
  public void onMessage(Context<Room.Request> self, Room.Request request) {
    switch (request) {
      case Room.Say(Post post, Ticket ticket) when post.text().equals(Room.FORBIDDEN) ->
          publisher.reject(ticket, Room.FORBIDDEN);
      case Room.Say(Post post, Ticket ticket) -> {
        if (publisher.publish(post, ticket) instanceof Receipt.Accepted accepted
            && !accepted.repeat()) {
          onPublished(self, post, accepted.position());
        }
      }
      case Room.Announce(Post post) -> onPublished(self, post, publisher.publish(post));
      case Room.Crash _ -> {
        if (count != null) {
          publisher.publish(new Post("of a handler that throws", 0, ""));
          if (simulation.random().nextBoolean()) {
            var _ = count.save(-1L);
          }
        }
        throw new IllegalStateException("a crash that the test has asked for");
      }
    }
  }

  private void onPublished(Context<Room.Request> self, Post post, Position position) {
    if (count != null) {
      long saved = count.get();
      simulation.guard(
          () ->
              check(
                  position.offset() == saved + 1,
                  "%s publishes at %s, but has saved %d",
                  publications.name,
                  position,
                  saved));
      var _ = count.save(position.offset());
    }
    // A move waits for a callback, and must wait for the post without one too.
    if (simulation.random().nextInt(4) == 0) {
      self.onComplete(
          publisher.whenDurable(),
          stored ->
              simulation.guard(() -> publications.onSeen(publications.attemptOf(post), stored)),
          _ -> {});
    }
  }
}
