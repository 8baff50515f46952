package dev.troupe.tidewire.gateway;

import dev.troupe.process.Pid;
import dev.troupe.process.Processes;
import dev.troupe.process.Reason;
import dev.troupe.tidewire.chat.Client;
import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.chat.Request;
import dev.troupe.tidewire.chat.SessionMessage;
import org.jspecify.annotations.Nullable;

/**
 * Ties a session to a socket: when either ends, so does the other. A restarted session would have
 * forgotten its watches and open requests, and a close is how the client learns of that.
 */
final class SocketClient implements Client {
  private final String user;
  private final Processes processes;
  private final Outbox outbox;
  private volatile @Nullable Pid<SessionMessage> session;
  private volatile boolean ended;

  SocketClient(String user, Processes processes, Outbox outbox) {
    this.user = user;
    this.processes = processes;
    this.outbox = outbox;
  }

  @Override
  public String user() {
    return user;
  }

  @Override
  public void onStart(Pid<SessionMessage> started) {
    session = started;
    var unused = processes.whenDown(started).thenRun(() -> outbox.close(Farewell.SESSION_LOST));
    if (ended) {
      started.send(new Request.Close());
    }
  }

  @Override
  public void onNotice(Notice notice) {
    if (notice instanceof Notice.Said said && Unread.isWorthSharing(said)) {
      outbox.sendShared(said);
    } else {
      outbox.send(Outbound.notice(notice, user, processes.id().name()));
    }
  }

  @Override
  public void onFailure(Reason reason, boolean restarting) {
    outbox.close(Farewell.SESSION_LOST);
  }

  /** Returns false if the session has yet to start. */
  boolean pass(Request request) {
    Pid<SessionMessage> started = session;
    if (started != null) {
      started.send(request);
    }
    return started != null;
  }

  /** The socket has closed. Either this sees the session, or {@link #onStart} sees this. */
  void end() {
    ended = true;
    pass(new Request.Close());
  }
}
