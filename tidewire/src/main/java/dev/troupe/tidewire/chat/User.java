package dev.troupe.tidewire.chat;

import dev.troupe.log.Saved;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Outcome;
import dev.troupe.process.Pid;
import dev.troupe.tidewire.chat.FromUser.Forwarded;
import dev.troupe.tidewire.chat.FromUser.Rooms;
import dev.troupe.tidewire.chat.UserMessage.BelongsHere;
import dev.troupe.tidewire.chat.UserMessage.Open;
import dev.troupe.tidewire.chat.UserMessage.Propose;
import dev.troupe.tidewire.chat.UserMessage.Save;
import dev.troupe.tidewire.chat.UserMessage.Stored;
import dev.troupe.topics.Feeds;
import dev.troupe.topics.Position;
import dev.troupe.topics.Subscription;
import dev.troupe.topics.Update;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Has a feed of each of a user's rooms, and passes their updates to its sessions. It holds no
 * position, so it may crash or move at any time. Shared state and its notes say which rooms those
 * are.
 *
 * <p>Invariant: a session can believe every list of rooms that it gets; see {@link Memberships}.
 */
final class User implements Behavior<UserMessage>, Memberships.Listener {
  /** One object, so that all of a room's users on a node share each message. */
  static final Function<Update<Post>, Forwarded> FORWARD = Forwarded::new;

  /** Messages that never leave the node. */
  sealed interface Local extends UserMessage
      permits Local.Admit,
          Local.Marked,
          Local.TellHeads,
          Memberships.Review,
          Memberships.NoWord,
          Notebook.Flush {
    record Admit(Open open) implements Local {}

    /** What has become of a mark on the line with that number; see {@link Audience}. */
    record Marked(Pid<SessionMessage> session, int line, Outcome<Boolean> outcome)
        implements Local {}

    /** See {@link Abridgement}. */
    record TellHeads() implements Local {}
  }

  private final Chat chat;
  private final Notebook notes;
  private final Memberships memberships;
  private final Feeds<Post, UserMessage> feeds;
  private final Proposals proposals;
  private final Audience sessions;

  /** Until it knows its rooms, any list of members may lack it. */
  private @Nullable Subscription expectation;

  User(Chat chat, Saved<Notebook.Notes> saved) {
    this.chat = chat;
    notes = new Notebook(saved);
    memberships = new Memberships(chat, saved.id(), notes, this);
    sessions = new Audience(chat.blockages(), chat.congestion(), chat.exemptions());
    proposals = new Proposals(sessions);
    feeds = new Feeds<>(chat.rooms(), FORWARD);
  }

  @Override
  public void onStart(Context<UserMessage> self) {
    expectation = chat.rooms().expect(self.pid());
    memberships.subscribe(self);
  }

  @Override
  public void onMessage(Context<UserMessage> self, UserMessage message) {
    switch (message) {
      case Forwarded update -> sessions.sendAll(self, update);
      case Open _, Propose _, Save _ when !memberships.hasBeliefs() -> self.postpone();
      case Open open -> open(self, open);
      case Local.Admit(var open) when !memberships.accountsFor(open.reading()) -> self.postpone();
      case Local.Admit(var open) -> admit(self, open);
      case Propose proposal -> proposals.consider(self, proposal);
      case Save save -> memberships.save(self, save);
      case UserMessage.Blocked(var session) -> sessions.stopPacing(self, session);
      case Local.Marked answer -> sessions.onAnswer(self, answer);
      case Local.TellHeads _ -> sessions.tellHeads();
      case Stored news -> memberships.onStored(self, news);
      case Memberships.Review(var room) -> memberships.review(self, room);
      case Memberships.NoWord _ -> memberships.onNoWord(self);
      case Notebook.Flush _ -> notes.flush(self);
      case UserMessage.Follows(var room, var reply) -> tellWhetherItFollows(self, room, reply);
      case BelongsHere(var reply) ->
          reply.send(
              !sessions.all().isEmpty()
                  && sessions.all().stream().allMatch(each -> each.node().equals(reply.node())));
    }
  }

  @Override
  public void onDown(Context<UserMessage> self, Down down) {
    sessions.remove(down.pid());
    proposals.onDown(down.pid());
  }

  private void open(Context<UserMessage> self, Open open) {
    memberships.expect(self, open.reading());
    self.continueWith(new Local.Admit(open));
  }

  private void admit(Context<UserMessage> self, Open open) {
    Pid<SessionMessage> session = open.session();
    if (sessions.add(session)) {
      self.monitor(session);
      if (open.returns()) {
        proposals.onReturned(session);
      }
    }
    sessions.send(self, session, new Rooms(feeds.limits()));
    feeds.repeatHeads();
  }

  /** The head comes by way of this node's attachment to the room. */
  private void tellWhetherItFollows(Context<UserMessage> self, String room, Pid<Boolean> reply) {
    if (feeds.limits().containsKey(room)) {
      self.onComplete(chat.rooms().get(room).head(), _ -> reply.send(true), _ -> reply.send(false));
    } else {
      reply.send(false);
    }
  }

  @Override
  public void onSaved(Context<UserMessage> self, Save save, Notice.Answer answer) {
    sessions.answer(self, save, answer);
  }

  @Override
  public void follow(Context<UserMessage> self) {
    Map<String, Position> rooms = memberships.believed();
    if (!rooms.equals(feeds.limits())) {
      Map<String, Position> before = feeds.limits();
      feeds.follow(self.pid(), rooms);
      if (!sessions.all().isEmpty()) {
        sessions.sendAll(self, RoomList.difference(before, rooms));
      }
    }
    if (expectation != null) {
      expectation.cancel();
      expectation = null;
    }
    self.become(this); // Takes up what has waited for the first word, or for the end of a doubt.
  }
}
