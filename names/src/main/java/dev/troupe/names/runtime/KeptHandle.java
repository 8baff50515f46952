package dev.troupe.names.runtime;

import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.directory.Sighting;
import dev.troupe.names.route.Routes;
import dev.troupe.names.wire.Keys;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** A kept process, running or not. */
final class KeptHandle<M> extends Handle<M> implements Kept<M> {
  KeptHandle(Finder finder, Routes routes, String id) {
    super(finder, routes, checked("An id", id));
  }

  @Override
  public CompletableFuture<Pid<M>> start() {
    return start(finder.placementOfKind().apply(Keys.kind(name())));
  }

  @Override
  public CompletableFuture<Pid<M>> start(Placement placement) {
    Objects.requireNonNull(placement, "placement");
    return finder
        .desk()
        .request(
            request ->
                protocol()
                    .seeker
                    .start(
                        name(),
                        placement,
                        sighting -> {
                          if (sighting instanceof Sighting.Found found) {
                            request.succeed(finder.pid(found));
                          } else {
                            fail(request, "start", Finder.reasonOf(sighting));
                          }
                        }));
  }

  @Override
  public CompletableFuture<Boolean> stop() {
    return finder
        .desk()
        .request(
            request ->
                protocol()
                    .seeker
                    .stop(
                        name(),
                        wasRunning ->
                            wasRunning.ifPresentOrElse(
                                request::succeed,
                                () -> fail(request, "stop", Reason.NO_CONNECTION))));
  }

  private void fail(Desk.Request<?> request, String action, Reason reason) {
    request.fail(
        ("The %s of %s was not confirmed: %s. It needs a majority of %s, a node that hosts its kind,"
                + " and shared state that takes writes")
            .formatted(action, this, reason, replicaGroup()),
        reason);
  }
}
