package dev.troupe.tidewire.chat;

import dev.troupe.process.Context;
import dev.troupe.state.SharedSet;
import dev.troupe.state.WriteOutcome;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Enters a user in its rooms' {@link MemberLists}, and takes it out. It runs inside the user, so
 * these writes keep their order.
 */
final class Listing {
  private static final Duration BETWEEN_TRIES = Duration.ofSeconds(1);

  /** The user's timer for writing what is not acknowledged. */
  record Retry() implements User.Local {}

  private record Entry(boolean isMember, CompletableFuture<WriteOutcome> outcome) {}

  private final Chat chat;
  private final String user;

  /** Each room's last write, until that is acknowledged. */
  private final Map<String, Entry> open = new HashMap<>();

  private boolean isRetryDue;

  Listing(Chat chat, String user) {
    this.chat = chat;
    this.user = user;
  }

  /** Returns the outcome of the first try. It goes on until this write or a later one holds. */
  CompletableFuture<WriteOutcome> write(Context<UserMessage> self, String room, boolean isMember) {
    SharedSet<String> members = chat.memberLists().of(room);
    var entry =
        new Entry(isMember, (isMember ? members.add(user) : members.remove(user)).outcome());
    open.put(room, entry);
    self.onComplete(
        entry.outcome(),
        outcome -> {
          if (outcome instanceof WriteOutcome.Acknowledged) {
            open.remove(room, entry);
          } else if (!isRetryDue) {
            isRetryDue = true;
            self.sendAfter(BETWEEN_TRIES, new Retry());
          }
        });
    return entry.outcome();
  }

  void retry(Context<UserMessage> self) {
    isRetryDue = false;
    Map.copyOf(open)
        .forEach(
            (room, entry) -> {
              if (entry.outcome().isDone()) {
                var _ = write(self, room, entry.isMember());
              }
            });
  }

  boolean isSettled() {
    return open.isEmpty();
  }
}
