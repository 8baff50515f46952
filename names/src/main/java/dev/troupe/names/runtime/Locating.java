package dev.troupe.names.runtime;

import dev.troupe.names.Placement;
import dev.troupe.process.NodeId;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One request to {@link NamesService#locate}, while it is on the {@link WaitingList}. */
final class Locating implements WaitingList.Waiter {
  private final Desk desk;
  private final String name;
  private final Placement placement;
  private final @Nullable NodeId likely;
  private final Desk.Request<Optional<NodeId>> request;

  Locating(
      Desk desk,
      String name,
      Placement placement,
      @Nullable NodeId likely,
      Desk.Request<Optional<NodeId>> request) {
    this.desk = desk;
    this.name = name;
    this.placement = placement;
    this.likely = likely;
    this.request = request;
  }

  @Override
  public void seek(Consumer<Boolean> done) {
    Consumer<Optional<NodeId>> then =
        holder -> {
          if (holder.isPresent()) {
            request.succeed(holder);
          }
          done.accept(holder.isEmpty());
        };
    desk.post(() -> desk.protocol.seeker.locate(name, placement, likely, then));
  }

  @Override
  public void giveUp() {
    request.succeed(Optional.empty());
  }
}
