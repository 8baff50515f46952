package dev.troupe.tidewire.load;

import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.ledger.Entry.Stored;
import dev.troupe.tidewire.ledger.Entry.StoredPost;
import dev.troupe.topics.Event.Published;
import dev.troupe.topics.History;
import dev.troupe.topics.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads rooms' histories for the audit. A room is entered whole or not at all. */
record RoomReader(Stage stage) {
  private static final Logger LOG = LoggerFactory.getLogger(RoomReader.class);

  void readShareOf(List<Integer> rooms, List<Integer> readers) throws InterruptedException {
    Window window = new Window("Reading rooms", ReadBack.PAGES_AT_ONCE);
    try {
      for (int i = 0; i < rooms.size(); i++) {
        if (readers.get(i % readers.size()) == stage.index()) {
          int room = rooms.get(i);
          window.run(() -> read(room, null, new ArrayList<>()));
        }
      }
      window.finish();
    } catch (IllegalStateException failure) {
      LOG.error("Some rooms stay unread", failure); // The other readers still need this node.
    }
  }

  private CompletableFuture<Void> read(
      int room, @Nullable Position before, List<StoredPost> newestFirst) {
    return stage
        .chat()
        .history(Ids.room(room), before, History.MAX_MESSAGES, null)
        .thenComposeAsync(
            page -> {
              page.messages().reversed().forEach(it -> newestFirst.add(describe(room, it)));
              if (page.more()) {
                return read(room, page.messages().getFirst().position(), newestFirst);
              }
              stage.ledger().accept(new Stored(room, newestFirst.reversed()));
              return CompletableFuture.completedFuture(null);
            });
  }

  private StoredPost describe(int room, Published<Post> published) {
    Post post = published.message();
    Position at = published.position();
    long tag = post.tag();
    long due = stage.witness().due(tag);
    boolean intact = stage.witness().isStampOf(tag, due, room, post.author(), post.text());
    return new StoredPost(at.epoch(), at.offset(), Ids.number(post.author()), due, tag, intact);
  }
}
