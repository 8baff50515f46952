package dev.troupe.tidewire.load;

import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.chat.Request;
import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.ledger.Entry;
import dev.troupe.tidewire.ledger.Entry.Answer;
import dev.troupe.tidewire.ledger.Entry.Setback;
import dev.troupe.tidewire.load.Retries.Retry;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * The posts that have not got through yet. Each is sent again with the same key, through whichever
 * session its client has by then, until 10 s after it was due. Then it is entered in the ledger.
 */
final class OpenPosts {
  /** A post that a client brings from a node that is gone may have taken effect. */
  static final Setback OF_THE_DISPLACED = new Setback(true, true, Answer.NONE, Cause.NONE);

  private static final long RETRY_FOR = 10_000_000;

  /** A session answers within 3 s, unless it has died or is stuck. */
  private static final long ANSWER_WITHIN = 4_000_000;

  private static final int FIRST_BACKOFF_MILLIS = 20;
  private static final int LONGEST_BACKOFF_MILLIS = 640;
  private static final Duration SWEEP_EVERY = Duration.ofMillis(250);

  /** Its fields are guarded by its own lock. */
  private static final class OpenPost {
    final Draft draft;

    /** Null if it is to be made from its seed. */
    final @Nullable String text;

    Setback setback;
    Answer lastAnswer = Answer.NONE;
    int backoffMillis = FIRST_BACKOFF_MILLIS;

    /** Whether it has been put under its tag. */
    boolean isListed;

    /** Whether it has been entered, or has gone to the {@link Retries}. */
    boolean concluded;

    /** Null unless an answer is awaited. */
    @Nullable Link sentTo;

    long sentAt;

    /** The connection of the last attempt. */
    int connection;

    /** Where its client was at the last attempt. */
    int node;

    OpenPost(Draft draft, @Nullable String text, Setback setback, int node) {
      this.node = node;
      this.draft = draft;
      this.text = text;
      this.setback = setback;
    }

    OpenPost(Retry retry) {
      this(retry.draft(), null, new Setback(true, false, retry.first(), Cause.NONE), retry.node());
      backoffMillis = retry.backoffMillis();
      lastAnswer = retry.last();
    }
  }

  private record Attempt(Link link, Request.Say say) {}

  /** Its high bits are a time, so posts that are open together share the table's cache lines. */
  private record Tag(long bits) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Tag that && bits == that.bits;
    }

    @Override
    public int hashCode() {
      return (int) (bits >>> 31);
    }
  }

  private final Crowd crowd;
  private final Stage stage;
  private final Map<Tag, OpenPost> byTag = new ConcurrentHashMap<>();

  /** By tag, the last attempt of each post that was not sent when due, until the post is back. */
  private final Map<Long, Long> sentLateAt = new ConcurrentHashMap<>();

  private final Retries retries = new Retries();
  private final Object retrying = new Object();
  private final LongAdder setbacks = new LongAdder();
  private volatile @Nullable Departure departure;

  @SuppressWarnings("unused") // It keeps the compiler from dropping the reads.
  private long read;

  OpenPosts(Crowd crowd) {
    this.crowd = crowd;
    this.stage = crowd.stage();
  }

  /** Makes a new post. */
  void post(Recorder poster, int room, long due, String text, long textSeed) {
    long tag = stage.witness().stamp(due, poster, room, poster.user(), text);
    boolean sendsPosition = stage.workload().hasDurablePosts() && !poster.isPlain();
    Position after = sendsPosition ? poster.positionIn(room) : null;
    var draft = new Draft(poster.userNumber(), poster.device(), room, due, tag, textSeed, after);
    if (!open(new OpenPost(draft, text, Setback.NONE, poster.node()))) {
      post(poster, room, due + 1, text, textSeed); // The tag is taken.
    }
  }

  /** Goes on with a post that a client has brought from another node. */
  void resume(Draft draft, Setback setback) {
    open(new OpenPost(draft, null, setback, stage.index()));
  }

  /** Returns false if the answer is not to an open post. */
  boolean onAnswer(Notice.Answer notice) {
    OpenPost post = byTag.get(new Tag(notice.tag()));
    if (post == null) {
      return false;
    }
    synchronized (post) {
      if (notice instanceof Notice.Accepted accepted) {
        stage.witness().countHop(post.draft.room(), notice.tag());
        post.lastAnswer = Answer.ACCEPTED;
        conclude(post, accepted.position());
      } else if (post.sentTo == null) {
        return true; // It answers an attempt that has been given up.
      } else if (notice instanceof Notice.Unconfirmed unconfirmed) {
        onSetback(post, Answer.UNCONFIRMED, Causes.of(unconfirmed.reason()), 0);
      } else {
        onRefused(post, (Notice.Refused) notice);
      }
    }
    return true;
  }

  /** A post has reached its author's first client. It is timed from its last attempt. */
  void onBack(long tag, boolean isSlow) {
    Long sentAt = sentLateAt.isEmpty() ? null : sentLateAt.remove(tag);
    if (!isSlow) {
      stage.witness().timeAccepted(tag, sentAt);
    }
  }

  /** Makes the retries, and looks for attempts that will get no answer, until it is interrupted. */
  void sweep() throws InterruptedException {
    for (long sweptAt = System.nanoTime(); ; ) {
      if (!retryThoseNext(Math.floorDiv(stage.clock().micros(), 1000))) {
        Thread.sleep(retries.isEmpty() ? FIRST_BACKOFF_MILLIS / 2 : 1);
      }
      if (System.nanoTime() - sweptAt >= SWEEP_EVERY.toNanos()) {
        sweptAt = System.nanoTime();
        byTag.values().forEach(this::checkOn);
      }
    }
  }

  /** From now on the open posts are saved with their clients. */
  void saveTo(Departure departure) {
    this.departure = departure;
    synchronized (retrying) { // Posts can then only go from the first place to the second.
      for (OpenPost post : byTag.values()) {
        synchronized (post) {
          if (!post.concluded) {
            departure.opened(post.draft);
          }
        }
      }
      retries.forEach(retry -> departure.opened(retry.draft()));
    }
  }

  boolean isEmpty() {
    return byTag.isEmpty() && retries.isEmpty();
  }

  /** Takes the count of posts whose first answer was not an acceptance. */
  long drainSetbacks() {
    return setbacks.sumThenReset();
  }

  /** Enters the posts that are still open when the run is over. */
  void giveUp() {
    for (OpenPost post : byTag.values()) {
      synchronized (post) {
        delay(post, post.sentTo != null);
        conclude(post, null);
      }
    }
    while (!retries.isEmpty()) {
      retryThoseNext(Long.MAX_VALUE);
    }
  }

  /** The worker that a send wakes may take this thread's core, and would spin for the lock. */
  private boolean open(OpenPost post) {
    Attempt first;
    synchronized (post) {
      if (!list(post)) {
        return false;
      }
      Departure leaving = departure;
      if (leaving != null) {
        leaving.opened(post.draft);
      }
      first = prepare(post);
    }
    send(post, first);
    return true;
  }

  /** Returns null if nothing is to be sent now. */
  private @Nullable Attempt prepare(OpenPost post) {
    Draft draft = post.draft;
    // A post that waits for its client's session reaches no door, and must not count as admitted.
    // One that the door has just refused had a session, and is spared the cache misses of a look.
    boolean asksFirst =
        post.lastAnswer == Answer.OVERLOADED && crowd.wayTo(draft.user(), draft.device()) == null;
    if (post.concluded || (asksFirst && isRefusedAtTheDoor(post))) {
      return null;
    }
    Recorder client = crowd.client(draft.user(), draft.device());
    if (client == null) {
      if (crowd.wayTo(draft.user(), draft.device()) instanceof Trips way) {
        way.follow(draft, post.setback);
        unlist(post);
      } else {
        retryLater(post, 0); // It may be ahead of its client.
      }
      return null;
    }
    post.node = client.node();
    post.connection = client.connection();
    Link link = client.linkFor(draft.room());
    if (link == null || !list(post)) {
      retryLater(post, 0);
      return null;
    }
    if (!asksFirst && isRefusedAtTheDoor(post)) {
      return null;
    }
    post.sentTo = link;
    post.sentAt = draft.due();
    if (post.setback.delayed()) {
      post.sentAt = stage.clock().micros();
      sentLateAt.put(draft.tag(), post.sentAt);
    }
    String text =
        post.text != null
            ? post.text
            : Payloads.text(stage.workload().payloadBytes(), draft.textSeed());
    long madeAt = stage.clock().nanoTimeAt(post.sentAt);
    return new Attempt(
        link,
        new Request.Say(
            draft.tag(), Ids.room(draft.room()), text, null, draft.key(), draft.after(), madeAt));
  }

  private boolean isRefusedAtTheDoor(OpenPost post) {
    Notice.Refused refusal = stage.access().refusalOfAPost(post.draft.tag()).orElse(null);
    if (refusal != null) {
      onRefused(post, refusal);
    }
    return refusal != null;
  }

  private void send(OpenPost post, @Nullable Attempt attempt) {
    if (attempt != null && !attempt.link().offer(attempt.say())) {
      synchronized (post) {
        if (post.sentTo == attempt.link()) {
          onRefused(post, new Notice.Refused(post.draft.tag(), Notice.Refusal.OVERLOADED));
        }
      }
    }
  }

  /** Returns false if another post has its tag just now. */
  private boolean list(OpenPost post) {
    post.isListed = post.isListed || byTag.putIfAbsent(new Tag(post.draft.tag()), post) == null;
    return post.isListed;
  }

  private void unlist(OpenPost post) {
    post.concluded = true;
    if (post.isListed) {
      byTag.remove(new Tag(post.draft.tag()));
    }
  }

  private void onRefused(OpenPost post, Notice.Refused refusal) {
    long wait = stage.workload().ignoresRetryAfter() ? 0 : refusal.retryAfterMillis();
    if (post.sentTo != null && !post.setback.inDoubt()) {
      sentLateAt.remove(post.draft.tag());
    }
    onSetback(post, Causes.answer(refusal), Cause.NONE, wait);
  }

  private void checkOn(OpenPost post) {
    synchronized (post) {
      if (post.sentTo == null) {
        return;
      }
      if (!post.sentTo.isOpen() || crowd.wayTo(post.draft.user(), post.draft.device()) != null) {
        delay(post, true);
        retryLater(post, 0);
      } else if (stage.clock().micros() - post.sentAt > ANSWER_WITHIN) {
        onSetback(post, Answer.UNCONFIRMED, Cause.TIMEOUT, 0);
      }
    }
  }

  private void onSetback(OpenPost post, Answer answer, Cause cause, long waitMillis) {
    if (post.setback.first() == Answer.NONE) {
      post.setback = new Setback(true, post.setback.inDoubt(), answer, cause);
      setbacks.increment();
    }
    delay(post, !answer.isRefusal());
    post.lastAnswer = answer;
    if (answer == Answer.NOT_IN_ROOM || answer == Answer.TOO_LATE) {
      conclude(post, null);
    } else {
      retryLater(post, waitMillis);
    }
  }

  private void retryLater(OpenPost post, long atLeastMillis) {
    delay(post, false);
    post.sentTo = null;
    int backoff = ThreadLocalRandom.current().nextInt(post.backoffMillis / 2, post.backoffMillis);
    long millis = Math.max(backoff, atLeastMillis);
    post.backoffMillis = Math.min(LONGEST_BACKOFF_MILLIS, 2 * post.backoffMillis);
    long now = stage.clock().micros();
    if (now + millis * 1000 > post.draft.due() + RETRY_FOR) {
      conclude(post, null);
      return;
    }
    long nowMillis = Math.floorDiv(now, 1000);
    long at = Math.ceilDiv(now, 1000) + millis;
    if (!post.setback.inDoubt()) { // No answer can come, so it need not be found by its tag.
      var retry =
          new Retry(
              post.draft, post.node, post.backoffMillis, post.setback.first(), post.lastAnswer);
      retries.add(retry, nowMillis, at);
      unlist(post);
      return;
    }
    retries.add(() -> attemptAgain(post), nowMillis, at);
  }

  private boolean retryThoseNext(long now) {
    synchronized (retrying) {
      return retries.takeNext(now, this::attemptAgain);
    }
  }

  /** Finds the clients in a loop of its own, in which the cache misses overlap. */
  private void attemptAgain(List<Retry> some) {
    for (Retry retry : some) {
      if (retry.last() != Answer.OVERLOADED // Most of those are refused again without a client.
          && crowd.latest(retry.draft().user(), retry.draft().device())
              instanceof Recorder client) {
        read += client.readAhead();
      }
    }
    some.forEach(retry -> attemptAgain(new OpenPost(retry)));
  }

  private void attemptAgain(OpenPost post) {
    synchronized (post) {
      if (!crowd.isOver()) {
        send(post, prepare(post));
      } else if (!post.isListed) {
        conclude(post, null);
      }
    }
  }

  private static void delay(OpenPost post, boolean inDoubt) {
    Setback before = post.setback;
    post.setback = new Setback(true, before.inDoubt() || inDoubt, before.first(), before.cause());
  }

  /** Enters a post, unless its client has taken it to another node. */
  private void conclude(OpenPost post, @Nullable Position accepted) {
    if (post.concluded) {
      return;
    }
    post.sentTo = null;
    Draft draft = post.draft;
    boolean slow = crowd.slowReceivers().includes(draft.user(), draft.device());
    var entry =
        new Entry.Post(
            draft.room(),
            draft.user(),
            new Entry.Seat(post.node, draft.device(), slow),
            post.connection,
            draft.due(),
            stage.clock().micros(),
            post.lastAnswer,
            post.setback,
            accepted == null ? 0 : accepted.epoch(),
            accepted == null ? 0 : accepted.offset());
    Departure leaving = departure;
    if (leaving == null) {
      stage.ledger().accept(entry);
    } else {
      leaving.concluded(draft, entry);
    }
    unlist(post);
  }
}
