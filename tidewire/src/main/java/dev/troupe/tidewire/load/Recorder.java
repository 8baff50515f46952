package dev.troupe.tidewire.load;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.tidewire.chat.Client;
import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.chat.Request;
import dev.troupe.tidewire.chat.SessionMessage;
import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.witness.Tally;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The benchmark's client: where the service has a socket, this has a {@link Tally}. It is one, and
 * does not have one, since there are 170,000 to a node and their bytes count as the processes'.
 */
final class Recorder extends Tally implements Client {
  /** Something that befell the session at a time, and that its own turn has yet to enter. */
  private record Mark(Cause cause, long at) {}

  private final Crowd crowd;
  private final short seat;
  private volatile @Nullable Pid<SessionMessage> session;
  private volatile @Nullable Mark failure;
  private volatile @Nullable Mark closing;
  private volatile boolean hasSignedIn;
  private volatile short watchedSessions = -1;

  Recorder(Crowd crowd, int user, int seat, boolean slow) {
    super(crowd.stage().witness(), user, slow);
    this.crowd = crowd;
    this.seat = (short) seat;
  }

  @Override
  public String user() {
    return Ids.user(userNumber());
  }

  @Override
  public void onStart(Pid<SessionMessage> started) {
    session = started;
    enterFailure();
    if (closing != null) {
      started.send(new Request.Close());
    } else if (seat == 0) {
      watchedSessions = -1;
      crowd
          .stage()
          .world()
          .watchedBy(userNumber())
          .ifPresent(other -> send(new Request.Watch(Ids.user(other))));
    }
  }

  @Override
  public void onNotice(Notice notice) throws InterruptedException {
    if (isSlow()) {
      crowd.slowReceivers().delay(userNumber(), seat);
    }
    if (crowd.isOver()) {
      return;
    }
    switch (notice) {
      case Notice.Said said -> onSaid(said);
      case Notice.Answer answer -> crowd.requests().onAnswer(answer);
      case Notice.Live(var room) -> live(Ids.number(room));
      case Notice.Gap(var room, var reason) -> gap(Ids.number(room), Causes.of(reason));
      case Notice.Left(var room) -> left(Ids.number(room));
      case Notice.Interrupted(var reason) -> interrupted(Causes.of(reason), now());
      case Notice.Online(var _, int sessions) -> watchedSessions = (short) sessions;
      case Notice.SignedIn(var rooms) -> {
        signedIn(rooms.stream().mapToInt(Ids::number).toArray());
        if (!hasSignedIn) {
          hasSignedIn = true;
          crowd.onFirstSignIn(this);
        }
      }
    }
  }

  @Override
  public void onClose() {
    if (!crowd.isOver()) {
      finish();
      crowd.onClosed(this);
    }
  }

  @Override
  public void onFailure(Reason reason, boolean restarting) {
    if (failure == null) {
      failure = new Mark(Causes.of(reason), now());
    }
    if (!restarting) {
      crowd.reopenLater(this);
    }
  }

  @Override
  public String toString() {
    return user() + "/" + seat;
  }

  int seatNumber() {
    return seat;
  }

  boolean hasSignedIn() {
    return hasSignedIn;
  }

  /** How many sessions the watched user was last said to have; -1 before any news. */
  int watchedSessions() {
    return watchedSessions;
  }

  Pid<SessionMessage> session() {
    return Objects.requireNonNull(session, "The session has not started");
  }

  void send(Request request) {
    session().send(request);
  }

  /** Nothing is owed from now on, however long the session takes to get to it. */
  void close() {
    closing = new Mark(Cause.CLOSED, now());
    if (session != null) {
      send(new Request.Close());
    }
  }

  /** Enters all that is open. The session must have no more turns. */
  void finish() {
    enterFailure();
    Mark end = Objects.requireNonNullElse(closing, new Mark(Cause.FINISHED, now()));
    end(end.cause, end.at);
  }

  private void onSaid(Notice.Said said) {
    int room = Ids.number(said.room());
    said(room, said.number(), said.author(), said.text(), said.tag());
    if (seat == 0 && closing == null) {
      crowd.stage().witness().countHop(room, said.tag()); // From the room to this session's user.
    }
  }

  private void enterFailure() {
    Mark failed = failure;
    if (failed != null) {
      failure = null;
      interrupted(failed.cause, failed.at);
    }
  }

  private long now() {
    return crowd.stage().clock().micros();
  }
}
