package dev.troupe.tidewire.chat;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import dev.troupe.tidewire.chat.Notice.Answer;
import dev.troupe.tidewire.chat.Notice.Refusal;
import dev.troupe.tidewire.chat.Notice.Refused;
import dev.troupe.topics.Publisher;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Ticket;

/** Puts a room's posts in order. It keeps nothing, so it may crash, move or be passivated. */
record Room(Publisher<Post> topic, Hooks hooks) implements Behavior<Room.Publish> {
  /** A post whose session has found its author to be a member. */
  record Publish(Post post, Ticket ticket) {}

  /** What the client is told of its post. */
  static Answer answer(long tag, Receipt receipt) {
    return switch (receipt) {
      case Receipt.Accepted(var position, boolean repeat) ->
          new Notice.Accepted(tag, position, repeat);
      case Receipt.Overloaded(long millis) -> new Refused(tag, Refusal.OVERLOADED, millis);
      case Receipt.Rejected _ -> new Refused(tag, Refusal.FORBIDDEN);
      case Receipt.Unconfirmed _ -> new Notice.Unconfirmed(tag, Reason.TIMEOUT);
    };
  }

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
