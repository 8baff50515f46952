package dev.troupe.tidewire.chat.session;

import dev.troupe.process.Context;
import dev.troupe.tidewire.chat.Client;
import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.chat.Notice.Refusal;
import dev.troupe.tidewire.chat.SessionMessage;
import dev.troupe.tidewire.chat.forwarder.ForwarderMessage;
import dev.troupe.tidewire.chat.member.ChangeQueue;
import dev.troupe.tidewire.stays.Stays;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * A session's requests for rooms that its copy of the record lacks. A join may be done that has yet
 * to get here, so each is refused as {@code not_in_room} only after a read that began later.
 */
public final class Strangers {
  private static final int MOST_WAITING = 1024;

  /** The session's timer for its oldest request. */
  public record Expired() implements SessionMessage.Internal {}

  private record Waiting(long tag, String room, long since) {}

  private final Context<SessionMessage> self;
  private final ChatParts chat;
  private final Client client;
  private final Queue<Waiting> waiting = new ArrayDeque<>(1);
  private boolean isTimed;

  Strangers(Context<SessionMessage> self, ChatParts chat, Client client) {
    this.self = self;
    this.chat = chat;
    this.client = client;
  }

  /** Returns what to tell the forwarder. */
  ForwarderMessage add(long tag, String room) throws Exception {
    if (waiting.size() == MOST_WAITING) {
      refuse(waiting.remove(), Refusal.UNAVAILABLE);
    }
    waiting.add(new Waiting(tag, room, chat.nanoTime()));
    setTimer();
    return new ForwarderMessage.Check(chat.nanoTime());
  }

  void onCopy(Stays copy, long readAt) throws Exception {
    while (waiting.peek() instanceof Waiting first && readAt - first.since() >= 0) {
      boolean isMember = copy.open().containsKey(first.room());
      refuse(waiting.remove(), isMember ? Refusal.UNAVAILABLE : Refusal.NOT_IN_ROOM);
    }
  }

  void expire() throws Exception {
    isTimed = false;
    while (waiting.peek() instanceof Waiting first && timeLeft(first) <= 0) {
      refuse(waiting.remove(), Refusal.UNAVAILABLE);
    }
    setTimer();
  }

  private void setTimer() {
    if (!isTimed && waiting.peek() instanceof Waiting first) {
      isTimed = true;
      self.sendAfter(Duration.ofNanos(Math.max(0, timeLeft(first))), new Expired());
    }
  }

  private long timeLeft(Waiting request) {
    return request.since() + ChangeQueue.ANSWER_WITHIN.toNanos() - chat.nanoTime();
  }

  private void refuse(Waiting request, Refusal why) throws Exception {
    client.onNotice(new Notice.Refused(request.tag(), why));
  }
}
