package dev.troupe.state.handle;

import dev.troupe.process.Bytes;
import dev.troupe.process.Pid;
import dev.troupe.state.ProcessGroup;
import dev.troupe.state.Write;
import dev.troupe.state.fact.Row;
import dev.troupe.state.write.Mutation;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Presence without metadata. */
final class GroupHandle<M> extends ElementsHandle<Pid<M>> implements ProcessGroup<M> {
  private final Map<Site, Roster<?>> rosters;

  GroupHandle(Site site, Map<Site, Roster<?>> rosters) {
    super(site);
    this.rosters = rosters;
  }

  @Override
  public Write join(Pid<? super M> local) {
    return site.write(
        new Mutation.Track(site.key(), site.place(), site.requireLocal(local), Bytes.EMPTY));
  }

  @Override
  public Write leave(Pid<? super M> local) {
    return site.write(new Mutation.Untrack(site.key(), site.place(), site.requireLocal(local)));
  }

  @Override
  @SuppressWarnings("unchecked") // A site includes its type.
  public CompletableFuture<Integer> publish(M message) {
    while (true) {
      var roster = (Roster<M>) rosters.computeIfAbsent(site, _ -> new Roster<>(this));
      CompletableFuture<Integer> published = roster.publish(message);
      if (published != null) {
        return published;
      }
      forget(roster);
    }
  }

  void forget(Roster<M> roster) {
    rosters.remove(site, roster);
  }

  @Override
  @SuppressWarnings("unchecked") // Only processes that accept M can join.
  Pid<M> element(Row row) {
    return (Pid<M>) site.owner(row);
  }
}
