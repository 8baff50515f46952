package dev.troupe.tidewire.chat.member;

import dev.troupe.process.HeapShare;
import dev.troupe.process.NodeId;
import dev.troupe.state.Agreed;
import dev.troupe.state.SharedSet;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.conversation.ListBudget;
import dev.troupe.tidewire.membership.Memberships;
import dev.troupe.tidewire.membership.SharedReads;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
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

    Members upTo(int limit) {
      return limit >= first.size()
          ? this
          : new Members(List.copyOf(first.subList(0, limit)), total, isComplete);
    }

    public Notice.Members toNotice(long tag) {
      return new Notice.Members(tag, first, total, isComplete, hasMore);
    }
  }

  /** The most that a name takes on its way from a home, as a row and as a text. */
  private static final int BYTES_OF_A_NAME = 768;

  final Memberships memberships;
  private final ListBudget laterPages =
      new ListBudget(
          Math.clamp(HeapShare.PAGES.bytes() / BYTES_OF_A_NAME, 4 * Chat.MAX_LISTED, 1 << 20));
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

  /** A page for the deployment, whose callers count as one. */
  public CompletableFuture<Members> page(String room, @Nullable String after, int limit) {
    return page("", room, after, limit);
  }

  /**
   * Once the homes have agreed, any of them has each change that was done before.
   *
   * @return fails with {@link RejectedExecutionException} while the node reads too many later pages
   */
  public CompletableFuture<Members> page(
      String asker, String room, @Nullable String after, int limit) {
    if (after == null) {
      return list(room).thenApply(all -> all.upTo(limit));
    }
    return list(room)
        .thenCompose(
            all ->
                laterPages
                    .read(
                        asker, 1 + Math.min(limit, all.total()), () -> of(room).page(after, limit))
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
