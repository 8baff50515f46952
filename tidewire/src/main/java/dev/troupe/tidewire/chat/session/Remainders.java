package dev.troupe.tidewire.chat.session;

import dev.troupe.process.Context;
import dev.troupe.process.WorkClass;
import dev.troupe.process.supervision.Backoff;
import dev.troupe.tidewire.chat.Client;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.SessionMessage;
import dev.troupe.tidewire.chat.session.Arrears.Need;
import dev.troupe.topics.Event;
import dev.troupe.topics.History;
import dev.troupe.topics.Position;
import dev.troupe.topics.Revision;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Reads the posts that a client still lacked when its user left a room, from the room's history and
 * one page at a time. It runs inside its session, for its {@link Arrears}.
 */
public final class Remainders {
  static final int POSTS_A_PAGE = 128;

  /** Posts that are only in memory are then given up, if their room may be out of reach. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** A restart of one node, which loses nothing, may hold a remainder up for so long. */
  private static final Duration OUTLASTS_A_RESTART = Duration.ofSeconds(20);

  private static final Backoff RETRIES =
      Backoff.between(Duration.ofMillis(50), Duration.ofSeconds(2));

  /** Has the session tell what it now can, and read on. */
  public record Next() implements SessionMessage.Internal {}

  /** A page, and those of its posts that the user may get. */
  private record Found(History<Post> page, List<Event.Published<Post>> shown) {}

  /** How far the reading of one stay has come. */
  private static final class Rest {
    Need need;

    /** When it began, or last got a page. */
    long movedAt;

    /** Nothing is kept between the client's position and this offset. */
    long emptyThrough;

    /** How far the next page is to go. History has the newest first, so all of that must fit. */
    long reach = POSTS_A_PAGE;

    /** Until a page says otherwise, each post of the stay is still kept. */
    boolean hasLostAny;

    Rest(Need need, long now) {
      this.need = need;
      movedAt = now;
    }
  }

  private final Context<SessionMessage> self;
  private final ChatParts chat;
  private final Client client;
  private final Following.Listener session;
  private final Arrears arrears;

  /** By room, in the order of their turns, so that one which is out of reach holds up no other. */
  private final SequencedMap<String, Rest> open = new LinkedHashMap<>();

  /** The rooms that the client took for live, and so waits for. */
  private final Set<String> hurried = new HashSet<>();

  private boolean isBusy;
  private int failures;

  Remainders(
      Context<SessionMessage> self,
      ChatParts chat,
      Client client,
      Following.Listener session,
      Arrears arrears) {
    this.self = self;
    this.chat = chat;
    this.client = client;
    this.session = session;
    this.arrears = arrears;
  }

  void hurry(String room) {
    hurried.add(room);
  }

  /** Reads for these from now on. The session gets a {@link Next} after each page. */
  void readOn(List<Need> needs) {
    if (needs.isEmpty()) {
      open.clear();
      hurried.clear();
      return;
    }
    Map<String, Need> byRoom = new HashMap<>();
    for (Need need : needs) {
      byRoom.put(need.room(), need);
      if (open.get(need.room()) instanceof Rest rest && rest.need.ended() == need.ended()) {
        rest.need = need;
      } else {
        open.put(need.room(), new Rest(need, chat.nanoTime()));
      }
    }
    open.keySet().retainAll(byRoom.keySet());
    hurried.retainAll(byRoom.keySet());
    if (!isBusy && !open.isEmpty()) {
      isBusy = true;
      Rest next = open.firstEntry().getValue();
      open.putLast(next.need.room(), next);
      (hurried.isEmpty() ? WorkClass.RECOVERY : WorkClass.LIVE).run(() -> read(next, next.need));
    }
  }

  /** Whether a {@link Next} is to come. */
  boolean isBusy() {
    return isBusy;
  }

  /** Call it for each {@link Next}. */
  void onNext() {
    isBusy = false;
  }

  private void read(Rest rest, Need need) {
    if (!(need.until() instanceof Position until)) {
      self.onComplete(
          chat.rooms().get(need.room()).head(),
          head -> {
            if (arrears.stillHas(need)) {
              arrears.onEpoch(need, head.epoch());
            }
            goOn();
          },
          _ -> goOnLater());
      return;
    }
    // History reaches back from the last epoch into all earlier ones.
    var after = new Position(until.epoch(), Math.max(need.after().offset(), rest.emptyThrough));
    long through = Math.min(until.offset(), after.offset() + rest.reach);
    self.onComplete(
        chat.events(need.room(), new Position(after.epoch(), through + 1), POSTS_A_PAGE, after)
            .thenCompose(page -> withoutForbiddenEdits(page, need.room(), until)),
        found -> {
          if (mayTell(need)) {
            onPage(rest, need, found, through - after.offset(), through, until);
          }
          goOn();
        },
        _ -> goOnLater());
  }

  /**
   * A user who has been removed since its leave gets no text from after its stay. The earlier text
   * is gone, so such a post is told as a gap. The copy of the record does not show that removal.
   */
  private CompletableFuture<Found> withoutForbiddenEdits(
      History<Post> page, String room, Position until) {
    List<Event.Published<Post>> earlier =
        page.messages().stream()
            .filter(
                it ->
                    !(it.revision() instanceof Revision.Replaced(long by, _)
                        && by > until.offset()))
            .toList();
    var whole = new Found(page, page.messages());
    if (earlier.size() == page.messages().size()) {
      return CompletableFuture.completedFuture(whole);
    }
    return chat.memberships()
        .read(client.user())
        .thenApply(
            stays ->
                stays.removals().stream().anyMatch(it -> it.room().equals(room))
                    ? new Found(page, earlier)
                    : whole);
  }

  private void onPage(Rest rest, Need need, Found found, long asked, long through, Position until)
      throws Exception {
    History<Post> page = found.page();
    rest.hasLostAny |=
        page.expired() || page.lost() || found.shown().size() < page.messages().size();
    if (page.more()) {
      rest.reach = Math.max(1, asked / 2);
    } else if (page.messages().isEmpty() && through < until.offset()) {
      // An epoch begins with a leap, and all that follows may well fit into one page.
      long unread = until.offset() - through;
      rest.reach = rest.emptyThrough == 0 ? unread : Math.max(1, unread / 2);
      rest.emptyThrough = through;
    } else {
      for (Event.Published<Post> post : found.shown()) {
        client.awaitCapacity();
        arrears.deliver(need, post);
      }
      rest.reach = POSTS_A_PAGE;
      rest.emptyThrough = through;
      if (through == until.offset()) {
        arrears.onLastPage(need, rest.hasLostAny || !chat.keepsPosts());
      }
    }
    rest.movedAt = chat.nanoTime();
  }

  /** An interrupted client hears nothing of its rooms, so the page is read again afterwards. */
  private boolean mayTell(Need need) {
    return session.isSignedIn() && arrears.stillHas(need);
  }

  private void goOn() {
    failures = 0;
    self.pid().send(new Next());
  }

  /** Posts on disk are waited for, since a gap would be false. */
  private void goOnLater() throws Exception {
    if (!chat.keepsPosts() && !chat.reachesAllNodes()) {
      long patience =
          (chat.disconnections().hasANodeFallenSilent() ? PATIENCE : OUTLASTS_A_RESTART).toNanos();
      for (Rest rest : open.values()) {
        if (chat.nanoTime() - rest.movedAt >= patience && mayTell(rest.need)) {
          arrears.skipRest(rest.need);
        }
      }
    }
    self.sendAfter(RETRIES.delay(++failures, ThreadLocalRandom.current()), new Next());
  }
}
