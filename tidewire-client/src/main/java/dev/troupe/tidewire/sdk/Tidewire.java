package dev.troupe.tidewire.sdk;

import com.google.gson.JsonElement;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One user's place in the chat. It stays signed in to some node, and tells its {@link Listener}
 * every post of the user's rooms once and in order, or a gap that is lost. Thread-safe.
 *
 * <p>Requests wait for a connection and are tried again after a fault. One that is given up fails
 * with a {@link RequestException}. Their futures complete on the client's thread, so their stages
 * must not block, and cancelling one does not stop its request.
 */
public final class Tidewire implements AutoCloseable {
  private final Platform platform;
  private final Positions positions;
  private final Session session;
  private final Reads reads;

  Tidewire(Platform platform, Options.Chosen options, Positions positions, Listener listener) {
    this.platform = platform;
    this.positions = positions;
    session = new Session(platform, options, positions, listener);
    reads = new Reads(session.requests);
    platform.execute(session::connect);
  }

  /** The way to make one. */
  public static Options options() {
    return new Options();
  }

  /** Makes the user a member, on all its devices and until it leaves. */
  public CompletableFuture<Void> join(String room) {
    return done(() -> session.requests.inTurn(about("join", room), null));
  }

  /** Ends a membership, on all the user's devices. */
  public CompletableFuture<Void> leave(String room) {
    return done(() -> session.requests.inTurn(about("leave", room), null));
  }

  /** Posts a text; see {@link #post(String, Draft)}. */
  public CompletableFuture<Accepted> post(String room, String text) {
    return post(room, new Draft(text, null, null));
  }

  /**
   * Posts once, however many tries that takes. A room's posts, joins and leaves keep their order.
   */
  public CompletableFuture<Accepted> post(String room, Draft draft) {
    return publish(about("post", room), draft);
  }

  /**
   * Replaces the text and data of the post with this number, once. It keeps its order with the
   * room's other requests.
   */
  public CompletableFuture<Accepted> edit(
      String room, long number, @Nullable String text, @Nullable JsonElement data) {
    return publish(about("edit", room).put("number", number), new Draft(text, data, null));
  }

  /** Deletes the post with this number. It also succeeds if that was deleted already. */
  public CompletableFuture<Void> delete(String room, long number) {
    return done(() -> session.requests.inTurn(about("delete", room).put("number", number), null));
  }

  private CompletableFuture<Accepted> publish(Message begun, Draft draft) {
    String key = draft.key() != null ? draft.key() : UUID.randomUUID().toString();
    Message request =
        begun.put("text", draft.text()).put("data", draft.data()).put("key", key).copy();
    var post = new OpenPost(request.room(), key, draft.key() != null, positions);
    return call(
        () -> {
          session.openPosts.add(post);
          return session
              .requests
              .inTurn(request, post)
              .whenComplete((answer, failure) -> session.openPosts.remove(post));
        },
        Accepted::of);
  }

  /** Up to {@code limit} of a room's posts, at most 200: the newest, or those before a position. */
  public CompletableFuture<History> history(String room, @Nullable String before, int limit) {
    return ask(about("history", room).put("before", before).put("limit", limit), History::of);
  }

  /** Up to {@code limit} of a room's members, at most 1,000: the first, or those after a user. */
  public CompletableFuture<Members> members(String room, @Nullable String after, int limit) {
    return ask(about("members", room).put("after", after).put("limit", limit), Members::of);
  }

  /**
   * Up to {@code limit} of the user's rooms, at most 100: the latest, or those after a page's next.
   */
  public CompletableFuture<Conversations> conversations(@Nullable String after, int limit) {
    return ask(
        Message.typed("conversations").put("after", after).put("limit", limit), Conversations::of);
  }

  /** Marks a room as read up to a post's position. Call it for each post that the user has seen. */
  public CompletableFuture<Void> read(String room, String position) {
    return done(() -> reads.mark(room, position));
  }

  /** How far each member has read, in a room of up to 100. */
  public CompletableFuture<List<Mark>> reads(String room) {
    return ask(about("reads", room), answer -> answer.objects("reads", Mark::of));
  }

  /**
   * Asks for the marks of the user's other devices, and of small rooms to which the client listens.
   */
  public void watchReads() {
    session.interests.watchReads();
  }

  /** Tells those who listen something passing. It is tried once, and gives whether it was taken. */
  public CompletableFuture<Boolean> signal(String room, JsonElement data) {
    Message request = about("signal", room).put("data", data).copy();
    return call(() -> session.requests.once(request), answer -> answer.is("done"));
  }

  /**
   * Asks for a room's signals, whenever the user is a member.
   *
   * @throws IllegalArgumentException for a bad name, or the 33rd room
   */
  public void listen(String room) {
    session.interests.listen(room);
  }

  /** Ends a {@link #listen}. */
  public void unlisten(String room) {
    session.interests.unlisten(room);
  }

  /**
   * Asks for a user's presence.
   *
   * @throws IllegalArgumentException for a bad name, or the 1,001st user
   */
  public void watch(String user) {
    session.interests.watch(user);
  }

  /** Ends a {@link #watch}. */
  public void unwatch(String user) {
    session.interests.unwatch(user);
  }

  /**
   * What a later client needs to {@linkplain Options#resume resume} after the last notice, as JSON.
   * Call it in the listener, and store it together with what that has been told.
   *
   * @return null before the first sign-in
   */
  public @Nullable String snapshot() {
    return positions.snapshot();
  }

  /** Ends the client for good. Open requests fail. */
  @Override
  public void close() {
    session.closeSoon();
  }

  private static Message about(String type, String room) {
    return Message.typed(type).put("room", room);
  }

  private <T> CompletableFuture<T> ask(Message request, Function<Message, T> read) {
    return call(() -> session.requests.retrying(request), read);
  }

  private CompletableFuture<Void> done(Supplier<CompletableFuture<Message>> request) {
    return call(request, answer -> answer).thenRun(() -> {});
  }

  /**
   * The application's stages run as tasks of their own, and so never inside a step of the client.
   */
  private <T> CompletableFuture<T> call(
      Supplier<CompletableFuture<Message>> request, Function<Message, T> read) {
    var result = new CompletableFuture<T>();
    platform.execute(
        () ->
            CompletableFuture.completedFuture(request)
                .thenCompose(Supplier::get)
                .thenApply(read)
                .whenCompleteAsync(
                    (value, failure) -> {
                      if (failure == null) {
                        result.complete(value);
                      } else {
                        result.completeExceptionally(failure);
                      }
                    },
                    platform::execute));
    return result;
  }
}
