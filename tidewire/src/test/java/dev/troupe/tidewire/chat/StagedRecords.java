package dev.troupe.tidewire.chat;

import static org.awaitility.Awaitility.await;

import dev.troupe.log.RecordPromise;
import dev.troupe.log.RecordStore;
import dev.troupe.node.Node;
import dev.troupe.process.Pid;
import dev.troupe.tidewire.stays.Effect;
import dev.troupe.tidewire.stays.Stay;
import dev.troupe.tidewire.stays.Stays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Lets a test delay or replace the reads and writes of the users' records. */
final class StagedRecords {
  private StagedRecords() {}

  /** The node, but for one method of its {@link RecordStore}. */
  static Node changing(Node node, String method, Detour.Change change) {
    return Detour.of(
        Node.class,
        node,
        "recordStore",
        store -> Detour.of(RecordStore.class, store.call(), method, change));
  }

  /** The node, but for {@link RecordPromise#commit}. */
  static Node changingCommits(Node node, Detour.Change change) {
    return changing(
        node,
        "promise",
        promise ->
            ((CompletableFuture<?>) promise.call())
                .thenApply(it -> Detour.of(RecordPromise.class, it, "commit", change)));
  }

  /** Imports many rooms at once, for a user who has no record. */
  static void fill(Chat chat, String user, List<String> rooms) {
    Stays stays =
        Stays.NONE.after(rooms.stream().map(room -> new Effect.In(room, Stay.LONG_AGO)).toList());
    await()
        .atMost(Person.PATIENCE)
        .ignoreExceptions()
        .until(() -> chat.parts().memberships().adopt(user, stays).join());
  }

  static void killClerk(Node node, Chat chat, String user) {
    Pid<?> clerk = chat.user(user).reach().join();
    node.kill(clerk);
    node.whenDown(clerk).join();
  }
}
