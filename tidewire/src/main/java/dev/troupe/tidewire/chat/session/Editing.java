package dev.troupe.tidewire.chat.session;

import dev.troupe.process.Context;
import dev.troupe.tidewire.chat.Client;
import dev.troupe.tidewire.chat.Notice.Answer;
import dev.troupe.tidewire.chat.Notice.Refusal;
import dev.troupe.tidewire.chat.Notice.Refused;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.Request;
import dev.troupe.tidewire.chat.SessionMessage;
import dev.troupe.tidewire.chat.room.Corrections;
import dev.troupe.tidewire.chat.room.Standing;
import dev.troupe.tidewire.stays.EndedStay;
import dev.troupe.tidewire.stays.Stay;
import dev.troupe.tidewire.stays.Stays;
import dev.troupe.topics.Event;
import dev.troupe.topics.Position;
import dev.troupe.topics.Revision;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One session's edits and deletions, which it carries out one after another. */
final class Editing {
  private static final int MOST_WAITING = 64;

  private record Place(String room, long number) {}

  private final Context<SessionMessage> self;
  private final ChatParts chat;
  private final Client client;
  private final Function<String, @Nullable Position> joinedAt;
  private final Supplier<Standing> standings;
  private final Queue<Request.OfAPost> waiting = new ArrayDeque<>(1);

  /**
   * The edits since which the client was challenged. One that is far behind needs only one pong.
   */
  private final Set<Place> noted = HashSet.newHashSet(1);

  /** {@code joinedAt} gives null for a room that the user is not known to be in. */
  Editing(
      Context<SessionMessage> self,
      ChatParts chat,
      Client client,
      Function<String, @Nullable Position> joinedAt,
      Supplier<Standing> standings) {
    this.self = self;
    this.chat = chat;
    this.client = client;
    this.joinedAt = joinedAt;
    this.standings = standings;
  }

  /** What a user with these stays gets of an event: no edit of a post that it may not read. */
  static Event<Post> asShown(Event<Post> event, Stays stays) {
    return event instanceof Event.Published<Post> edit
            && edit.revision() instanceof Revision.Replacement(long number)
            && number <= readableAbove(edit, stays)
        ? new Event.Published<>(
            edit.topic(),
            edit.position(),
            null,
            Post.NONE,
            edit.timeMillis(),
            Revision.Withdrawal.NONE)
        : event;
  }

  private static long readableAbove(Event.Published<Post> edit, Stays stays) {
    long offset = edit.position().offset();
    if (stays.open().get(edit.topic()) instanceof Stay stay && stay.from().offset() < offset) {
      return stay.history().offset();
    }
    return stays.ended().stream()
        .filter(it -> it.room().equals(edit.topic()))
        .map(EndedStay::from)
        .mapToLong(Position::offset)
        .filter(from -> from < offset)
        .max()
        .orElse(offset);
  }

  void add(Request.OfAPost request) throws Exception {
    if (waiting.size() >= MOST_WAITING) {
      client.onNotice(new Refused(request.tag(), Refusal.OVERLOADED));
    } else if (waiting.add(request) && waiting.size() == 1) {
      begin(request);
    }
  }

  private void begin(Request.OfAPost request) throws Exception {
    var unavailable = new Refused(request.tag(), Refusal.UNAVAILABLE);
    if (!(joinedAt.apply(request.room()) instanceof Position since)) {
      end(unavailable);
      return;
    }
    self.onComplete(
        chat.corrections().prepare(client.user(), request, since.offset()),
        step -> {
          if (step.undoes().isEmpty()) {
            take(request, since, step);
            return;
          }
          // The client may have given this connection up, and have made that edit on another.
          if (!isNoted(request.room(), step.undoes().getAsLong())) {
            client.challenge();
          }
          self.onComplete(
              client.isConnected(),
              isThere -> {
                if (isThere) {
                  take(request, since, step);
                } else {
                  end(unavailable);
                }
              });
        });
  }

  /** It is noted from now on. */
  private boolean isNoted(String room, long edit) {
    if (noted.size() > MOST_WAITING) {
      noted.clear();
    }
    return !noted.add(new Place(room, edit));
  }

  /** The user may have been removed while the hooks were asked. */
  private void take(Request.OfAPost request, Position since, Corrections.Step step)
      throws Exception {
    Standing standing = standings.get();
    if (since.equals(joinedAt.apply(request.room()))) {
      self.onComplete(step.take(standing), this::end);
    } else {
      end(new Refused(request.tag(), Refusal.UNAVAILABLE));
    }
  }

  private void end(Answer answer) throws Exception {
    client.onNotice(answer);
    waiting.remove();
    if (waiting.peek() instanceof Request.OfAPost next) {
      begin(next);
    }
  }
}
