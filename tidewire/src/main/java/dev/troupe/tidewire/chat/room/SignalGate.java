package dev.troupe.tidewire.chat.room;

import dev.troupe.process.Context;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.Signal;
import dev.troupe.tidewire.stays.Version;
import dev.troupe.topics.Gatekeeper;
import dev.troupe.topics.Publisher;
import dev.troupe.topics.Reviser;
import dev.troupe.topics.Ticket;
import java.util.Objects;

/** Has a member's signal pass a {@link Doorway}, as its posts do, where the signals are ordered. */
public final class SignalGate implements Gatekeeper<Signal> {
  private record OfAMember(Post post, Standing standing, Ticket ticket) implements Room.Text {}

  private final Publisher<Signal> topic;
  private final Doorway doorway;

  public SignalGate(Context<?> self, Publisher<Signal> topic, Room.Parts parts) {
    this.topic = topic;
    doorway = new Doorway(self, topic, parts, parts.node().nanoTime(), this::enter, _ -> {});
  }

  @Override
  public void onRequest(Signal signal, Ticket ticket) {
    if (signal.isRemoval()) {
      doorway.doubt(signal.author());
      topic.reject(ticket, Reviser.GONE.why());
    } else if (signal.member() instanceof Version member) {
      var standing = new Standing(signal.author(), member, signal.foundAt());
      doorway.add(new OfAMember(new Post(signal.author(), "", signal.data(), 0), standing, ticket));
    } else {
      topic.publish(signal, ticket);
    }
  }

  private void enter(Room.Text text, Ticket ticket) {
    topic.publish(new Signal(text.user(), Objects.requireNonNull(text.post().data())), ticket);
  }
}
