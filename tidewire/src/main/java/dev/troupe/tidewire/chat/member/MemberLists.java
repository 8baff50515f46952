package dev.troupe.tidewire.chat.member;

import dev.troupe.process.NodeId;
import dev.troupe.state.Agreed;
import dev.troupe.state.SharedSet;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.membership.Memberships;
import dev.troupe.tidewire.membership.SharedReads;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Each room's members, in the shared set {@code members/ROOM}. That is an index of the users'
 * records, which their clerks keep. Thread-safe.
 */
public final class MemberLists {
  /** The homes of a room that many are joining may never agree. One of them then has to do. */
  private static final Duration FOR_AGREEMENT = Duration.ofSeconds(1);

  /** Thousands of requests may share one list, so a session makes its copy only to pass it on. */
  public record Members(List<String> first, int total, boolean isComplete, boolean hasMore) {
    Members(List<String> first, int total, boolean isComplete) {
      this(first, total, isComplete, total > first.size());
    }

    public Notice.Members toNotice(long tag) {
      return new Notice.Members(tag, first, total, isComplete, hasMore);
    }
  }

  final Memberships memberships;
  private final CompletableFuture<Void> backfilled = new CompletableFuture<>();
  private final SharedReads<Members> lists = new SharedReads<>(this::read);
  private volatile Set<NodeId> rebuiltWithout = Set.of();

  public MemberLists(Memberships memberships) {
    this.memberships = memberships;
  }

  public SharedSet<String> of(String room) {
    return memberships.membersOf(room);
  }

  /** See {@link Backfill}. No list is complete before. */
  public CompletableFuture<Void> backfilled() {
    return backfilled;
  }

  /** All lists were brought into line after these disks had gone, so none needs them. */
  void onRebuiltWithout(Set<NodeId> disks) {
    rebuiltWithout = disks;
  }

  public CompletableFuture<Members> list(String room) {
    return lists.of(room);
  }

  /** Once the homes have agreed, any of them has each change that was done before. */
  public CompletableFuture<Members> page(String room, @Nullable String after, int limit) {
    if (after == null && limit >= Chat.MAX_LISTED) {
      return list(room);
    }
    return list(room)
        .thenCompose(
            all ->
                (after == null ? of(room).page(limit) : of(room).page(after, limit))
                    .thenApply(
                        it -> new Members(it.items(), all.total(), all.isComplete(), it.more())));
  }

  private CompletableFuture<Members> read(String room) {
    boolean isWhole = backfilled.isDone();
    return of(room)
        .agreedExcerpt(Chat.MAX_LISTED, rebuiltWithout)
        .orTimeout(FOR_AGREEMENT.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionallyCompose(
            _ -> of(room).excerpt(Chat.MAX_LISTED).thenApply(all -> new Agreed<>(all, false)))
        .thenApply(
            all ->
                new Members(all.value().first(), all.value().size(), isWhole && all.byAllHomes()));
  }
}
