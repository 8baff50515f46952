package dev.troupe.names.runtime;

import dev.troupe.cluster.view.View;
import dev.troupe.names.Named;
import dev.troupe.names.directory.LookupResult;
import dev.troupe.names.protocol.NamesProtocol;
import dev.troupe.names.route.Route;
import dev.troupe.names.route.Routes;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.Caller;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** What registered names and kept processes have in common. */
abstract class AbstractHandle<M> extends Route<M> implements Named<M> {
  final Finder finder;

  AbstractHandle(Finder finder, Routes routes, String id) {
    super(routes, id);
    this.finder = finder;
  }

  @Override
  public final CompletableFuture<Optional<Pid<M>>> whereIs() {
    return request(
        request -> protocol().locator.find(name(), false, found -> report(found, request)));
  }

  @Override
  public final CompletableFuture<Long> fencingToken(Pid<?> holder) {
    requireLocal(holder);
    String problem = holder + " cannot show that it holds " + this;
    return request(
        request ->
            protocol()
                .directory
                .fence(
                    name(),
                    holder.number(),
                    token ->
                        token.ifPresentOrElse(
                            request::succeed, () -> request.fail(problem, Reason.NAME_LOST))));
  }

  @Override
  public final List<String> replicaGroup() {
    if (!protocol().rpc.hasView()) {
      return List.of();
    }
    View view = protocol().rpc.view();
    return view.group(view.shardOf(name())).seats();
  }

  /** Like {@link NamesClient#request}, for the application. A process that is dead is refused. */
  final <T> CompletableFuture<T> request(Consumer<NamesClient.Request<T>> task) {
    return request(true, task);
  }

  final <T> CompletableFuture<T> request(boolean live, Consumer<NamesClient.Request<T>> task) {
    return Caller.act(() -> finder.client().request(live, task));
  }

  final NamesProtocol protocol() {
    return finder.client().protocol;
  }

  final void requireLocal(Pid<?> pid) {
    if (!pid.node().equals(engine().id())) {
      throw new IllegalArgumentException(
          "%s is not on this node. Only its own node can speak for it about %s"
              .formatted(pid, this));
    }
  }

  private void report(LookupResult lookupResult, NamesClient.Request<Optional<Pid<M>>> request) {
    switch (lookupResult) {
      case LookupResult.Found found -> request.succeed(Optional.of(finder.pid(found)));
      case LookupResult.Unsure _ ->
          request.fail(
              "Too few of %s answered about %s, or its holder's node did not, or its next run is slow to start"
                  .formatted(replicaGroup(), this),
              Reason.NO_CONNECTION);
      default -> request.succeed(Optional.empty());
    }
  }
}
