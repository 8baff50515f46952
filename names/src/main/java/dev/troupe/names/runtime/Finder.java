package dev.troupe.names.runtime;

import dev.troupe.names.Placement;
import dev.troupe.names.directory.Sighting;
import dev.troupe.names.route.Resolver;
import dev.troupe.names.wire.Answer;
import dev.troupe.names.wire.Keys;
import dev.troupe.names.wire.Question;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Answers the routes' questions from the protocol, and turns its sightings into pids. */
record Finder(
    Desk desk,
    WaitingList waitingList,
    BiFunction<NodeId, Long, Pid<?>> pids,
    Function<String, Placement> placementOfKind)
    implements Resolver {
  /** What a watcher is told of a sighting that found no process. */
  static Reason reasonOf(Sighting sighting) {
    return switch (sighting) {
      case Sighting.GivenUp givenUp -> new Reason.Shutdown("given up after " + givenUp.reason());
      case Sighting.Unsure _ -> Reason.NO_CONNECTION;
      case Sighting.Vacant _, Sighting.Busy _, Sighting.Found _ -> Reason.NO_PROCESS;
    };
  }

  @SuppressWarnings("unchecked") // Names are untyped between nodes, as pids are.
  <M> Pid<M> pid(Sighting.Found found) {
    return (Pid<M>) pids.apply(found.node(), found.process());
  }

  @Override
  public void resolve(String name, Consumer<Pid<?>> found, Consumer<Reason> failed) {
    Consumer<Sighting> then =
        sighting -> {
          if (sighting instanceof Sighting.Found holder) {
            found.accept(pid(holder));
          } else {
            failed.accept(reasonOf(sighting));
          }
        };
    if (desk.isClosed()) {
      failed.accept(Reason.SHUTDOWN);
    } else if (Keys.isKept(name)) {
      Placement placement = placementOfKind.apply(Keys.kind(name));
      desk.post(() -> desk.protocol.seeker.use(name, placement, then));
    } else {
      desk.post(() -> desk.protocol.seeker.find(name, true, then));
    }
  }

  @Override
  public CompletableFuture<Boolean> isHeldOn(NodeId node, String name) {
    return desk.request(
        request ->
            desk.protocol.site.ask(
                node,
                new Question.Confirm(name, false),
                answer -> request.succeed(answer instanceof Answer.Here)));
  }

  @Override
  public CompletableFuture<Boolean> mayBeHeld(String name) {
    return desk.request(
        request ->
            desk.protocol.seeker.find(
                name,
                false,
                sighting ->
                    request.succeed(
                        sighting instanceof Sighting.Found
                            || sighting instanceof Sighting.Unsure)));
  }

  @Override
  public boolean mayHold(Pid<?> local, Predicate<String> name) {
    return desk.engine.attachmentsOf(local).stream()
        .anyMatch(attachment -> attachment instanceof Tenure tenure && name.test(tenure.name));
  }
}
