package dev.troupe.tidewire.chat;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.state.Page;
import dev.troupe.state.SharedFlag;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Has the memberships of data folders from before the {@link MemberLists} entered in them, once in
 * a cluster's life. Each node runs this until it has been done, and the first by name does it.
 */
final class Backfill implements Behavior<Boolean> {
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);
  private static final int USERS_AT_ONCE = 512;

  private final Chat chat;
  private final SharedFlag isDone;

  /** The last key whose user is listed. */
  private String after = "";

  Backfill(Chat chat) {
    this.chat = chat;
    isDone = chat.state().flag("members-are-listed");
  }

  @Override
  public void onStart(Context<Boolean> self) {
    self.pid().send(true);
  }

  @Override
  public void onMessage(Context<Boolean> self, Boolean look) {
    self.onComplete(
        isDone.read(),
        done -> {
          if (done) {
            chat.memberLists().backfilled().complete(null);
            self.stop();
          } else if (chat.isFirstNode() && seesAllKeys()) {
            self.onComplete(
                chat.state().keys(Chat.ROOMS_OF, after, USERS_AT_ONCE),
                page -> relist(self, page),
                _ -> lookLater(self));
          } else {
            lookLater(self);
          }
        },
        _ -> lookLater(self));
  }

  private void relist(Context<Boolean> self, Page<String> page) {
    if (!seesAllKeys()) {
      lookLater(self);
      return;
    }
    self.onComplete(
        CompletableFuture.allOf(
            page.items().stream()
                .map(key -> chat.backend().relist(key.substring(Chat.ROOMS_OF.length()), Set.of()))
                .toArray(CompletableFuture<?>[]::new)),
        _ -> {
          after = page.items().isEmpty() ? after : page.items().getLast();
          if (page.more()) {
            self.pid().send(true);
          } else {
            self.onComplete(isDone.enable(), _ -> self.pid().send(true), _ -> lookLater(self));
          }
        },
        _ -> lookLater(self));
  }

  private boolean seesAllKeys() {
    return chat.takesClients() && chat.reachesAllNodes() && !chat.state().isConverging();
  }

  private static void lookLater(Context<Boolean> self) {
    self.sendAfter(BETWEEN_LOOKS, true);
  }
}
