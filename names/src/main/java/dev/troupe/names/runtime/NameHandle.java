package dev.troupe.names.runtime;

import dev.troupe.names.Name;
import dev.troupe.names.Registration;
import dev.troupe.names.directory.LookupResult;
import dev.troupe.names.resource.NameRules;
import dev.troupe.names.route.Routes;
import dev.troupe.process.Pid;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A name that processes register. */
final class NameHandle<M> extends AbstractHandle<M> implements Name<M> {
  NameHandle(Finder finder, Routes routes, String text) {
    super(finder, routes, NameRules.checked("A name", text));
  }

  @Override
  public String text() {
    return id();
  }

  @Override
  public CompletableFuture<Registration<M>> register(Pid<? super M> local) {
    requireLocal(local);
    var registrant = new Registrant(finder.client(), name(), local);
    return request(
        request -> {
          engine().attach(local, registrant);
          registrant.apply(rival -> report(local, rival, request));
        });
  }

  @Override
  public CompletableFuture<Boolean> unregister(Pid<?> local) {
    requireLocal(local);
    return request(
        request -> protocol().registrar.unregister(name(), local.number(), request::succeed));
  }

  private void report(
      Pid<?> local, Optional<LookupResult> rival, NamesClient.Request<Registration<M>> request) {
    if (rival.isEmpty()) {
      request.succeed(new Registration.Held<>());
    } else if (rival.get() instanceof LookupResult.Found found) {
      Pid<M> holder = finder.pid(found);
      request.succeed(
          holder.equals(local) ? new Registration.Held<>() : new Registration.Taken<>(holder));
    } else if (engine().isAlive(local)) {
      request.succeed(new Registration.NoMajority<>());
    } else {
      request.fail(new IllegalStateException(local + " died before it could get " + this));
    }
  }
}
