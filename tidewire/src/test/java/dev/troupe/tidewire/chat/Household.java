package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;

import dev.troupe.log.RecordPromise;
import dev.troupe.log.RecordStore;
import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.tidewire.stays.Effect;
import dev.troupe.tidewire.stays.Stays;
import dev.troupe.topics.EntityTopic;
import dev.troupe.topics.EntityTopics;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One node with the chat, whose reads of records and of history a test can watch and hold up. */
public final class Household implements AutoCloseable {
  public static final String ROOM = "attic";

  /** Each read of a record, as its reader has it. */
  public final Queue<CompletableFuture<?>> reads = new ConcurrentLinkedQueue<>();

  final CompletableFuture<Boolean> aPageIsRead = new CompletableFuture<>();
  public volatile CompletableFuture<Boolean> readsEnd = CompletableFuture.completedFuture(true);
  volatile CompletableFuture<Boolean> pagesArrive = CompletableFuture.completedFuture(true);

  public final Node node =
      Node.builder()
          .unsafeSingleCopy()
          .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
          .start()
          .awaitReady(PATIENCE);
  public final Chat chat;

  private @Nullable RecordStore<Stays> records;

  public Household() {
    this(Chat.KEEP_POSTS, UnaryOperator.identity());
  }

  public Household(Duration keepPosts, UnaryOperator<Node> faults) {
    var limit = new RestartLimit(3, Duration.ofSeconds(1));
    chat = new Chat(faults.apply(withSlowPages(withSlowReads())), limit, keepPosts, Hooks.none());
    chat.whenMembersAreListed().join();
  }

  public Position post(String text) {
    chat.backend().publish(ROOM, new Post("host", text, 0), null).join();
    return chat.parts().rooms().get(ROOM).head().join();
  }

  public void close(Person person) {
    CompletableFuture<?> down = node.whenDown(person.session());
    person.send(new Request.Close());
    down.join();
  }

  /** Changes Ada's record without a clerk, so that no node hears of it. */
  void writeUnheard(List<? extends Effect> effects) {
    RecordPromise<Stays> promise = Objects.requireNonNull(records).promise("ada").join();
    promise.commit(promise.value().after(effects)).join();
  }

  public void writeUnheard(Effect... effects) {
    writeUnheard(List.of(effects));
  }

  /** Ada has so many further stays without a post, each in a room of its own. */
  void visitOtherRooms(int count) {
    var effects = new ArrayList<Effect>();
    var start = new Position(1, 1);
    for (int room = 0; room < count; room++) {
      effects.add(new Effect.In("room " + room, start));
      effects.add(new Effect.Out("room " + room, start, false));
    }
    writeUnheard(effects);
  }

  @Override
  public void close() {
    node.close();
  }

  @SuppressWarnings("unchecked") // The chat has one kind of record.
  private Node withSlowReads() {
    Detour.Change late =
        read -> {
          var held = ((CompletableFuture<?>) read.call()).thenCombine(readsEnd, (it, _) -> it);
          reads.add(held);
          return held;
        };
    return Detour.of(
        Node.class,
        node,
        "recordStore",
        declare -> {
          var real = (RecordStore<Stays>) declare.call();
          records = real;
          return Detour.of(RecordStore.class, real, "read", late);
        });
  }

  private Node withSlowPages(Node real) {
    Detour.Change late =
        read ->
            ((CompletableFuture<?>) read.call())
                .thenCompose(
                    page -> {
                      var held = pagesArrive.thenApply(_ -> page);
                      aPageIsRead.complete(true);
                      return held;
                    });
    Detour.Change room = get -> Detour.of(EntityTopic.class, get.call(), "history", late);
    return Detour.of(
        Node.class,
        real,
        "durableTopics",
        rooms -> Detour.of(EntityTopics.class, rooms.call(), "get", room));
  }
}
