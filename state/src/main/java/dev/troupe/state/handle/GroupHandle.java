package dev.troupe.state.handle;

import dev.troupe.process.Bytes;
import dev.troupe.process.Pid;
import dev.troupe.state.ProcessGroup;
import dev.troupe.state.Write;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.write.Mutation;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Presence without metadata. */
final class GroupHandle<M> extends ElementsHandle<Pid<M>> implements ProcessGroup<M> {
  private final Map<ValueLocation, Audience<?>> audiences;

  GroupHandle(ValueLocation location, Map<ValueLocation, Audience<?>> audiences) {
    super(location);
    this.audiences = audiences;
  }

  @Override
  public Write join(Pid<? super M> local) {
    return location.write(
        new Mutation.Track(
            location.key(), location.place(), location.requireLocal(local), Bytes.EMPTY));
  }

  @Override
  public Write leave(Pid<? super M> local) {
    return location.write(
        new Mutation.Untrack(location.key(), location.place(), location.requireLocal(local)));
  }

  @Override
  @SuppressWarnings("unchecked") // A location includes its type.
  public CompletableFuture<Integer> publish(M message) {
    // A message that must wait is sent by a worker, so a dead publisher has to be refused here.
    var _ = location.gateway().processes().asCaller(_ -> message);
    while (true) {
      var audience = (Audience<M>) audiences.computeIfAbsent(location, _ -> new Audience<>(this));
      CompletableFuture<Integer> published = audience.publish(message);
      if (published != null) {
        return published;
      }
      forget(audience);
    }
  }

  void forget(Audience<M> audience) {
    audiences.remove(location, audience);
  }

  @Override
  @SuppressWarnings("unchecked") // Only processes that accept M can join.
  Pid<M> element(Row row) {
    return (Pid<M>) location.owner(row);
  }
}
