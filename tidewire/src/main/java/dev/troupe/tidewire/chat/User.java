package dev.troupe.tidewire.chat;

import dev.troupe.log.Saved;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Timer;
import dev.troupe.tidewire.chat.UserMessage.ListRooms;
import dev.troupe.tidewire.chat.UserMessage.Propose;
import dev.troupe.tidewire.chat.UserMessage.Relist;
import dev.troupe.tidewire.chat.UserMessage.Save;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Puts a user's joins and leaves in order, and writes them. It runs once in the cluster, and only
 * while there is something to settle. Posts go by the user's {@linkplain Forwarder forwarders}.
 *
 * <p>Invariant: its saved state is empty only if all homes have had all its changes for {@link
 * #LINGER}. That lets a forwarder do without it; see {@link KnownRooms}.
 */
final class User implements Behavior<UserMessage>, Memberships.Listener {
  /** It stops when it has been settled and idle for so long. */
  static final Duration LINGER = Duration.ofSeconds(5);

  /** In calm a note has gone by then. */
  private static final Duration BEFORE_ANNOUNCING = Duration.ofMillis(500);

  /** Messages that never leave the node. */
  sealed interface Local extends UserMessage
      permits Local.Answer,
          Local.Look,
          Local.Announce,
          Memberships.Review,
          Memberships.NoWord,
          Memberships.Load,
          Notebook.Flush,
          Notebook.Resume,
          Listing.Retry {
    record Answer(ListRooms question) implements Local {}

    /** The timer for stopping. */
    record Look() implements Local {}

    record Announce(Duration waited) implements Local {}
  }

  private final Chat chat;
  private final Notebook notes;
  private final Listing listing;
  private final Memberships memberships;
  private final Proposals proposals;

  private @Nullable Map<String, Position> lastBelieved;
  private @Nullable Timer repeat;
  private boolean hasNews;
  private long usedAt;

  User(Chat chat, Saved<Notebook.Notes> saved) {
    this.chat = chat;
    notes = new Notebook(saved);
    long idle = saved.get() == Notebook.Notes.NONE ? LINGER.toNanos() : 0;
    proposals = new Proposals(new RecentChanges(chat.nanoTime() - idle));
    listing = new Listing(chat, saved.id());
    memberships = new Memberships(chat, notes, listing, this);
  }

  @Override
  public void onStart(Context<UserMessage> self) {
    memberships.subscribe(self);
    usedAt = chat.nanoTime();
    self.sendAfter(LINGER, new Local.Look());
  }

  @Override
  public void onMessage(Context<UserMessage> self, UserMessage message) {
    usedAt = message instanceof Local.Look ? usedAt : chat.nanoTime();
    switch (message) {
      case ListRooms _, Relist _, Propose _, Save _ when !memberships.hasBeliefs() ->
          self.postpone();
      case ListRooms question -> {
        memberships.expect(self, question.reading());
        self.continueWith(new Local.Answer(question));
      }
      case Local.Answer(var question) when !memberships.accountsFor(question.reading()) ->
          self.postpone();
      case Local.Answer(var question) ->
          question
              .reply()
              .send(
                  new FromUser.Rooms(
                      memberships.believed(), memberships.endedAmong(question.reading())));
      case Relist(var rooms, var reply) -> memberships.relist(self, rooms, () -> reply.send(true));
      case Propose proposal -> proposals.consider(self, proposal);
      case Save save -> memberships.save(self, save);
      case Stored news -> memberships.onStored(self, news);
      case Memberships.Review(var room) -> memberships.review(self, room);
      case Memberships.NoWord _ -> memberships.onNoWord(self);
      case Memberships.Load _ -> memberships.load(self);
      case Notebook.Flush _ -> notes.flush(self);
      case Notebook.Resume _ -> {} // Each run takes up the notes as it starts.
      case Listing.Retry _ -> listing.retry(self);
      case Local.Look _ -> look(self);
      case Local.Announce(var waited) -> announce(self, waited);
    }
  }

  @Override
  public void onDown(Context<UserMessage> self, Down down) {
    proposals.onDown(down.pid());
  }

  @Override
  public void onIdle(Context<UserMessage> self) {
    if (mayStop()) { // A stop that was called off is tried again later.
      notes.close(self, self::stop);
    }
  }

  @Override
  public void follow(Context<UserMessage> self) {
    if (lastBelieved != memberships.believed() && !hasNews) {
      hasNews = true;
      if (repeat != null) {
        repeat.cancel();
      }
      self.sendAfter(BEFORE_ANNOUNCING, new Local.Announce(BEFORE_ANNOUNCING));
    }
    lastBelieved = memberships.believed();
    self.become(this); // Takes up what has waited for the first word, or for the end of a doubt.
  }

  private void look(Context<UserMessage> self) {
    Duration left = LINGER.minusNanos(chat.nanoTime() - usedAt);
    self.sendAfter(left.isPositive() ? left : LINGER, new Local.Look());
    if (mayStop()) {
      self.idleTimeout(Duration.ZERO); // Only a stop in onIdle loses no message.
    }
  }

  private boolean mayStop() {
    return chat.nanoTime() - usedAt >= LINGER.toNanos()
        && memberships.isSettled()
        && listing.isSettled()
        && proposals.isSettled();
  }

  /** An announcement may be lost with its stream, so it is repeated, ever more seldom. */
  private void announce(Context<UserMessage> self, Duration waited) {
    hasNews = false;
    if (!notes.all().isEmpty()) {
      chat.announcements().announce(notes.user());
      Duration wait = waited.multipliedBy(8);
      repeat = self.sendAfter(wait, new Local.Announce(wait));
    }
  }
}
