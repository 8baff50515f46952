package dev.troupe.tidewire.chat.session;

import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.Client;
import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.chat.Notice.Answer;
import dev.troupe.tidewire.chat.Notice.Done;
import dev.troupe.tidewire.chat.Notice.Refusal;
import dev.troupe.tidewire.chat.Notice.Refused;
import dev.troupe.tidewire.chat.Request;
import dev.troupe.tidewire.chat.SessionMessage;
import dev.troupe.tidewire.chat.Signal;
import dev.troupe.tidewire.chat.room.Room;
import dev.troupe.tidewire.chat.room.Standing;
import dev.troupe.topics.Event;
import dev.troupe.topics.Feed;
import dev.troupe.topics.Position;
import dev.troupe.topics.Update;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends one session's signals, and passes on those of the rooms to which it listens. It runs inside
 * the session.
 *
 * <p>A room's signals have a topic of their own, so they take none of its numbers and cost nothing
 * where nobody listens. The session takes a feed of that with no reader behind it, so what it has
 * missed is never fetched.
 */
public final class Signals {
  public record Heard(Update<Signal> update) implements SessionMessage.Internal {}

  /** One object, so that a node's listeners share each message. */
  private static final Function<Update<Signal>, Heard> HEARD = Heard::new;

  /** Signals that wait for their checks: more than the burst of frames that a client may send. */
  private static final int MOST_CHECKING = 256;

  private record Check(Request.Signal request, CompletableFuture<Boolean> verdict) {}

  private static final class Listening {
    final Feed feed;
    @Nullable Position last;

    /** The furthest that the feed has spoken of. */
    @Nullable Position known;

    Listening(Feed feed) {
      this.feed = feed;
    }

    /** Whether the feed has passed over something on its way to the position. */
    boolean skipsTo(Position next, int messagesBrought) {
      Position before = known;
      if (before != null && before.epoch() == next.epoch() && next.offset() <= before.offset()) {
        return false;
      }
      known = next;
      return before != null
          && (before.epoch() != next.epoch() || next.offset() > before.offset() + messagesBrought);
    }

    /** A feed may repeat itself. */
    boolean advanceTo(Position next) {
      if (last != null && last.epoch() == next.epoch() && next.offset() <= last.offset()) {
        return false;
      }
      last = next;
      return true;
    }
  }

  private final Context<SessionMessage> self;
  private final ChatParts chat;
  private final Client client;
  private final Predicate<String> isOpen;
  private final Supplier<Standing> standings;
  private final Map<String, Listening> rooms = HashMap.newHashMap(1);
  private final Queue<Check> checking = new ArrayDeque<>(0);

  /** {@code isOpen} says whether a room is live, and the user surely still in it. */
  Signals(
      Context<SessionMessage> self,
      ChatParts chat,
      Client client,
      Predicate<String> isOpen,
      Supplier<Standing> standings) {
    this.self = self;
    this.chat = chat;
    this.client = client;
    this.isOpen = isOpen;
    this.standings = standings;
  }

  /** The user must be a member. */
  void send(Request.Signal request) throws Exception {
    if (checking.size() >= MOST_CHECKING) {
      client.onNotice(new Refused(request.tag(), Refusal.OVERLOADED));
      return;
    }
    CompletableFuture<Boolean> verdict =
        chat.moderator().checkSignal(client.user(), request.room(), request.data());
    checking.add(new Check(request, verdict));
    if (verdict.isDone()) {
      sendThoseChecked();
    } else {
      self.onComplete(verdict.handle((_, _) -> true), _ -> sendThoseChecked());
    }
  }

  /** Completes once the signals so far are checked, which takes 3 s at most. Null if they are. */
  @Nullable CompletableFuture<?> openChecks() {
    return checking.isEmpty()
        ? null
        : CompletableFuture.allOf(
                checking.stream().map(Check::verdict).toArray(CompletableFuture[]::new))
            .handle((_, _) -> true);
  }

  /** In the order in which they came, so that "typing" does not overtake "stopped". */
  void sendThoseChecked() throws Exception {
    while (checking.peek() instanceof Check next && next.verdict().isDone()) {
      checking.remove();
      onChecked(next.request(), next.verdict());
    }
  }

  private void onChecked(Request.Signal request, CompletableFuture<Boolean> verdict)
      throws Exception {
    long tag = request.tag();
    Standing standing = standings.get();
    if (!isOpen.test(request.room()) || verdict.isCompletedExceptionally()) {
      client.onNotice(new Refused(tag, Refusal.UNAVAILABLE));
    } else if (!verdict.resultNow()) {
      client.onNotice(new Refused(tag, Refusal.FORBIDDEN));
    } else {
      var signal =
          new Signal(
              client.user(), request.data(), null, standing.version(), standing.foundAt(), false);
      self.onComplete(
          chat.signals().get(request.room()).publish(signal),
          receipt -> {
            Answer answer = Room.answer(tag, receipt);
            client.onNotice(answer instanceof Notice.Accepted ? new Done(tag) : answer);
          });
    }
  }

  /** The user must be a member. The head comes by way of this node's attachment to the topic. */
  void listen(long tag, String room) throws Exception {
    if (!rooms.containsKey(room) && rooms.size() >= Chat.MAX_LISTENED) {
      client.onNotice(new Refused(tag, Refusal.TOO_MANY_ROOMS));
      return;
    }
    var topic = chat.signals().get(room);
    rooms.computeIfAbsent(room, _ -> new Listening(topic.feed(self.pid(), HEARD)));
    self.onComplete(
        topic.head(),
        _ -> client.onNotice(new Done(tag)),
        _ -> client.onNotice(new Notice.Unconfirmed(tag, Reason.TIMEOUT)));
  }

  void unlisten(String room) {
    if (rooms.remove(room) instanceof Listening listening) {
      listening.feed.cancel();
    }
  }

  List<String> rooms() {
    return List.copyOf(rooms.keySet());
  }

  void onHeard(Heard heard, @Nullable Reading reading) throws Exception {
    String room = heard.update().topic();
    if (!(rooms.get(room) instanceof Listening listening)) {
      return;
    }
    boolean mayLackAMark =
        switch (heard.update()) {
          case Event.Published<Signal>(_, var position, _, var signal, _, _) -> {
            boolean isHeard = isOpen.test(room);
            if (isHeard && listening.advanceTo(position)) {
              pass(room, signal, reading);
            }
            yield listening.skipsTo(position, 1) || (!isHeard && signal.read() != null);
          }
          case Update.Head<Signal> head -> listening.skipsTo(head.position(), 0);
          default -> true;
        };
    if (mayLackAMark && reading != null) {
      reading.doubt();
    }
  }

  private void pass(String room, Signal signal, @Nullable Reading reading) throws Exception {
    if (!(signal.read() instanceof Position read)) {
      client.onNotice(new Notice.Signalled(room, signal.author(), signal.data()));
    } else if (reading != null) {
      reading.onReceipt(new Notice.Read(room, signal.author(), read));
    }
  }
}
