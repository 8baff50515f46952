package dev.troupe.tidewire.chat;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.state.Page;
import dev.troupe.state.SharedRegister;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Brings all {@link MemberLists} into line with their users' rooms, once for each name that the
 * cluster has. Folders from before those lists lack them, and a restore brings a list and its users
 * back at different ages. Each node runs this until it has been done, and the first by name does
 * it.
 */
final class Backfill implements Behavior<Boolean> {
  /** It holds the name of the cluster in which this was last done. */
  private static final String DONE_IN = "members-are-listed-in";

  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);
  private static final int USERS_AT_ONCE = 512;
  private static final int ROOMS_AT_ONCE = 8;

  private final Chat chat;
  private final SharedRegister<String> doneIn;

  /** First each user enters itself, and then each list is searched for those who are no members. */
  private boolean areUsersListed;

  /** The last key that is done. */
  private String after = "";

  Backfill(Chat chat) {
    this.chat = chat;
    doneIn = chat.state().register(DONE_IN, String.class);
  }

  @Override
  public void onStart(Context<Boolean> self) {
    self.pid().send(true);
  }

  @Override
  public void onMessage(Context<Boolean> self, Boolean look) {
    self.onComplete(
        doneIn.read(),
        names -> {
          if (names.equals(Set.of(chat.clusterName()))) {
            chat.memberLists().backfilled().complete(null);
            self.stop();
          } else if (chat.isFirstNode() && seesAllKeys()) {
            self.onComplete(
                areUsersListed
                    ? chat.state().keys(MemberLists.MEMBERS_OF, after, ROOMS_AT_ONCE)
                    : chat.state().keys(Chat.ROOMS_OF, after, USERS_AT_ONCE),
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
        forEach(page, this::relist),
        _ -> {
          after = page.items().isEmpty() ? after : page.items().getLast();
          if (page.more()) {
            self.pid().send(true);
          } else if (areUsersListed) {
            self.onComplete(
                doneIn.set(chat.clusterName()), _ -> self.pid().send(true), _ -> lookLater(self));
          } else {
            areUsersListed = true;
            after = "";
            self.pid().send(true);
          }
        },
        _ -> lookLater(self));
  }

  private CompletableFuture<?> relist(String key) {
    if (!areUsersListed) {
      return chat.backend().relist(key.substring(Chat.ROOMS_OF.length()), Set.of());
    }
    String room = key.substring(MemberLists.MEMBERS_OF.length());
    return chat.memberLists()
        .of(room)
        .page(USERS_AT_ONCE / ROOMS_AT_ONCE)
        .thenCompose(first -> dropStrangers(room, first));
  }

  private CompletableFuture<Boolean> dropStrangers(String room, Page<String> listed) {
    return forEach(listed, user -> dropIfAStranger(room, user))
        .thenCompose(
            _ ->
                listed.more()
                    ? chat.memberLists()
                        .of(room)
                        .page(listed.items().getLast(), USERS_AT_ONCE / ROOMS_AT_ONCE)
                        .thenCompose(next -> dropStrangers(room, next))
                    : CompletableFuture.completedFuture(true));
  }

  /** The user decides, and so also where its rooms cannot be read here. */
  private CompletableFuture<Boolean> dropIfAStranger(String room, String user) {
    return chat.storedRoomsOf(user)
        .at(room)
        .read()
        .handle((joins, failure) -> failure == null && !joins.isEmpty())
        .thenCompose(
            isMember ->
                isMember
                    ? CompletableFuture.completedFuture(true)
                    : chat.backend().relist(user, Set.of(room)));
  }

  private static CompletableFuture<Void> forEach(
      Page<String> page, Function<String, CompletableFuture<?>> task) {
    return CompletableFuture.allOf(
        page.items().stream().map(task).toArray(CompletableFuture<?>[]::new));
  }

  private boolean seesAllKeys() {
    return chat.takesClients() && chat.reachesAllNodes() && !chat.state().isConverging();
  }

  private static void lookLater(Context<Boolean> self) {
    self.sendAfter(BETWEEN_LOOKS, true);
  }
}
