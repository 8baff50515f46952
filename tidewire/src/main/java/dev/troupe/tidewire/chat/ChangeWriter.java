package dev.troupe.tidewire.chat;

import dev.troupe.process.Context;
import dev.troupe.state.WriteOutcome;
import dev.troupe.tidewire.chat.Notebook.Note;
import dev.troupe.tidewire.chat.PastMemberships.Span;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Writes a change that a user has noted: the span of a leave, the user's rooms, and the room's list
 * of members, each once the one before is acknowledged. It runs inside the user.
 */
final class ChangeWriter {
  /** A forwarder that asks later than this leaves its sessions to read the spans themselves. */
  private static final long RECALLED = Duration.ofSeconds(5).toNanos();

  private record Recalled(Span span, long since) {}

  private final Chat chat;
  private final String user;
  private final Listing listing;
  private final Queue<Recalled> recalled = new ArrayDeque<>(0);

  ChangeWriter(Chat chat, String user, Listing listing) {
    this.chat = chat;
    this.user = user;
    this.listing = listing;
  }

  /** It is refused only if no part of it is anywhere. */
  CompletableFuture<WriteOutcome> write(Context<UserMessage> self, String room, Note note) {
    if (note.ended() instanceof Span nameless) {
      recall(room, note);
      return inTurn(
          self, chat.pastMemberships().add(user, nameless.in(room)), () -> store(self, room, note));
    }
    return store(self, room, note);
  }

  /** The note is withdrawn, since its write was refused. */
  void forget(String room, Note note) {
    if (note.ended() instanceof Span nameless) {
      recalled.removeIf(it -> it.span().equals(nameless.in(room)));
    }
  }

  List<Span> endedAmong(Set<String> rooms) {
    return recalled.stream().map(Recalled::span).filter(it -> rooms.contains(it.room())).toList();
  }

  /** Call it before the note is believed. */
  void recall(String room, Note note) {
    if (!(note.ended() instanceof Span nameless)) {
      return;
    }
    long now = chat.nanoTime();
    recalled.add(new Recalled(nameless.in(room), now));
    while (now - recalled.element().since() > RECALLED) {
      recalled.remove();
    }
  }

  private CompletableFuture<WriteOutcome> store(Context<UserMessage> self, String room, Note note) {
    var joins = chat.storedRoomsOf(user);
    Position start = note.start();
    return inTurn(
        self,
        (start == null ? joins.remove(room) : joins.at(room).add(start)).outcome(),
        () -> listing.write(self, room, start != null));
  }

  private static CompletableFuture<WriteOutcome> inTurn(
      Context<UserMessage> self,
      CompletableFuture<WriteOutcome> one,
      Supplier<CompletableFuture<WriteOutcome>> other) {
    var both = new CompletableFuture<WriteOutcome>();
    self.onComplete(
        one,
        first -> {
          if (first instanceof WriteOutcome.Acknowledged) {
            self.onComplete(
                other.get(),
                second ->
                    both.complete(
                        second instanceof WriteOutcome.Refused(var _, var detail)
                            ? new WriteOutcome.Unknown(detail)
                            : second));
          } else {
            both.complete(first);
          }
        });
    return both;
  }
}
