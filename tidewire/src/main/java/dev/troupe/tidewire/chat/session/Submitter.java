package dev.troupe.tidewire.chat.session;

import dev.troupe.process.Context;
import dev.troupe.tidewire.chat.Notice.Refusal;
import dev.troupe.tidewire.chat.Notice.Refused;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.Request;
import dev.troupe.tidewire.chat.SessionMessage;
import dev.troupe.tidewire.chat.forwarder.Audience;
import dev.troupe.tidewire.chat.room.Room;
import dev.troupe.tidewire.chat.room.Standing;
import dev.troupe.topics.Key;
import dev.troupe.topics.Reader;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Ticket;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Passes a session's posts on to their rooms, in order, and answers them. It runs inside the
 * session, which makes one only once it {@linkplain #isNeeded is needed}.
 *
 * <p>Posts pile up behind a slow client, in its session or in the client itself. If they all went
 * on when it recovers, the room would refuse everybody's. So they are <i>paced</i> for a while:
 * only a few may be on their way, until the session has read them in their rooms. The rest wait
 * here. Thus a client that is behind also does not push out of the room what it has yet to fetch.
 */
public final class Submitter {
  /**
   * The mailbox has room for so many beside requests, which may fill half, and its user's steps.
   */
  private static final int MOST_RECEIPTS_BY_MAIL = 64;

  /**
   * So many {@linkplain Audience#units(Post) units} may be on their way, or go in one round. It
   * widens in the last two seconds of the pacing, so that this does not end in a burst.
   */
  private static final int WINDOW = 8;

  /**
   * For posts that have waited long since a replay held up the session. It runs only for a moment
   * between two such waits, and must then pass on all that a connection can send during one.
   */
  private static final int WINDOW_OF_THE_OVERDUE = 256;

  /** In units too. It is as much as the mailbox takes of short posts. */
  private static final int MOST_WAITING = 4096;

  /** A post that has waited so long, here or in the mailbox, is refused. */
  static final long LONGEST_WAIT = Duration.ofSeconds(1).toNanos();

  /**
   * A post with a key is refused once it is so old, whatever it has waited for. With the gateway's
   * 3 s, that is the 10 s for which a topic keeps keys beyond its promise and its own queues.
   */
  private static final long OLDEST_WITH_A_KEY = Duration.ofSeconds(7).toNanos();

  /** A post may never be read, as when its room is left. */
  private static final long LONGEST_WAY = Duration.ofSeconds(3).toNanos();

  /** A client that has caught up must leave the others time to. */
  private static final Duration ROUND = Duration.ofMillis(20);

  /** Has the posts that wait looked at. */
  public record Look() implements SessionMessage.Internal {}

  private record Paced(Request.Say say, Standing standing, long since) {}

  private final Context<SessionMessage> self;
  private final ChatParts chat;
  private final WatchedClient client;
  private final Reader<Post> reader;
  private final Queue<Paced> waiting = new ArrayDeque<>(0);
  private final Queue<Paced> onTheirWay = new ArrayDeque<>(0);
  private int waitingUnits;
  private boolean isLookDue;
  private long roundBegan;
  private int unitsInRound;
  private int receiptsByMail;

  Submitter(
      Context<SessionMessage> self,
      ChatParts chat,
      WatchedClient client,
      Reader<Post> reader,
      int receiptsByMail) {
    this.receiptsByMail = receiptsByMail;
    this.self = self;
    this.chat = chat;
    this.client = client;
    this.reader = reader;
    roundBegan = chat.nanoTime();
  }

  /** Whether a session's next post may have to be paced, or answered by a callback. */
  static boolean isNeeded(WatchedClient client, int receiptsByMail) {
    return client.wasEverSlow() || receiptsByMail >= MOST_RECEIPTS_BY_MAIL;
  }

  /** Whether its room might forget its key before it gets there. */
  static boolean mayOutwaitItsKey(Request.Say say, long now) {
    return say.key() != null && now - say.madeAt() >= OLDEST_WITH_A_KEY;
  }

  /** The session gets a {@link Session.Local.Receipted}. */
  static void submitByMail(
      Context<SessionMessage> self, ChatParts chat, Post post, Request.Say say, Standing standing) {
    long tag = say.tag();
    chat.rooms()
        .get(say.room())
        .submit(
            keyOf(post, say),
            say.after(),
            request(post, standing),
            self.pid(),
            it -> new Session.Local.Receipted(tag, it));
  }

  void submit(Request.Say say, Standing standing) throws Exception {
    long now = chat.nanoTime();
    if (waiting.isEmpty() && !client.wasSlowLately(now)) {
      submitAtOnce(say, standing);
    } else if (waitingUnits >= MOST_WAITING) {
      client.onNotice(new Refused(say.tag(), Refusal.OVERLOADED));
    } else {
      waiting.add(new Paced(say, standing, now));
      waitingUnits += units(say);
      submitWhatFits();
    }
  }

  /** A leave or the session's end must not overtake the posts that came before it. */
  void flush() throws Exception {
    while (!waiting.isEmpty()) {
      Standing standing = waiting.element().standing();
      Request.Say say = takeNext();
      if (!reader.isInReach(say.room())) {
        client.onNotice(new Refused(say.tag(), Refusal.UNAVAILABLE));
      } else if (mayOutwaitItsKey(say, chat.nanoTime())) {
        client.onNotice(new Refused(say.tag(), Refusal.OVERLOADED));
      } else {
        submitAtOnce(say, standing);
      }
    }
  }

  void onReceipt(Session.Local.Receipted mail) throws Exception {
    receiptsByMail--;
    onReceipt(mail.tag(), mail.receipt());
  }

  /** The client has been given this post. */
  void onRead(Post post) throws Exception {
    if (!onTheirWay.isEmpty() && post.author().equals(client.user())) {
      onArrived(post.tag());
    }
  }

  void look() throws Exception {
    isLookDue = false;
    submitWhatFits();
  }

  /** A room that catches up sends thousands of receipts at once. Callbacks overflow no mailbox. */
  private void submitAtOnce(Request.Say say, Standing standing) {
    Post post = say.by(client.user());
    if (receiptsByMail < MOST_RECEIPTS_BY_MAIL) {
      receiptsByMail++;
      submitByMail(self, chat, post, say, standing);
    } else {
      long tag = say.tag();
      self.onComplete(
          chat.rooms()
              .get(say.room())
              .submit(keyOf(post, say), say.after(), request(post, standing)),
          receipt -> onReceipt(tag, receipt));
    }
  }

  private void submitWhatFits() throws Exception {
    long now = chat.nanoTime();
    if (!client.wasSlowLately(now)) {
      onTheirWay.clear();
      flush();
      return;
    }
    onTheirWay.removeIf(post -> now - post.since() >= LONGEST_WAY);
    if (now - roundBegan >= ROUND.toNanos()) {
      roundBegan = now;
      unitsInRound = 0;
    }
    while (waiting.peek() instanceof Paced(var say, var standing, long since)) {
      int window = now - since >= LONGEST_WAIT ? WINDOW_OF_THE_OVERDUE : window(now);
      if (!reader.isInReach(say.room())) {
        client.onNotice(new Refused(takeNext().tag(), Refusal.UNAVAILABLE));
      } else if (now - client.notHeldUpSince(since) >= LONGEST_WAIT || mayOutwaitItsKey(say, now)) {
        client.onNotice(new Refused(takeNext().tag(), Refusal.OVERLOADED));
      } else if (unitsInRound < window && unitsOnTheirWay() < window) {
        unitsInRound += units(say);
        onTheirWay.add(new Paced(say, standing, now));
        submitAtOnce(takeNext(), standing);
      } else {
        lookLater();
        return;
      }
    }
  }

  private int window(long now) {
    long seconds = Duration.ofNanos(client.countsAsSlowFor(now)).toSeconds();
    return seconds >= 2 ? WINDOW : seconds == 1 ? 4 * WINDOW : 16 * WINDOW;
  }

  private void lookLater() {
    if (!isLookDue) {
      isLookDue = true;
      self.sendAfter(ROUND, new Look());
    }
  }

  private int unitsOnTheirWay() {
    return onTheirWay.stream().mapToInt(post -> units(post.say())).sum();
  }

  private void onArrived(long tag) throws Exception {
    if (onTheirWay.removeIf(post -> post.say().tag() == tag)) {
      submitWhatFits();
    }
  }

  private Request.Say takeNext() {
    Request.Say next = waiting.remove().say();
    waitingUnits -= units(next);
    return next;
  }

  private int units(Request.Say say) {
    return Audience.units(say.by(client.user()));
  }

  private static @Nullable Key keyOf(Post post, Request.Say say) {
    return say.key() == null ? null : new Key(post.author(), say.key());
  }

  private static Function<Ticket, Room.Command> request(Post post, Standing standing) {
    return ticket -> Room.Publish.of(post, standing, ticket);
  }

  private void onReceipt(long tag, Receipt receipt) throws Exception {
    client.onNotice(Room.answer(tag, receipt));
    if (!(receipt instanceof Receipt.Accepted accepted) || accepted.repeat()) {
      onArrived(tag); // There is nothing to be read.
    }
  }
}
