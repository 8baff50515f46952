package dev.troupe.tidewire.load;

import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.Request;
import dev.troupe.tidewire.client.Protocol;
import dev.troupe.tidewire.client.WebSocket;
import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.workload.Event.Fault;
import dev.troupe.tidewire.workload.Event.Kill;
import dev.troupe.tidewire.workload.Hosting;
import dev.troupe.topics.Event;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A recorder behind a real WebSocket. It connects to the node that the {@link Whereabouts} name at
 * that moment. When the connection ends, its successor signs in with its positions.
 *
 * <p>A close counts as a signal, which the audit demands a reason for, unless the workload has
 * killed the node, or has drained it and the node said that it is going away.
 */
final class SocketRecorder extends Recorder implements Link, WebSocket.Listener {
  private static final int GOING_AWAY = 1001;
  private static final int SESSION_LOST = 1011;
  private static final int TRY_ELSEWHERE = 1013;
  private static final int TOO_SLOW = 4004;
  private static final int LEAST_BACKOFF_MILLIS = 100;

  private final Crowd crowd;
  private final Access.Sockets access;

  /** How many of the workload's moves had happened when it chose its node. */
  private final int moves;

  private final int node;
  private final Protocol.Conversation conversation;
  private final CompletableFuture<Void> opened = new CompletableFuture<>();
  private volatile @Nullable WebSocket socket;
  private volatile boolean isAdmitted;

  SocketRecorder(Crowd crowd, Access.Sockets access, int user, int device) {
    super(crowd, user, device);
    this.crowd = crowd;
    this.access = access;
    moves = access.hosting().movesBy(crowd.stage().clock().seconds());
    node = crowd.whereabouts().nodeOf(user, device, moves);
    conversation = access.protocol().converse(this);
  }

  @Override
  public int node() {
    return node;
  }

  /** Completes when this connection has signed in or has ended. It never fails. */
  @Override
  CompletableFuture<?> open() {
    socket = access.sockets().open(access.gateways().get(node), this);
    if (isRetired()) {
      close();
    }
    return opened;
  }

  @Override
  Link link() {
    return this;
  }

  @Override
  void close() {
    WebSocket present = socket;
    if (present != null) {
      present.abort();
    }
  }

  @Override
  public void send(Request request) {
    conversation.send(request);
  }

  @Override
  public boolean offer(Request request) {
    send(request);
    return true;
  }

  @Override
  public boolean isOpen() {
    return Objects.requireNonNull(socket).isOpen();
  }

  @Override
  public void onOpen(WebSocket open) {
    socket = open;
    conversation.begin(open);
  }

  @Override
  public void onMessage(byte[] message) throws Exception {
    conversation.onMessage(message);
  }

  @Override
  public void onNotice(Notice notice) throws InterruptedException {
    if (notice instanceof Notice.SignedIn && !isAdmitted) {
      isAdmitted = true;
      watch();
      opened.complete(null);
    }
    super.onNotice(notice);
  }

  @Override
  public void onClosed(int code) {
    opened.complete(null);
    crowd.requests().onSessionEnded(this);
    if (isRetired()) {
      return;
    }
    Fault move = move().orElse(null);
    if (move instanceof Kill) {
      ifRecording(() -> displaced(Math.round(move.at() * 1e6)));
    } else if (move != null && code == GOING_AWAY) {
      ifRecording(() -> displaced(crowd.stage().clock().micros()));
    } else if (isAdmitted) {
      ifRecording(() -> interrupted(cause(code)));
    }
    if (code == TRY_ELSEWHERE) {
      tryElsewhereLater();
    } else if (isAdmitted) {
      crowd.drop(this);
    } else {
      access.failures().increment();
      int millis =
          ThreadLocalRandom.current().nextInt(LEAST_BACKOFF_MILLIS, 2 * LEAST_BACKOFF_MILLIS);
      crowd.later(millis, () -> crowd.drop(this));
    }
  }

  private void tryElsewhereLater() {
    Whereabouts whereabouts = crowd.whereabouts();
    ifRecording(this::signingIn);
    crowd.later(
        whereabouts.backoffMillis(userNumber(), device()),
        () -> {
          whereabouts
              .next(userNumber(), device(), node)
              .ifPresent(trip -> whereabouts.note(Lines.idOf(this), trip));
          crowd.drop(this);
        });
  }

  /** Whether the workload has killed its node since it connected. */
  boolean hasLostItsNodeTo(Kill kill) {
    return move().filter(kill::equals).isPresent();
  }

  /** A post's key is its tag. One without a key fails the check of its stamp. */
  @Override
  long tagOf(Event.Published<Post> post) {
    return post.key() == null ? 0 : Draft.tagOf(post.key().id());
  }

  /** The latest kill or drain of its node since it connected. */
  private Optional<Fault> move() {
    Hosting hosting = access.hosting();
    return IntStream.range(moves, hosting.movesBy(crowd.stage().clock().seconds()))
        .mapToObj(move -> hosting.moves().get(move).fault())
        .filter(fault -> fault.nodes().contains(node))
        .reduce((_, later) -> later);
  }

  private static Cause cause(int code) {
    return switch (code) {
      case SESSION_LOST -> Cause.NO_PROCESS;
      case TRY_ELSEWHERE -> Cause.SENT_AWAY;
      case TOO_SLOW -> Cause.MAILBOX_OVERFLOW;
      default -> Causes.unexpected("the close code " + code);
    };
  }
}
