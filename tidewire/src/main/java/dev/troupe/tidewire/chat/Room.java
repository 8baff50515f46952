package dev.troupe.tidewire.chat;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.topics.Publisher;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Ticket;

/** Puts a room's posts in order. It keeps nothing, so it may crash, move or be passivated. */
record Room(Publisher<Post> topic, Hooks hooks) implements Behavior<Room.Publish> {
  /** A post whose session has found its author to be a member. */
  record Publish(Post post, Ticket ticket) {}

  @Override
  public void onMessage(Context<Publish> self, Publish request) {
    Post post = request.post();
    if (!hooks.mayPost(topic.id(), post)) {
      topic.reject(request.ticket(), "forbidden");
    } else if (topic.publish(post, request.ticket()) instanceof Receipt.Accepted accepted
        && !accepted.repeat()) {
      hooks.onPublished(topic.id(), accepted.position(), post);
    }
  }
}
