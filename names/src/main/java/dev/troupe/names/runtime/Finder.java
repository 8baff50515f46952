package dev.troupe.names.runtime;

import dev.troupe.names.Placement;
import dev.troupe.names.directory.LookupResult;
import dev.troupe.names.keeping.EntityLocator;
import dev.troupe.names.route.NameResolver;
import dev.troupe.names.rpc.NamesTiming;
import dev.troupe.names.wire.Keys;
import dev.troupe.names.wire.NamesAnswer;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.WorkClass;
import dev.troupe.process.spi.AnyPid;
import java.time.Duration;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;

/** Answers the routes' questions from the protocol, and turns its lookup results into pids. */
record Finder(
    NamesClient client,
    Reaches reaches,
    BiFunction<NodeId, Long, Pid<?>> pids,
    Function<String, Placement> placementOfKind)
    implements NameResolver {

  /** What a watcher is told of a lookup result that found no process. */
  static Reason reasonOf(LookupResult lookupResult) {
    return switch (lookupResult) {
      case LookupResult.GivenUp givenUp -> new NamesAnswer.GivenUp(givenUp.reason()).toReason();
      case LookupResult.Unsure _ -> Reason.NO_CONNECTION;
      case LookupResult.Vacant _,
          LookupResult.Busy _,
          LookupResult.Dormant _,
          LookupResult.Found _,
          LookupResult.Reported _,
          LookupResult.Leaving _ ->
          Reason.NO_PROCESS;
    };
  }

  @SuppressWarnings("unchecked") // Names are untyped between nodes, as pids are.
  <M> Pid<M> pid(LookupResult.Found found) {
    return (Pid<M>) pids.apply(found.node(), found.process());
  }

  @Override
  public void resolve(String name, Duration patience, Search search) {
    Consumer<LookupResult> then =
        lookupResult -> {
          if (lookupResult instanceof LookupResult.Found holder) {
            search.onFound(pid(holder));
          } else if (lookupResult instanceof LookupResult.Leaving(var holder)) {
            search.onLeaving(pid(holder));
          } else {
            search.onFailed(reasonOf(lookupResult));
          }
        };
    EntityLocator locator = client.protocol.locator;
    if (client.isClosed()) {
      search.onFailed(Reason.SHUTDOWN);
    } else if (Keys.isKept(name)) {
      Placement placement = placementOfKind.apply(Keys.kind(name));
      boolean isLive = WorkClass.current() == WorkClass.LIVE;
      client.post(
          () ->
              locator.use(
                  name,
                  placement,
                  isLive,
                  patience,
                  search::isAbandoned,
                  search::onOutOfReach,
                  then));
    } else {
      client.post(() -> locator.findInReach(name, patience, search::onOutOfReach, then));
    }
  }

  @Override
  public void findHere(String name, Consumer<Pid<?>> then) {
    NodeId self = client.engine.id();
    client.post(
        () -> {
          if (client.protocol.directory.confirm(self, name, true)
              instanceof NamesAnswer.Here(long process)) {
            then.accept(pids.apply(self, process));
          }
        });
  }

  @Override
  public AnyPid<?> anyPidOn(NodeId node) {
    return AnyPid.of(pids.apply(node, 0L));
  }

  @Override
  public void hurry(String name) {
    client.post(() -> client.protocol.locator.hurry(name));
  }

  @Override
  public Duration patience(String name) {
    return Keys.isKept(name) ? NamesTiming.ENTITY_LOOK_UP : NamesTiming.REGISTERED_LOOK_UP;
  }
}
