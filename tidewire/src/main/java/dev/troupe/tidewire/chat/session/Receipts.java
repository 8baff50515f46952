package dev.troupe.tidewire.chat.session;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.troupe.node.Node;
import dev.troupe.process.HeapShare;
import dev.troupe.process.Pid;
import dev.troupe.process.TypeName;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.SessionMessage;
import dev.troupe.tidewire.chat.Signal;
import dev.troupe.tidewire.chat.presence.Witnesses;
import dev.troupe.tidewire.conversation.ReadMarks;
import dev.troupe.tidewire.membership.Fanout;
import dev.troupe.tidewire.stays.Stays;
import dev.troupe.topics.Position;
import dev.troupe.topics.Receipt;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shows read marks to others: to the user's other sessions, which its presence names, and in a
 * small room to the members who listen. Neither needs a subscription of its own. What fails here is
 * tried again, and for what is lost on its way there are the {@link MarkReviews}. Thread-safe.
 */
public final class Receipts implements ReadMarks.Listener {
  /** For so long a room's size is taken as it was read. */
  private static final long SIZES_LAST = Duration.ofSeconds(30).toNanos();

  /** The members whose marks are being read for lists. Each takes about 2 KiB meanwhile. */
  private static final int MOST_READS =
      Math.clamp(HeapShare.APPLICATION.bytes() / 6 / 2048, Chat.MAX_SHARING_READS, 1 << 16);

  private static final Duration BETWEEN_TRIES = Duration.ofSeconds(1);
  private static final int USERS_A_TRY = 4096;

  /** A user's own marks, for one of its sessions. */
  @TypeName("dev.troupe.tidewire.chat.Receipts$Told")
  public record Told(Map<String, Position> marks) implements SessionMessage.Internal {}

  /** {@code since} is when the first of them was written. */
  private record Untold(Map<String, Position> marks, long since) {}

  private record Sizes(long readFrom, Map<String, CompletableFuture<Boolean>> isSmall) {}

  private final Supplier<ChatParts> parts;
  private final Semaphore reads = new Semaphore(MOST_READS);
  private volatile @Nullable Sizes sizes;

  /** The marks that must be told again, by user. Each is in its user's record. */
  private final Map<String, Untold> untold = new ConcurrentHashMap<>();

  /** The parts are needed only once they have all been made. */
  public Receipts(Node node, Supplier<ChatParts> parts) {
    this.parts = parts;
    node.<Boolean>spawn(
            (self, again) -> {
              tellAgain();
              self.sendAfter(BETWEEN_TRIES, again);
            })
        .send(true);
  }

  @Override
  public void onMarked(String user, Map<String, Position> marks, @Nullable Pid<?> origin) {
    tell(user, marks, origin, parts.get().nanoTime());
  }

  private void tell(String user, Map<String, Position> marks, @Nullable Pid<?> origin, long since) {
    tryAgainUnless(tellSessions(user, marks, origin), user, new Untold(marks, since));
    marks.forEach(
        (room, mark) ->
            tryAgainUnless(
                tellRoom(user, room, mark), user, new Untold(Map.of(room, mark), since)));
  }

  private CompletableFuture<Boolean> tellSessions(
      String user, Map<String, Position> marks, @Nullable Pid<?> origin) {
    return parts
        .get()
        .witnesses()
        .presenceOf(user)
        .read()
        .thenApply(
            sessions -> {
              sessions.keySet().stream()
                  .filter(session -> !session.equals(origin))
                  .forEach(session -> Witnesses.asSession(session).send(new Told(marks)));
              return true;
            });
  }

  private CompletableFuture<Boolean> tellRoom(String user, String room, Position mark) {
    return isSmall(room)
        .thenCompose(
            isSmall ->
                isSmall
                    ? parts
                        .get()
                        .signals()
                        .get(room)
                        .publish(Signal.ofReading(user, mark))
                        .thenApply(Receipt.Accepted.class::isInstance)
                    : completedFuture(true));
  }

  private void tryAgainUnless(CompletableFuture<Boolean> isTold, String user, Untold marks) {
    var _ =
        isTold.whenComplete(
            (isSo, failure) -> {
              if (failure != null || !isSo) {
                untold.merge(user, marks, (some, others) -> together(user, some, others));
              }
            });
  }

  private Untold together(String user, Untold some, Untold others) {
    if (isVoid(user, some) || isVoid(user, others)) {
      return isVoid(user, some) ? others : some;
    }
    long since = some.since() - others.since() < 0 ? some.since() : others.since();
    return new Untold(ReadMarks.furthest(some.marks(), others.marks()), since);
  }

  /** Nothing of a user may appear after its erasure. */
  private boolean isVoid(String user, Untold marks) {
    return parts.get().closures().isClosedSince(user, marks.since());
  }

  private void tellAgain() {
    for (String user : untold.keySet().stream().limit(USERS_A_TRY).toList()) {
      if (untold.remove(user) instanceof Untold it && !isVoid(user, it)) {
        tryAgainUnless(
            parts.get().memberships().read(user).thenApply(stays -> tellOfOpen(user, it, stays)),
            user,
            it);
      }
    }
  }

  /** The user may have been removed or erased while this node was out of reach. */
  private boolean tellOfOpen(String user, Untold untold, Stays stays) {
    var marks = new HashMap<>(untold.marks());
    marks.keySet().retainAll(stays.open().keySet());
    if (!marks.isEmpty() && !isVoid(user, untold)) {
      tell(user, Map.copyOf(marks), null, untold.since());
    }
    return true;
  }

  /**
   * The marks of those members who have one, by user. It is empty if the room is not small.
   *
   * @return fails with {@link RejectedExecutionException} while the node reads too many
   */
  public CompletableFuture<Optional<Map<String, Position>>> of(String room) {
    return parts
        .get()
        .memberLists()
        .list(room)
        .thenCompose(
            members ->
                members.total() > Chat.MAX_SHARING_READS
                    ? completedFuture(Optional.empty())
                    : marksOf(members.first(), room).thenApply(Optional::of));
  }

  private CompletableFuture<Map<String, Position>> marksOf(List<String> users, String room) {
    if (!reads.tryAcquire(users.size())) {
      return CompletableFuture.failedFuture(
          new RejectedExecutionException("Too many marks are being read"));
    }
    return Fanout.readEach(
            users,
            user ->
                parts
                    .get()
                    .readMarks()
                    .of(user)
                    .thenApply(all -> Optional.ofNullable(all.get(room))))
        .whenComplete((_, _) -> reads.release(users.size()))
        .thenApply(
            marks -> {
              var found = new HashMap<String, Position>();
              marks.forEach((user, mark) -> mark.ifPresent(it -> found.put(user, it)));
              return Map.copyOf(found);
            });
  }

  private CompletableFuture<Boolean> isSmall(String room) {
    long now = parts.get().nanoTime();
    Sizes known = sizes;
    if (known == null || now - known.readFrom() > SIZES_LAST) {
      sizes = known = new Sizes(now, new ConcurrentHashMap<>());
    }
    return known
        .isSmall()
        .compute(
            room,
            (_, last) -> last != null && !last.isCompletedExceptionally() ? last : readSize(room));
  }

  private CompletableFuture<Boolean> readSize(String room) {
    return parts
        .get()
        .memberLists()
        .of(room)
        .excerpt(1)
        .thenApply(it -> it.size() <= Chat.MAX_SHARING_READS);
  }
}
