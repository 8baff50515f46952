package dev.troupe.names.runtime;

import dev.troupe.names.Placement;
import dev.troupe.names.directory.Sighting;
import dev.troupe.names.keeping.Seeker;
import dev.troupe.names.route.Resolver;
import dev.troupe.names.site.Timeouts;
import dev.troupe.names.wire.Answer;
import dev.troupe.names.wire.Keys;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.WorkClass;
import java.time.Duration;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;

/** Answers the routes' questions from the protocol, and turns its sightings into pids. */
record Finder(
    Desk desk,
    Reaches reaches,
    BiFunction<NodeId, Long, Pid<?>> pids,
    Function<String, Placement> placementOfKind)
    implements Resolver {

  /** What a watcher is told of a sighting that found no process. */
  static Reason reasonOf(Sighting sighting) {
    return switch (sighting) {
      case Sighting.GivenUp givenUp -> new Answer.GivenUp(givenUp.reason()).toReason();
      case Sighting.Unsure _ -> Reason.NO_CONNECTION;
      case Sighting.Vacant _,
          Sighting.Busy _,
          Sighting.Dormant _,
          Sighting.Found _,
          Sighting.Reported _,
          Sighting.Leaving _ ->
          Reason.NO_PROCESS;
    };
  }

  @SuppressWarnings("unchecked") // Names are untyped between nodes, as pids are.
  <M> Pid<M> pid(Sighting.Found found) {
    return (Pid<M>) pids.apply(found.node(), found.process());
  }

  @Override
  public void resolve(String name, Duration patience, Search search) {
    Consumer<Sighting> then =
        sighting -> {
          if (sighting instanceof Sighting.Found holder) {
            search.onFound(pid(holder));
          } else if (sighting instanceof Sighting.Leaving(var holder)) {
            search.onLeaving(pid(holder));
          } else {
            search.onFailed(reasonOf(sighting));
          }
        };
    Seeker seeker = desk.protocol.seeker;
    if (desk.isClosed()) {
      search.onFailed(Reason.SHUTDOWN);
    } else if (Keys.isKept(name)) {
      Placement placement = placementOfKind.apply(Keys.kind(name));
      boolean isLive = WorkClass.current() == WorkClass.LIVE;
      desk.post(
          () ->
              seeker.use(
                  name,
                  placement,
                  isLive,
                  patience,
                  search::isAbandoned,
                  search::onOutOfReach,
                  then));
    } else {
      desk.post(() -> seeker.findInReach(name, patience, search::onOutOfReach, then));
    }
  }

  @Override
  public void hurry(String name) {
    desk.post(() -> desk.protocol.seeker.hurry(name));
  }

  @Override
  public Duration patience(String name) {
    return Keys.isKept(name) ? Timeouts.ENTITY_LOOK_UP : Timeouts.REGISTERED_LOOK_UP;
  }
}
