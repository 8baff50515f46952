package dev.troupe.tidewire.chat.session;

import dev.troupe.process.Context;
import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.SessionMessage;
import dev.troupe.tidewire.chat.forwarder.Heard;
import dev.troupe.tidewire.stays.Effect;
import dev.troupe.tidewire.stays.Intent;
import dev.troupe.tidewire.stays.Revision;
import dev.troupe.tidewire.stays.Version;
import dev.troupe.topics.Reader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A session's open joins and leaves, one for each room, and what its client has shown for them. It
 * runs inside the session.
 */
final class Changes {
  final Context<SessionMessage> self;
  final ChatParts chat;
  final WatchedClient client;
  final Reader<Post> reader;
  final Following following;

  private final Context.Callback<Notice.Answer> onAnswer;
  private Map<String, Change> byRoom = Map.of();

  /** It was committed before the client's last challenge. */
  private Version challengedAfter = Version.NONE;

  /** The session's last leave, if nothing else has touched its room since that leave's base. */
  private @Nullable Revision lastLeave;

  Changes(
      Context<SessionMessage> self,
      ChatParts chat,
      WatchedClient client,
      Reader<Post> reader,
      Following following,
      Context.Callback<Notice.Answer> onAnswer) {
    this.self = self;
    this.chat = chat;
    this.client = client;
    this.reader = reader;
    this.following = following;
    this.onAnswer = onAnswer;
  }

  boolean has(String room) {
    return byRoom.containsKey(room);
  }

  Change of(String room) {
    return Objects.requireNonNull(byRoom.get(room));
  }

  void begin(long tag, String room, boolean isJoin) {
    var change = new Change(this, tag, room, isJoin);
    byRoom = byRoom.isEmpty() ? new HashMap<>() : byRoom;
    byRoom.put(room, change);
    change.begin();
  }

  void reviewAll() throws Exception {
    for (Change change : List.copyOf(byRoom.values())) {
      change.review();
    }
  }

  void end(String room, Notice.Answer answer) throws Exception {
    byRoom.remove(room);
    byRoom = byRoom.isEmpty() ? Map.of() : byRoom;
    onAnswer.accept(answer);
  }

  void onDone(Intent intent, Revision made) {
    Version base = intent.base();
    if (intent.effect() instanceof Effect.Out out
        && base.era() == made.era()
        && chat.forwarders().heardOf(client.user()) instanceof Heard heard
        && heard.leavesAlone(out.room(), base.number(), made.version() - 1)) {
      lastLeave = made;
    }
  }

  /**
   * A join takes no base from the copy, whose last end some node may have yet to hear of. But the
   * session's own leave has been spread, and its client has asked for that before the join.
   */
  Version baseOfAJoin(String room) {
    return lastLeave != null && lastLeave.effect() instanceof Effect it && it.room().equals(room)
        ? new Version(lastLeave.era(), lastLeave.version())
        : Version.NONE;
  }

  /**
   * A base that needs no new challenge, if the room has not changed since. A client that is far
   * behind meets each challenge too late for its own change, and so succeeds with its next.
   */
  Version baseOfALeave(String room) {
    Version latest = following.copy().asBase();
    return challengedAfter.era() == latest.era()
            && chat.forwarders().heardOf(client.user()) instanceof Heard heard
            && heard.leavesAlone(room, challengedAfter.number(), latest.number())
        ? challengedAfter
        : latest;
  }

  /** Whether the client has been there at some time after that version was committed. */
  CompletableFuture<Boolean> isThereAfter(Version base) {
    if (base.era() != challengedAfter.era() || base.number() > challengedAfter.number()) {
      challengedAfter = base;
      client.challenge();
    }
    return client.isConnected();
  }
}
