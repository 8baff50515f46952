package dev.troupe.tidewire.chat.session;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.tidewire.chat.Client;
import dev.troupe.tidewire.chat.Cursor;
import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.SessionMessage;
import dev.troupe.topics.Event;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A client that shows to the {@link dev.troupe.tidewire.chat.forwarder.Blockages} whether its
 * session is waiting for it, and to the session whether it has been. It keeps its rooms from being
 * live during a lapse; see {@link Guard}. It is its own count of {@linkplain #edges edges}, which
 * spares each delivery an object.
 */
final class WatchedClient extends AtomicInteger implements Client {
  private static final Logger LOG = LoggerFactory.getLogger(WatchedClient.class);

  /**
   * The {@link Guard} sends clients away in the order of their lots, of which there are so many.
   */
  static final int LOTS = 8192;

  private static final Notice.Interrupted LAPSED = new Notice.Interrupted(Reason.TIMEOUT);

  /** A call that is this long has held up the client's requests. */
  private static final long HELD_UP = Duration.ofMillis(1).toNanos();

  /**
   * Such calls run up a debt, of which a quarter of the time that passes is forgiven. A client is
   * slow from this debt on, until it has none. A thread that loses its core stays below it.
   */
  private static final long DEBT_OF_THE_SLOW = Duration.ofMillis(100).toNanos();

  /** It takes 5 s to be forgiven, in which a client can send its refused posts again. */
  private static final long LARGEST_DEBT = Duration.ofMillis(1250).toNanos();

  /** What is known of a client's long calls. */
  private static final class Delays {
    /** When the session last had to wait for the client's capacity. */
    long heldUpUntil;

    long debtForgivenAt;
    long slowUntil;
    boolean wasEverSlow;

    Delays(long now) {
      heldUpUntil = now - Long.MAX_VALUE / 2;
      debtForgivenAt = heldUpUntil;
      slowUntil = heldUpUntil;
    }
  }

  private final Client client;
  private final ChatParts chat;
  private final long since;
  private final short lot;

  /** For the thread that sends clients away. */
  private boolean isSentAway;

  /** Most clients never have one. */
  private @Nullable Delays delays;

  /** The {@linkplain Guard#phase phase} in which its rooms may be live. */
  private int livePhase = -1;

  /** Whether its last word on that was a sign-in, as far as the session has spoken. */
  private volatile boolean isSignedIn;

  /** The last lapse of which it was told from outside. */
  private volatile int toldIn;

  /** The last lapse that its session has heard of, or the phase in which that began. */
  private volatile int heardOf;

  WatchedClient(Client client, ChatParts chat) {
    this.client = client;
    this.chat = chat;
    since = chat.nanoTime();
    lot = chat.guard().lotOf(client.user());
  }

  /** Begins a write for this client, unless its user has been closed since it came. */
  <T> CompletableFuture<T> write(Supplier<CompletableFuture<T>> write) {
    return chat.closures().write(user(), since, write);
  }

  /** The objects that a delivery reads. */
  List<?> readAhead() {
    return List.of(this, client, client.eventTarget());
  }

  /** How often a call has begun or ended, so it is odd during one. */
  AtomicInteger edges() {
    return this;
  }

  /** The time from which a wait counts. What has waited for the client is no sign of load. */
  long notHeldUpSince(long began) {
    return delays != null && began - delays.heldUpUntil < 0 ? delays.heldUpUntil : began;
  }

  /** Whether its posts may have piled up, here or in the client. */
  boolean wasSlowLately(long now) {
    return countsAsSlowFor(now) > 0;
  }

  /** If not, none of its posts has been paced. */
  boolean wasEverSlow() {
    return delays != null && delays.wasEverSlow;
  }

  /** In nanoseconds. */
  long countsAsSlowFor(long now) {
    return delays == null ? 0 : delays.slowUntil - now;
  }

  /** Call it once the guard has the session. */
  void enterPhase() {
    int phase = chat.guard().phase();
    heardOf = phase;
    livePhase = phase % 2 == 0 ? phase : -1;
  }

  /** For the guard. A client that fails here is told by its session. */
  void interruptFromOutside(int phase) {
    try {
      if (isSignedIn && client.onLapsed()) {
        toldIn = phase;
      }
    } catch (RuntimeException failure) {
      LOG.warn("The client of '{}' could not be told that its node is late", user(), failure);
    }
  }

  int lot() {
    return lot;
  }

  boolean isSentAway() {
    return isSentAway;
  }

  /** For the guard. */
  void sendAway() {
    isSentAway = true;
    client.onStranded();
  }

  /** For the guard, once all clients have been told. */
  boolean mustHearOf(int phase) {
    return isSignedIn || toldIn == phase;
  }

  /** For the guard, when the time to sign in again after that lapse is over. */
  void strandUnlessPast(int phase) {
    if (toldIn >= phase && heardOf < phase) {
      client.onStranded();
    }
  }

  /** Returns whether the client is interrupted by now, and waits to be signed in again. */
  boolean onLapse(int phase) throws Exception {
    heardOf = Math.max(heardOf, phase);
    boolean wasSignedIn = isSignedIn;
    if (wasSignedIn && toldIn < phase) {
      onNotice(LAPSED);
    }
    return wasSignedIn;
  }

  /** If not, none of its rooms is live, whatever the reader says. */
  boolean mayBeLive() {
    return livePhase == chat.guard().phase();
  }

  /** Returns whether rooms may only now be called live. */
  boolean onCaughtUp(int phase) {
    boolean isNews = phase == chat.guard().phase() && phase != livePhase;
    livePhase = isNews ? phase : livePhase;
    return isNews;
  }

  /** During a lapse {@code Live} is taken back, and not left out, since it may give a position. */
  @Override
  public void onEvent(Event<Post> event) throws Exception {
    pass(event);
    if (event instanceof Event.Live && !mayBeLive()) {
      pass(new Event.Suspended<>(event.topic(), LAPSED.reason()));
    }
  }

  private void pass(Event<Post> event) throws Exception {
    if (client.mayBlockOnEvents()) {
      long began = beginCall();
      client.onEvent(event);
      endCall(began);
    } else {
      client.onEvent(event);
    }
  }

  @Override
  public void onNotice(Notice notice) throws Exception {
    long began = beginCall();
    client.onNotice(notice);
    endCall(began);
    if (notice instanceof Notice.SignedIn || notice instanceof Notice.Interrupted) {
      isSignedIn = notice instanceof Notice.SignedIn;
    }
  }

  @Override
  public void onPageBegins() {
    client.onPageBegins();
  }

  @Override
  public void onPageEnds() {
    client.onPageEnds();
  }

  @Override
  public void awaitCapacity() {
    long began = beginCall();
    client.awaitCapacity();
    long now = endCall(began);
    if (delays != null && now - began >= HELD_UP) {
      delays.heldUpUntil = now;
    }
  }

  @Override
  public String user() {
    return client.user();
  }

  @Override
  public Optional<Map<String, Position>> positions() {
    return client.positions();
  }

  @Override
  public Optional<Map<String, Position>> left() {
    return client.left();
  }

  @Override
  public Optional<Cursor> cursor() {
    return client.cursor();
  }

  @Override
  public void onStart(Pid<SessionMessage> session) {
    client.onStart(session);
  }

  @Override
  public CompletableFuture<Boolean> isConnected() {
    return client.isConnected();
  }

  @Override
  public void challenge() {
    client.challenge();
  }

  @Override
  public CompletableFuture<Boolean> probe() {
    return client.probe();
  }

  @Override
  public void onDismissed() {
    client.onDismissed();
  }

  @Override
  public void onStranded() {
    client.onStranded();
  }

  @Override
  public void onClose() {
    client.onClose();
  }

  @Override
  public void onFailure(Reason reason, boolean restarting) {
    client.onFailure(reason, restarting);
  }

  private long beginCall() {
    countEdge();
    return chat.nanoTime();
  }

  /** Returns the time. */
  private long endCall(long began) {
    countEdge();
    long now = chat.nanoTime();
    if (now - began >= HELD_UP) {
      delays = delays != null ? delays : new Delays(now);
      long debt = Math.max(0, delays.debtForgivenAt - now) / 4 + (now - began);
      delays.debtForgivenAt = now + 4 * Math.min(debt, LARGEST_DEBT);
      if (debt >= DEBT_OF_THE_SLOW) {
        delays.slowUntil = delays.debtForgivenAt;
        delays.wasEverSlow = true;
      }
    }
    return now;
  }

  /** Only the session writes it. */
  private void countEdge() {
    setRelease(getPlain() + 1);
  }
}
