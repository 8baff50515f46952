package dev.troupe.names.runtime;

import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.directory.LookupResult;
import dev.troupe.names.keeping.SearchUrgency;
import dev.troupe.names.resource.NameRules;
import dev.troupe.names.route.Routes;
import dev.troupe.names.wire.Keys;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.AfterOwnEnd;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.Caller;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A kept process, running or not. */
final class KeptHandle<M> extends AbstractHandle<M> implements Kept<M> {
  KeptHandle(Finder finder, Routes routes, String id) {
    super(finder, routes, NameRules.checked("An id", id));
  }

  @Override
  public String kindName() {
    return Keys.kind(name());
  }

  @Override
  public CompletableFuture<Pid<M>> start() {
    return start(finder.placementOfKind().apply(Keys.kind(name())));
  }

  @Override
  public CompletableFuture<Pid<M>> start(Placement placement) {
    Objects.requireNonNull(placement, "placement");
    return request(
        request ->
            protocol()
                .locator
                .start(
                    name(),
                    placement,
                    lookupResult -> {
                      if (lookupResult instanceof LookupResult.Found found) {
                        request.succeed(finder.pid(found));
                      } else {
                        fail(request, "start", Finder.reasonOf(lookupResult));
                      }
                    }));
  }

  @Override
  public CompletableFuture<Pid<M>> reach() {
    Pid<M> cached = cachedHolder();
    if (cached != null) {
      return CompletableFuture.completedFuture(cached);
    }
    SearchUrgency urgency = SearchUrgency.ofCaller();
    Placement placement = finder.placementOfKind().apply(Keys.kind(name()));
    Pid<?> caller = Caller.currentProcess();
    BooleanSupplier hasLeft = () -> caller instanceof AnyPid<?> pid && pid.hasEndedAbnormally();
    return request(
        urgency != SearchUrgency.RECOVERY,
        request -> {
          var waiter = new Reaches.Waiter(hasLeft, found -> onReached(found, hasLeft, request));
          finder.reaches().add(name(), placement, urgency, waiter);
        });
  }

  @Override
  public CompletableFuture<Boolean> moveTo(String node) {
    Objects.requireNonNull(node, "node");
    return yesOrNo("move", AfterOwnEnd::of, then -> protocol().locator.move(name(), node, then));
  }

  /** An earlier message or monitor that the stop had overtaken would start the process again. */
  @Override
  public CompletableFuture<Boolean> stop() {
    CompletableFuture<?> earlier = whenStopIsDue();
    return yesOrNo(
        "stop",
        AfterOwnEnd::ofItsStop,
        then -> after(earlier, () -> protocol().locator.stop(name(), then)));
  }

  /** From within the protocol. */
  private void after(CompletableFuture<?> earlier, Runnable task) {
    if (earlier.isDone()) {
      task.run();
    } else {
      var _ = earlier.thenRun(() -> finder.client().post(task));
    }
  }

  /** Both requests end the process, which may be the very one that is asking. */
  private CompletableFuture<Boolean> yesOrNo(
      String action,
      BiFunction<Pid<?>, CompletableFuture<Boolean>, CompletableFuture<Boolean>> ifOwn,
      Consumer<Consumer<Optional<Boolean>>> retryLoop) {
    CompletableFuture<Boolean> result =
        request(
            request ->
                retryLoop.accept(
                    answer ->
                        answer.ifPresentOrElse(
                            request::succeed, () -> fail(request, action, Reason.NO_CONNECTION))));
    return Caller.currentProcess() instanceof AnyPid<?> caller && isHeldBy(caller)
        ? ifOwn.apply(caller, result)
        : result;
  }

  private void fail(NamesClient.Request<?> request, String action, Reason reason) {
    request.fail(
        ("The %s of %s was not confirmed: %s. It needs a majority of %s, a node that hosts its kind,"
                + " and shared state that takes writes")
            .formatted(action, this, reason, replicaGroup()),
        reason);
  }

  private void onReached(
      LookupResult lookupResult, BooleanSupplier hasLeft, NamesClient.Request<Pid<M>> request) {
    Reason reason = Finder.reasonOf(lookupResult);
    switch (lookupResult) {
      case LookupResult.Found found -> request.succeed(finder.pid(found));
      case LookupResult.Leaving(var found) -> request.succeed(finder.pid(found));
      case LookupResult.Unsure _ when hasLeft.getAsBoolean() ->
          request.fail("The process that wanted to reach " + this + " has died; ask again", reason);
      case LookupResult.Unsure _ ->
          request.fail(this + " has been out of reach for a minute; try again", reason);
      default -> request.fail(this + " is not running: " + reason, reason);
    }
  }
}
