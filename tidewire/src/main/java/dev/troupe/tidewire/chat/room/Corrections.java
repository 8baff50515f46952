package dev.troupe.tidewire.chat.room;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.troupe.tidewire.chat.Hooks;
import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.chat.Notice.Answer;
import dev.troupe.tidewire.chat.Notice.Refusal;
import dev.troupe.tidewire.chat.Notice.Refused;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.Rejections;
import dev.troupe.tidewire.chat.Request;
import dev.troupe.tidewire.chat.Ruling;
import dev.troupe.topics.EntityTopics;
import dev.troupe.topics.Event.Published;
import dev.troupe.topics.Key;
import dev.troupe.topics.Position;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Reviser;
import dev.troupe.topics.Revision.Replaced;
import dev.troupe.topics.Revision.Withdrawal;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Edits and deletions. The post is read and the hooks are asked on the node that has the request,
 * so a slow hook holds up no room. Thread-safe.
 *
 * <p>Invariant: an edit replaces only the form that was read for it.
 */
public record Corrections(
    EntityTopics<Room.Command, Post> rooms, boolean keepsPosts, Hooks hooks, Moderator moderator) {
  /** It gives the answer, after it has sent the request to its room if that is allowed. */
  public interface Step {
    /** The deployment has no {@code standing}. */
    CompletableFuture<Answer> take(@Nullable Standing standing);

    /**
     * The number of an edit that this step would undo, if its request may be older than that. Take
     * it then only if the sender is known to have waited since. It undoes no other.
     */
    default OptionalLong undoes() {
      return OptionalLong.empty();
    }
  }

  private record Undoing(OptionalLong undoes, Step step) implements Step {
    @Override
    public CompletableFuture<Answer> take(@Nullable Standing standing) {
      return step.take(standing);
    }
  }

  /**
   * Finds out what is to be done, and does nothing yet. It never fails.
   *
   * @param user null for the deployment, which is asked only about the new text
   * @param readableAbove the user may read only posts with higher numbers
   */
  public CompletableFuture<Step> prepare(
      @Nullable String user, Request.OfAPost request, long readableAbove) {
    long number = request.number();
    if (!keepsPosts) {
      return refusal(request, Refusal.NOT_DURABLE);
    } else if (number <= readableAbove) {
      return refusal(request, Refusal.NO_SUCH_POST);
    }
    return rooms
        .get(request.room())
        .scan(number - 1, 1)
        .thenApply(
            page ->
                page.messages().stream().findFirst().filter(it -> it.position().offset() == number))
        .thenCompose(found -> prepare(user, request, found))
        .exceptionallyCompose(_ -> refusal(request, Refusal.UNAVAILABLE));
  }

  private CompletableFuture<Step> prepare(
      @Nullable String user, Request.OfAPost request, Optional<Published<Post>> found) {
    if (!(found.orElse(null) instanceof Published<Post> post) || post.isNotice()) {
      boolean isDeleted = // An empty place with a key is that of an edit, whose post may stand.
          found.filter(it -> Withdrawal.NONE.equals(it.revision()) && it.key() == null).isPresent();
      return isDeleted && request instanceof Request.Delete
          ? answer(new Notice.Done(request.tag()))
          : refusal(request, Refusal.NO_SUCH_POST);
    }
    return switch (request) {
      case Request.Edit edit when post.revision() == null -> judge(user, edit, post);
      case Request.Edit edit -> unlessRetry(user, edit, () -> judge(user, edit, post));
      case Request.Delete delete ->
          mayChange(user, delete, post)
              .thenCompose(
                  isAllowed ->
                      isAllowed
                          ? completedFuture(standing -> send(delete, standing))
                          : refusal(delete, Refusal.FORBIDDEN));
    };
  }

  /** An earlier try may have been carried out while the hooks were asked about this one. */
  private CompletableFuture<Step> judge(
      @Nullable String user, Request.Edit edit, Published<Post> original) {
    var post = new Post(original.message().author(), edit.text(), edit.data(), 0);
    Key key = keyOf(user, edit);
    long form = original.revision() instanceof Replaced it ? it.by() : edit.number();
    boolean isSeen =
        form == edit.number() || (edit.after() instanceof Position after && after.offset() >= form);
    Step step = standing -> send(edit, form, post, key, standing);
    return mayChange(user, edit, original)
        .thenCompose(
            isAllowed ->
                isAllowed && moderator.isOn()
                    ? moderator.check(edit.room(), post, key)
                    : completedFuture(isAllowed ? Ruling.ALLOWED : Ruling.REFUSED))
        .thenCompose(
            ruling -> {
              if (ruling.isAllowed()) {
                return completedFuture(isSeen ? step : new Undoing(OptionalLong.of(form), step));
              }
              Answer refusal = Room.answer(edit.tag(), new Receipt.Rejected(Rejections.of(ruling)));
              return unlessRetry(user, edit, () -> answer(refusal));
            });
  }

  /** A deletion of nothing changes nothing, but the room looks for its key. */
  private CompletableFuture<Step> unlessRetry(
      @Nullable String user, Request.Edit edit, Supplier<CompletableFuture<Step>> ifNew) {
    if (!(keyOf(user, edit) instanceof Key key)) {
      return ifNew.get();
    }
    return rooms
        .get(edit.room())
        .submit(key, edit.after(), ticket -> new Room.Delete(List.of(), ticket))
        .thenCompose(
            receipt ->
                receipt.equals(Reviser.GONE)
                    ? ifNew.get()
                    : answer(Room.answer(edit.tag(), receipt)));
  }

  /**
   * No name has a control character, so an edit is never taken for the retry of a post or of
   * another post's edit.
   */
  private static @Nullable Key keyOf(@Nullable String user, Request.Edit edit) {
    String whose = (user == null ? "" : user) + "\n" + edit.number();
    return edit.key() == null ? null : new Key(whose, edit.key());
  }

  private CompletableFuture<Boolean> mayChange(
      @Nullable String user, Request.OfAPost request, Published<Post> post) {
    if (user == null) {
      return completedFuture(true);
    }
    return Verdicts.inTime(
        () ->
            request instanceof Request.Edit
                ? hooks.mayEdit(user, post)
                : hooks.mayDelete(user, post));
  }

  private CompletableFuture<Answer> send(
      Request.Edit edit, long form, Post post, @Nullable Key key, @Nullable Standing standing) {
    return rooms
        .get(edit.room())
        .submit(
            key, edit.after(), ticket -> Room.Edit.of(edit.number(), form, post, standing, ticket))
        .thenApply(receipt -> Room.answer(edit.tag(), receipt));
  }

  private CompletableFuture<Answer> send(Request.Delete delete, @Nullable Standing standing) {
    return rooms
        .get(delete.room())
        .submit(null, ticket -> Room.Delete.of(delete.number(), standing, ticket))
        .thenApply(
            receipt ->
                receipt instanceof Receipt.Accepted || receipt.equals(Reviser.GONE)
                    ? new Notice.Done(delete.tag())
                    : Room.answer(delete.tag(), receipt));
  }

  private static CompletableFuture<Step> refusal(Request.OfAPost request, Refusal why) {
    return answer(new Refused(request.tag(), why));
  }

  private static CompletableFuture<Step> answer(Answer answer) {
    return completedFuture(_ -> completedFuture(answer));
  }
}
