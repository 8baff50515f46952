package dev.troupe.tidewire.chat.forwarder;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Reason;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.forwarder.ForwarderMessage.Open;
import dev.troupe.tidewire.chat.forwarder.FromUser.Forwarded;
import dev.troupe.tidewire.stays.Stays;
import dev.troupe.topics.Event;
import dev.troupe.topics.Feeds;
import dev.troupe.topics.Position;
import dev.troupe.topics.Update;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Has a feed of each of a user's rooms, and passes their updates to that user's sessions on this
 * node. It holds no name and no position, so it costs little to start and may crash at any time.
 *
 * <p>Invariant: a session is first sent a {@link RecordCopy} that has every change from before it
 * opened.
 */
@SuppressWarnings("NullAway.Init") // The context comes with onStart.
public final class Forwarder implements Behavior<ForwarderMessage>, RecordCopy.Listener {
  /** One object, so that all of a room's forwarders on a node share each message. */
  public static final Function<Update<Post>, Forwarded> FORWARD = Forwarded::new;

  /** A client that connects again at once finds the feeds in place. */
  private static final Duration LINGER = Duration.ofSeconds(2);

  /** For a feed whose stay is not known. */
  private static final Position NO_LIMIT = new Position(0, 0);

  private final Forwarders forwarders;
  private final String user;
  private final Feeds<Post, ForwarderMessage> feeds;
  private final Audience sessions;
  private final CompletableFuture<Boolean> isHeld;
  private RecordCopy copy;

  /** The sessions that it monitors, with those that wait for their first copy. */
  private int opened;

  private boolean isInterrupted;

  /** The sessions that wait for their first copy. */
  private List<Open> waiting = List.of();

  Forwarder(Forwarders forwarders, String user, CompletableFuture<Boolean> isHeld) {
    this.isHeld = isHeld;
    this.forwarders = forwarders;
    this.user = user;
    sessions = new Audience(forwarders.blockages);
    feeds = new Feeds<>(forwarders.rooms, FORWARD);
  }

  @Override
  public void onStart(Context<ForwarderMessage> self) {
    copy = new RecordCopy(self, forwarders, user, this, isHeld);
  }

  @Override
  public void onMessage(Context<ForwarderMessage> self, ForwarderMessage message) {
    switch (message) {
      case Forwarded update -> {
        if (!isInterrupted) {
          sessions.sendAll(self, update);
        }
        if (update.update() instanceof Event.Suspended) {
          for (Open open : waiting) {
            if (!open.reading().isEmpty()) {
              open.session().send(update);
            }
          }
        }
      }
      case Open open -> {
        opened++;
        self.monitor(open.session());
        if (!open.reading().isEmpty()) {
          adopt(self, open);
        }
        waiting = waiting.isEmpty() ? new ArrayList<>(4) : waiting;
        waiting.add(open);
        copy.want(open.since());
      }
      case ForwarderMessage.Check(long since) -> copy.want(since);
      case ForwarderMessage.Distrusted _ -> copy.onDistrusted();
      case ForwarderMessage.Review _ -> copy.review();
      case ForwarderMessage.CutOff _ -> copy.onCutOff();
      case RecordCopy.Due due -> copy.onDue(due);
      case ForwarderMessage.Blocked(var session) -> sessions.stopPacing(session);
      case ForwarderMessage.RepeatHeads _ -> feeds.repeatHeads();
      case ForwarderMessage.Retire _ -> {
        if (opened == 0) {
          forwarders.forget(user);
          self.stop();
        }
      }
    }
    lendSessions();
  }

  @Override
  public void onDown(Context<ForwarderMessage> self, Down down) {
    sessions.remove(down.pid());
    if (!waiting.isEmpty() && waiting.removeIf(it -> it.session().equals(down.pid()))) {
      waiting = waiting.isEmpty() ? List.of() : waiting;
    }
    lendSessions();
    if (--opened == 0) {
      copy.rest();
      self.sendAfter(LINGER, new ForwarderMessage.Retire());
    }
  }

  @Override
  public void onCopy(Context<ForwarderMessage> self, Stays latest, long readAt, boolean isGood) {
    var starts = HashMap.<String, Position>newHashMap(latest.open().size());
    for (var stay : latest.open().entrySet()) {
      starts.put(stay.getKey(), stay.getValue().from());
    }
    if (!starts.equals(feeds.limits())) {
      feeds.follow(self.pid(), starts);
    }
    forwarders.publish(user, new Forwarders.Copy(latest, readAt));
    boolean hasNewReaders = isGood && isInterrupted;
    if (hasNewReaders) {
      isInterrupted = false;
      forwarders.signIns.onSignedIn();
    }
    if (isGood && !waiting.isEmpty()) {
      hasNewReaders |= admit(readAt);
    }
    if (!isInterrupted) {
      sessions.sendAll(self, new FromUser.Copied());
    }
    lendSessions();
    if (hasNewReaders) {
      feeds.repeatHeads();
    }
  }

  @Override
  public void onUnknown(Context<ForwarderMessage> self, Reason reason) {
    if (!isInterrupted) {
      isInterrupted = true;
      sessions.sendAll(self, new FromUser.Interrupted(reason));
      lendSessions();
    }
  }

  /** A read may need the very node whose loss the session must hear of, so that comes first. */
  private void adopt(Context<ForwarderMessage> self, Open open) {
    feeds.repeatHeads();
    if (!copy.wasEverRead()) {
      var read = new HashMap<>(feeds.limits());
      open.reading().forEach(room -> read.put(room, NO_LIMIT));
      feeds.follow(self.pid(), read);
    }
  }

  /** Returns whether that read is late enough for any session. */
  private boolean admit(long readAt) {
    var later = new ArrayList<Open>(0);
    for (Open open : waiting) {
      if (readAt - open.since() >= 0) {
        sessions.add(open.session());
      } else {
        later.add(open);
      }
    }
    boolean hasAdmitted = later.size() < waiting.size();
    waiting = later.isEmpty() ? List.of() : later;
    return hasAdmitted;
  }

  /** Posts pass it by while it would only send them on. Call this after whatever may end that. */
  private void lendSessions() {
    feeds.lend(isInterrupted || sessions.holdsBack() ? List.of() : sessions.all(), FORWARD);
  }
}
