package dev.troupe.tidewire.chat.session;

import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import dev.troupe.tidewire.chat.Client;
import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.SessionMessage;
import dev.troupe.tidewire.chat.forwarder.ForwarderMessage;
import dev.troupe.tidewire.stays.Stay;
import dev.troupe.tidewire.stays.Stays;
import dev.troupe.topics.Event;
import dev.troupe.topics.Position;
import dev.troupe.topics.Reader;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a session's reader to the rooms that its copy of the user's record has open, and works off
 * the {@link Arrears}. It runs inside the session.
 */
final class Following implements Arrears.Recipient {
  private static final int ROOMS_THAT_FIT = 1000;

  /** What the session does for it. */
  interface Listener {
    boolean trusts(String room);

    /** As far as the client knows. */
    boolean isSignedIn();

    void unlisten(String room);

    void tellForwarder(ForwarderMessage message);
  }

  /** All that a session needs only while its reader lacks some room. */
  private static final class Backlog implements Predicate<String> {
    final Arrears arrears;
    final Remainders remainders;

    /** Open rooms that the user may have left; see {@link Trust}. */
    final Set<String> doubted = new HashSet<>();

    /** The rooms whose feeds may have told their heads before the reader gets them. */
    Map<String, Stay> fed;

    /** When the client asked for the rooms that the reader has yet to get, or later. */
    long askedAt;

    Backlog(Arrears arrears, Remainders remainders, Map<String, Stay> fed, long askedAt) {
      this.askedAt = askedAt;
      this.arrears = arrears;
      this.remainders = remainders;
      this.fed = fed;
    }

    /** Whether the reader may be given that room. */
    @Override
    public boolean test(String room) {
      return !doubted.contains(room);
    }
  }

  private final Context<SessionMessage> self;
  private final ChatParts chat;
  private final Client client;
  private final Reader<Post> reader;
  private final Listener session;
  private @Nullable Stays copy;
  private long signedInAt;
  private @Nullable Backlog backlog;
  private @Nullable LateRooms late;

  Following(
      Context<SessionMessage> self,
      ChatParts chat,
      Client client,
      Reader<Post> reader,
      Listener session) {
    this.self = self;
    this.chat = chat;
    this.client = client;
    this.reader = reader;
    this.session = session;
  }

  /** It is empty before the sign-in. */
  Stays copy() {
    return copy == null ? Stays.NONE : copy;
  }

  /**
   * Call {@link #proceed} next, once the client is signed in.
   *
   * @param askedAt when the client asked for the rooms that are new in this copy, or later
   */
  void adopt(Stays latest, long askedAt) {
    if (copy == null) {
      signedInAt = latest.version();
      backlog =
          backlogOf(
              Arrears.atSignIn(
                  this, Bookmark.of(client, chat.conversion().hasLostStays()), latest));
    } else if (latest != copy) {
      backlog().arrears.adopt(latest, this::takeFromReader);
      backlog().doubted.forEach(backlog().remainders::hurry);
    }
    if (latest != copy) {
      backlog().askedAt = askedAt;
    }
    copy = latest;
  }

  Notice.SignedIn signedIn() {
    return backlog().arrears.signIn();
  }

  /** After a lapse of the node, which has interrupted the client but not the reader. */
  void signInAgain() throws Exception {
    if (late != null) {
      late.forgetAll();
    }
    client.onNotice(
        backlog != null
            ? signedIn()
            : new Notice.SignedIn(List.copyOf(copy().open().keySet()), null));
  }

  /** Tells the client which rooms are live, once that lapse is over. */
  void repeatLive() throws Exception {
    for (String room : reader.topics()) {
      if (reader.isLive(room)) {
        onEvent(new Event.Live<>(room, reader.reached(room).orElseThrow()));
      }
    }
  }

  /** Tells the client what it now can, and gives the reader the rooms that are free. */
  void proceed() throws Exception {
    if (!(backlog instanceof Backlog open)) {
      return;
    }
    open.remainders.readOn(open.arrears.settle());
    if (!open.doubted.isEmpty()) {
      open.doubted.removeIf(room -> !open.arrears.holds(room) || session.trusts(room));
    }
    boolean mayLackHeads = false;
    for (var free : open.arrears.release(open).entrySet()) {
      reader.add(free.getKey(), free.getValue(), open.askedAt);
      mayLackHeads |= open.fed.containsKey(free.getKey());
    }
    if (mayLackHeads) {
      session.tellForwarder(new ForwarderMessage.RepeatHeads());
    }
    open.fed = copy().open();
    if (!open.doubted.isEmpty()) {
      session.tellForwarder(new ForwarderMessage.Distrusted());
    }
    backlog = open.arrears.isSettled() && !open.remainders.isBusy() ? null : open;
  }

  void onNext() throws Exception {
    backlog().remainders.onNext();
    proceed();
  }

  /** Whether the room has posts or a {@code left} to come that its reader will not bring. */
  boolean owes(String room) {
    return backlog != null && backlog.arrears.holds(room);
  }

  /** Null until the reader has had to give up a live room. */
  @Nullable LateRooms lateRooms() {
    return late;
  }

  /**
   * The post may be from after the stay's end. If it is not, it is fetched again.
   *
   * @param mayBeOld whether it may have been held up for seconds, so that no time is left to wait
   */
  void withhold(Event.Published<Post> post, boolean mayBeOld) throws Exception {
    String room = post.topic();
    if (reader.isLive(room)) {
      late().add(room);
    }
    if (mayBeOld) {
      late().suspend(room, Reason.TIMEOUT);
    }
    var _ = reader.remove(room);
    if (backlog().doubted.isEmpty()) {
      session.tellForwarder(new ForwarderMessage.Distrusted());
    }
    backlog().doubted.add(room);
    backlog()
        .arrears
        .park(room, new Position(post.position().epoch(), post.position().offset() - 1));
  }

  @Override
  public void onEvent(Event<Post> event) throws Exception {
    if (isInBulk()) {
      client.awaitCapacity();
    }
    client.onEvent(Editing.asShown(event, copy()));
  }

  @Override
  public void onNotice(Notice notice) throws Exception {
    if (notice instanceof Notice.Left(var room, _)) {
      onLeft(room);
    } else if (notice instanceof Notice.Rejoined(var room, _, _)) {
      onLeft(room);
    }
    if (isInBulk()) {
      client.awaitCapacity();
    }
    client.onNotice(notice);
  }

  /** Whether a word on each of the user's rooms may be more than can wait for a client. */
  boolean isInBulk() {
    return copy().open().size() + copy().ended().size() > ROOMS_THAT_FIT;
  }

  private void onLeft(String room) {
    session.unlisten(room);
    if (late != null) {
      late.forget(room);
    }
  }

  /** Even a live room's last posts may be on their way. */
  private Optional<Position> takeFromReader(String room) {
    if (reader.isLive(room)) {
      late().add(room);
      backlog().remainders.hurry(room);
    }
    return reader.remove(room);
  }

  private Backlog backlog() {
    if (backlog == null) {
      backlog = backlogOf(new Arrears(this, copy(), signedInAt));
    }
    return backlog;
  }

  private Backlog backlogOf(Arrears arrears) {
    return new Backlog(
        arrears,
        new Remainders(self, chat, client, session, arrears),
        copy().open(),
        chat.nanoTime());
  }

  private LateRooms late() {
    if (late == null) {
      late = new LateRooms(self, client);
    }
    return late;
  }
}
