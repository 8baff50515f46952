package dev.troupe.tidewire.gateway;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.tidewire.chat.Client;
import dev.troupe.tidewire.chat.Cursor;
import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.Request;
import dev.troupe.tidewire.chat.SessionMessage;
import dev.troupe.tidewire.chat.session.MarkReviews;
import dev.troupe.topics.Event;
import dev.troupe.topics.Position;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Ties a session to a socket: when either ends, so does the other. A restarted session would have
 * forgotten its watches and open requests, and a close is how the client learns of that. It then
 * signs in again with its positions.
 */
final class SocketClient implements Client {
  private static final Frame LAPSED =
      Frame.of(Frame.TEXT, Outbound.interrupted(Reason.TIMEOUT).toBytes());

  private final String user;
  private final Service service;
  private final Outbox outbox;
  private volatile @Nullable Pid<SessionMessage> session;
  private volatile Resumption brought;
  private volatile boolean ended;

  SocketClient(String user, Resumption brought, Service service, Outbox outbox) {
    this.user = user;
    this.brought = brought;
    this.service = service;
    this.outbox = outbox;
  }

  @Override
  public String user() {
    return user;
  }

  @Override
  public Optional<Map<String, Position>> positions() {
    return brought.positions();
  }

  @Override
  public Optional<Map<String, Position>> left() {
    return brought.left();
  }

  @Override
  public Optional<Cursor> cursor() {
    return brought.cursor();
  }

  @Override
  public void onStart(Pid<SessionMessage> started) {
    session = started;
    var unused =
        service.node().whenDown(started).thenRun(() -> outbox.close(Farewell.SESSION_LOST));
    if (ended) {
      started.send(new Request.Close());
    }
  }

  @Override
  public void onEvent(Event<Post> event) {
    if (event instanceof Event.Published<Post> post) {
      outbox.send(service.recentPosts().frameOf(post));
    } else {
      outbox.send(Outbound.event(event));
    }
  }

  @Override
  public boolean mayBlockOnEvents() {
    return false;
  }

  @Override
  public Object eventTarget() {
    return outbox;
  }

  @Override
  public void onNotice(Notice notice) {
    if (notice instanceof Notice.SignedIn) {
      brought = Resumption.NONE; // The session has its own copy.
    } else if (notice instanceof Notice.Refused refusal && refusal.retryAfterMillis() > 0) {
      outbox.onToldToWait(refusal.retryAfterMillis());
    } else if (isPassing(notice) && outbox.isBehind()) {
      // It would come late, and must not cost a slow client its connection.
      if (notice instanceof Notice.Read && session instanceof Pid<SessionMessage> started) {
        started.send(new MarkReviews.Dropped());
      }
      return;
    } else if (notice instanceof Notice.Answer answer
        && isAPage(answer)
        && outbox.isNodeOverfull()) {
      onNotice(new Notice.Refused(answer.tag(), Notice.Refusal.OVERLOADED));
      return;
    }
    outbox.send(Outbound.notice(notice, user, service.node().id().name(), service.chat()));
  }

  /** These may be long, and their requests have no effect. */
  private static boolean isAPage(Notice.Answer answer) {
    return answer instanceof Notice.History
        || answer instanceof Notice.Members
        || answer instanceof Notice.Conversations
        || answer instanceof Notice.Reads;
  }

  private boolean isPassing(Notice notice) {
    return notice instanceof Notice.Signalled
        || (notice instanceof Notice.Read read && !read.user().equals(user));
  }

  @Override
  public void onPageBegins() {
    outbox.beginPage();
  }

  @Override
  public void onPageEnds() {
    outbox.endPage();
  }

  @Override
  public void awaitCapacity() {
    outbox.awaitCapacity();
  }

  /** The event loop must not wait for whatever depends on the answer. */
  @Override
  public CompletableFuture<Boolean> isConnected() {
    return answerOf(outbox::lookForClose);
  }

  @Override
  public CompletableFuture<Boolean> probe() {
    return answerOf(outbox::probe);
  }

  private static CompletableFuture<Boolean> answerOf(Consumer<Consumer<Boolean>> look) {
    var answer = new CompletableFuture<Boolean>();
    look.accept(isOpen -> Thread.startVirtualThread(() -> answer.complete(isOpen)));
    return answer;
  }

  @Override
  public void challenge() {
    outbox.challenge();
  }

  @Override
  public boolean onLapsed() {
    outbox.sendAtOnce(LAPSED);
    return true;
  }

  @Override
  public void onDismissed() {
    outbox.close(Farewell.GOING_AWAY);
  }

  @Override
  public void onStranded() {
    outbox.close(Farewell.TRY_ELSEWHERE);
  }

  @Override
  public void onFailure(Reason reason, boolean restarting) {
    outbox.close(Farewell.SESSION_LOST);
  }

  /** Returns false if the session has yet to start. */
  boolean pass(Request request, boolean mayHaveOutlastedAKey) {
    Pid<SessionMessage> started = session;
    if (started == null) {
      return false;
    }
    if (request instanceof Request.Say post
        && post.key() != null
        && post.after() == null
        && mayHaveOutlastedAKey) {
      onNotice(new Notice.Refused(post.tag(), Notice.Refusal.OVERLOADED));
    } else if (request instanceof Request.Say post
        && service.chat().refusalOfAPost(post.tag(), hashOf(post)).orElse(null)
            instanceof Notice refusal) {
      onNotice(refusal);
    } else if (request instanceof Request.Signal signal
        && service.chat().refusalOfAPost(signal.tag()).orElse(null) instanceof Notice refusal) {
      onNotice(refusal);
    } else if (request instanceof Request.OfAPost change
        && service.chat().refusalOfAPost(change.tag()).orElse(null) instanceof Notice refusal) {
      onNotice(refusal);
    } else {
      started.send(request);
    }
    return true;
  }

  private long hashOf(Request.Say post) {
    String sameInARetry = post.key() != null ? post.key() : post.text();
    return ((long) user().hashCode() << Integer.SIZE) + sameInARetry.hashCode();
  }

  /** The socket has closed. Either this sees the session, or {@link #onStart} sees this. */
  void end() {
    ended = true;
    pass(new Request.Close(), false);
  }
}
