package dev.troupe.tidewire.chat;

import dev.troupe.process.Context;
import dev.troupe.state.Agreed;
import dev.troupe.state.SharedSet;
import dev.troupe.state.WriteOutcome;
import dev.troupe.tidewire.chat.Notice.Refusal;
import dev.troupe.tidewire.chat.Notice.Refused;
import dev.troupe.tidewire.chat.UserMessage.Save;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells later runs of a user which joins may yet take effect. A user that has many rooms stores a
 * join's room before the join, and counts those that its earlier runs have stored. It runs inside
 * the user.
 *
 * <p>Invariant: an earlier run's reservation counts for a bounded time, and nothing here ever
 * writes a membership.
 */
final class Reservations {
  /** Joins are reserved from so many rooms on. Others are spared the two more writes. */
  static final int FROM = Chat.MAX_ROOMS_OF_USER / 2;

  /** By then a write that an earlier run has begun is sent no more. */
  private static final Duration BETWEEN_REVIEWS = Duration.ofSeconds(5);

  /** A node may never come back, so what it may hold counts for five minutes at most. */
  private static final int MOST_REVIEWS = 60;

  /** The user's timer, which runs while there is any reservation. */
  record Review() implements User.Local {}

  private static final class Own {
    boolean isStored;

    /** Whether a join has asked for it since the last review. */
    boolean isWanted;
  }

  private final Chat chat;
  private final String user;
  private final SharedSet<String> stored;
  private final Map<String, Own> own = new HashMap<>();
  private final Set<String> inherited = new HashSet<>();
  private @Nullable CompletableFuture<Agreed<Set<String>>> reading;
  private boolean hasRead;
  private boolean isReviewDue;
  private int reviews;

  Reservations(Chat chat, String user) {
    this.chat = chat;
    this.user = user;
    stored = chat.state().set("joining/" + user, String.class);
  }

  Set<String> inherited() {
    return inherited;
  }

  /** Whether the join is reserved. If not, it is proposed again once it is, or else refused. */
  boolean admits(Context<UserMessage> self, Save join) {
    if (own.get(join.room()) instanceof Own reservation && reservation.isStored) {
      reservation.isWanted = true;
      return true;
    }
    if (hasRead) {
      reserve(self, join);
    } else {
      inheritAndReserve(self, join);
    }
    return false;
  }

  /** Ends the reservations that are of no more use. */
  void review(Context<UserMessage> self, Set<String> unconfirmed, Supplier<Set<String>> heard) {
    isReviewDue = false;
    for (var each : List.copyOf(own.entrySet())) {
      if (each.getValue().isWanted) {
        each.getValue().isWanted = false;
      } else if (!unconfirmed.contains(each.getKey())) {
        own.remove(each.getKey());
        release(each.getKey());
      }
    }
    if (!inherited.isEmpty()) {
      reviewInherited(self, heard);
    }
    reviewLater(self);
  }

  /** Once every node has passed on what it has, a join that no home shows is lost. */
  private void reviewInherited(Context<UserMessage> self, Supplier<Set<String>> heard) {
    if (++reviews >= MOST_REVIEWS) {
      releaseInherited();
    } else if (chat.reachesAllNodes()) {
      self.onComplete(
          chat.roomsOf(user).readAgreed(),
          rooms -> {
            if (rooms.byAllHomes() && heard.get().containsAll(rooms.value().keySet())) {
              releaseInherited();
            }
          },
          _ -> {});
    }
  }

  private void inheritAndReserve(Context<UserMessage> self, Save join) {
    if (reading == null || reading.isCompletedExceptionally()) {
      reading = stored.readAgreed();
    }
    self.onComplete(
        reading,
        rooms -> {
          if (!hasRead) {
            hasRead = true;
            inherited.addAll(rooms.value());
          }
          reserve(self, join);
        },
        _ -> refuse(join));
  }

  private void reserve(Context<UserMessage> self, Save join) {
    Own reservation = own.computeIfAbsent(join.room(), _ -> new Own());
    reservation.isWanted = true;
    reviewLater(self);
    self.onComplete(
        stored.add(join.room()).outcome(),
        outcome -> {
          if (outcome instanceof WriteOutcome.Acknowledged) {
            reservation.isStored = true;
            self.continueWith(new UserMessage.Propose(join));
          } else {
            refuse(join);
          }
        });
  }

  private void releaseInherited() {
    List<String> rooms = List.copyOf(inherited);
    inherited.clear();
    rooms.forEach(this::release);
  }

  /** If the removal fails, the next run inherits the reservation and tries again. */
  private void release(String room) {
    if (!own.containsKey(room) && !inherited.contains(room)) {
      stored.remove(room);
    }
  }

  private void reviewLater(Context<UserMessage> self) {
    if (!isReviewDue && !(own.isEmpty() && inherited.isEmpty())) {
      isReviewDue = true;
      self.sendAfter(BETWEEN_REVIEWS, new Review());
    }
  }

  private static void refuse(Save join) {
    join.reply().send(new Refused(join.tag(), Refusal.UNAVAILABLE));
  }
}
