package dev.troupe.tidewire.chat;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.state.Page;
import dev.troupe.state.SharedRegister;
import java.time.Duration;
import java.util.List;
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
  private static final Duration TO_ASK_A_USER = Duration.ofSeconds(30);

  /** The bound on the work under way, in both passes. */
  private static final int MEMBERSHIPS_AT_ONCE = 256;

  private static final int USERS_AT_ONCE = 64;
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
        forEach(page.items(), this::relist),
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
      return enter(key.substring(Chat.ROOMS_OF.length()));
    }
    String room = key.substring(MemberLists.MEMBERS_OF.length());
    return chat.memberLists()
        .of(room)
        .page(MEMBERSHIPS_AT_ONCE / ROOMS_AT_ONCE)
        .thenCompose(first -> dropStrangers(room, first));
  }

  private CompletableFuture<Boolean> enter(String user) {
    if (!Chat.isName(user)) {
      return CompletableFuture.completedFuture(true);
    }
    return chat.users()
        .get(user)
        .<FromUser.Rooms>ask(reply -> new UserMessage.ListRooms(Set.of(), reply), TO_ASK_A_USER)
        .thenCompose(rooms -> enter(user, List.copyOf(rooms.joinedAt().keySet())));
  }

  private CompletableFuture<Boolean> enter(String user, List<String> rooms) {
    if (rooms.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    int some = Math.min(rooms.size(), MEMBERSHIPS_AT_ONCE / USERS_AT_ONCE);
    return forEach(
            rooms.subList(0, some),
            room -> relistUnless(chat.memberLists().of(room).contains(user), room, user))
        .thenCompose(_ -> enter(user, rooms.subList(some, rooms.size())));
  }

  private CompletableFuture<Boolean> dropStrangers(String room, Page<String> listed) {
    return forEach(listed.items(), user -> dropIfAStranger(room, user))
        .thenCompose(
            _ ->
                listed.more()
                    ? chat.memberLists()
                        .of(room)
                        .page(listed.items().getLast(), MEMBERSHIPS_AT_ONCE / ROOMS_AT_ONCE)
                        .thenCompose(next -> dropStrangers(room, next))
                    : CompletableFuture.completedFuture(true));
  }

  private CompletableFuture<Boolean> dropIfAStranger(String room, String user) {
    return relistUnless(
        chat.storedRoomsOf(user).at(room).read().thenApply(joins -> !joins.isEmpty()), room, user);
  }

  /** The user decides, and so also where the read fails. */
  private CompletableFuture<Boolean> relistUnless(
      CompletableFuture<Boolean> isInLine, String room, String user) {
    return isInLine
        .exceptionally(_ -> false)
        .thenCompose(
            fits ->
                fits
                    ? CompletableFuture.completedFuture(true)
                    : chat.backend().relist(user, Set.of(room)));
  }

  private static CompletableFuture<Void> forEach(
      List<String> names, Function<String, CompletableFuture<?>> task) {
    return CompletableFuture.allOf(names.stream().map(task).toArray(CompletableFuture<?>[]::new));
  }

  private boolean seesAllKeys() {
    return chat.takesClients() && chat.reachesAllNodes() && !chat.state().isConverging();
  }

  private static void lookLater(Context<Boolean> self) {
    self.sendAfter(BETWEEN_LOOKS, true);
  }
}
