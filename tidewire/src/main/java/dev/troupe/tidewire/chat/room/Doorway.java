package dev.troupe.tidewire.chat.room;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.troupe.process.Context;
import dev.troupe.tidewire.chat.ChatTiming;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.Rejections;
import dev.troupe.tidewire.chat.Ruling;
import dev.troupe.tidewire.stays.Stays;
import dev.troupe.topics.Publisher;
import dev.troupe.topics.Ticket;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a new text may enter a room, and keeps those that must wait. It runs inside the
 * room. All are checked at once, and each user's posts are settled in the order in which they came.
 * So are its edits and deletions, which wait for no post. Signals have one of their own.
 *
 * <p>Invariant: a member's text enters only by a finding that its {@link Standing} holds, which is
 * younger than {@link ChatTiming#STANDING_LASTS}, than this run of the room, and than the last
 * {@link #doubt} of that user. If the session's own finding is not, the room reads the record.
 */
final class Doorway {
  /** So that one user cannot take the room that the node has for all. */
  private static final int MOST_OF_A_USER = 2000;

  private static final long STANDING_LASTS = ChatTiming.STANDING_LASTS.toNanos();
  private static final long LONGEST_WAY = ChatTiming.LONGEST_WAY.toNanos();
  private static final long OLDEST = ChatTiming.OLDEST_POST.toNanos();

  private static final long HOLDS_UP_A_MOVE = ChatTiming.CHECK_IN_A_MOVE.toNanos();

  /** A record may be too old by the time that it has been read. */
  private static final int MOST_READS = 3;

  private static final String FORBIDDEN = Rejections.of(Ruling.REFUSED);
  private static final CompletableFuture<Ruling> UNCHECKED = completedFuture(Ruling.ALLOWED);

  /** A request that waits. {@code madeAt} is the earliest that its ticket may have been made. */
  private record Waiting(
      Room.Text request, long madeAt, long cameAt, CompletableFuture<Ruling> ruling) {}

  private record Lane(String user, boolean isOfPosts) {
    static Lane of(Room.Text request) {
      return new Lane(request.user(), request instanceof Room.Publish);
    }
  }

  private static final class Line {
    final Deque<Waiting> waiting = new ArrayDeque<>(1);

    /** It completes once the rulings and reads so far have. */
    CompletableFuture<?> ready = UNCHECKED;

    /** The user's record, whose read began at {@link #readAt}. */
    @Nullable Stays stays;

    long readAt;

    /** For the first in the line. */
    int reads;

    /** Whether only {@link Room.Checked} lets it go on. */
    boolean awaitsWord;
  }

  private final Context<?> self;
  private final Publisher<?> topic;
  private final Room.Parts parts;
  private final long startedAt;
  private final BiConsumer<Room.Text, Ticket> enter;
  private final Consumer<String> wake;

  // Most rooms never have either.
  private @Nullable Map<Lane, Line> lines;
  private @Nullable Map<String, Long> doubtedAt;

  /**
   * @param startedAt when this run of the room began, or later
   * @param wake has {@link #onChecked} called in the room, from any thread
   */
  Doorway(
      Context<?> self,
      Publisher<?> topic,
      Room.Parts parts,
      long startedAt,
      BiConsumer<Room.Text, Ticket> enter,
      Consumer<String> wake) {
    this.self = self;
    this.topic = topic;
    this.parts = parts;
    this.startedAt = startedAt;
    this.enter = enter;
    this.wake = wake;
  }

  void add(Room.Text request) {
    long now = parts.node().nanoTime();
    long madeAt = now - topic.ageOf(request.ticket()).toNanos();
    boolean needsRuling = request instanceof Room.Publish && parts.moderator().isOn();
    if (parts.isDurable() && now - madeAt > LONGEST_WAY) {
      topic.turnAway(request.ticket());
    } else if (isClosed(request, madeAt)) {
      topic.reject(request.ticket(), FORBIDDEN);
    } else if (!needsRuling && !followsAnother(request) && isVouchedFor(request, madeAt, now)) {
      enter.accept(request, request.ticket());
    } else if (!topic.answerIfRetry(request.ticket())) {
      enqueue(request, madeAt, now, needsRuling);
    }
  }

  /** The user may have been removed. Its waiting texts are refused, and their senders try again. */
  void doubt(String user) {
    long now = parts.node().nanoTime();
    doubtedAt = doubtedAt != null ? doubtedAt : new HashMap<>();
    doubtedAt.values().removeIf(at -> now - at > STANDING_LASTS);
    doubtedAt.put(user, now);
    refuseAllOf(new Lane(user, true), Rejections.UNAVAILABLE);
    refuseAllOf(new Lane(user, false), Rejections.UNAVAILABLE);
  }

  /** Refuses all that wait, for good. */
  void clear() {
    refuseAll(FORBIDDEN);
  }

  void refuseAll(String why) {
    if (lines != null) {
      List.copyOf(lines.keySet()).forEach(it -> refuseAllOf(it, why));
    }
  }

  /** See {@link Room.Checked}. */
  void onChecked(String user) {
    var lane = new Lane(user, true);
    if (lineOf(lane) instanceof Line line && line.awaitsWord) {
      line.awaitsWord = false;
      settle(lane, line);
    }
  }

  private void refuseAllOf(Lane lane, String why) {
    if (lines != null && lines.remove(lane) instanceof Line line) {
      while (line.waiting.poll() instanceof Waiting each) {
        topic.reject(each.request().ticket(), why);
      }
    }
  }

  private void enqueue(Room.Text request, long madeAt, long now, boolean needsRuling) {
    Post post = request.post();
    Moderator moderator = parts.moderator();
    Lane lane = Lane.of(request);
    Line line = lineOf(lane) instanceof Line earlier ? earlier : new Line();
    if (line.waiting.size() >= MOST_OF_A_USER || !moderator.letsWait(post)) {
      topic.turnAway(request.ticket());
      return;
    }
    CompletableFuture<Ruling> ruling =
        needsRuling ? moderator.check(topic.id(), post, request.ticket().key()) : UNCHECKED;
    line.ready = CompletableFuture.allOf(line.ready, ruling);
    line.waiting.add(new Waiting(request, madeAt, now, ruling));
    if (line.waiting.size() == 1) {
      lines = lines != null ? lines : HashMap.newHashMap(1);
      lines.put(lane, line);
      settle(lane, line);
    }
    var _ = line.ready.whenComplete((_, _) -> moderator.onLeft(post)); // Also after a kill.
  }

  private void settle(Lane lane, Line line) {
    while (line.waiting.peek()
        instanceof Waiting(var request, long madeAt, long cameAt, var ruling)) {
      long now = parts.node().nanoTime();
      Ticket ticket = topic.afterHolding(request.ticket(), Duration.ofNanos(now - cameAt));
      if (!ruling.isDone()) {
        await(ruling, lane, line, HOLDS_UP_A_MOVE - (now - cameAt));
        return;
      } else if (isClosed(request, madeAt)) {
        topic.reject(ticket, FORBIDDEN);
      } else if (ruling.isCompletedExceptionally()
          || (parts.isDurable() && now - madeAt > OLDEST)) {
        topic.reject(ticket, Rejections.UNAVAILABLE);
      } else if (!ruling.resultNow().isAllowed()) {
        topic.reject(ticket, Rejections.of(ruling.resultNow()));
      } else if (isVouchedFor(request, madeAt, now)) {
        enter.accept(request, ticket);
      } else if (recordFor(request, line, now) instanceof Stays stays) {
        if (requireNonNull(request.standing()).holdsIn(stays, topic.id())) {
          enter.accept(request, ticket);
        } else {
          topic.reject(ticket, Rejections.UNAVAILABLE); // Its session answers the retry.
        }
      } else if (line.reads++ < MOST_READS) {
        read(lane, line, now);
        return;
      } else {
        topic.reject(ticket, Rejections.UNAVAILABLE);
      }
      line.waiting.remove();
      line.reads = 0;
    }
    requireNonNull(lines).remove(lane, line);
  }

  /** A room finishes its callbacks before it moves, but does not wait for messages to come. */
  private void await(CompletableFuture<Ruling> ruling, Lane lane, Line line, long patience) {
    if (patience > 0) {
      var ended = ruling.copy().completeOnTimeout(Ruling.REFUSED, patience, TimeUnit.NANOSECONDS);
      self.onComplete(ended, _ -> settle(lane, line), _ -> settle(lane, line));
    } else {
      line.awaitsWord = true;
      var _ = ruling.whenComplete((_, _) -> wake.accept(lane.user()));
    }
  }

  private void read(Lane lane, Line line, long now) {
    CompletableFuture<Stays> read = parts.records().apply(lane.user());
    line.ready = CompletableFuture.allOf(line.ready, read);
    self.onComplete(
        read,
        stays -> {
          line.stays = stays;
          line.readAt = now;
          settle(lane, line);
        },
        _ -> {
          if (lineOf(lane) == line) {
            refuseAllOf(lane, Rejections.UNAVAILABLE);
          }
        });
  }

  private @Nullable Stays recordFor(Room.Text request, Line line, long now) {
    return line.stays instanceof Stays stays
            && isFresh(request.user(), line.readAt, now)
            && requireNonNull(request.standing()).isCoveredBy(stays)
        ? stays
        : null;
  }

  /** The deployment's own texts need no standing. */
  private boolean isVouchedFor(Room.Text request, long madeAt, long now) {
    return !(request.standing() instanceof Standing standing)
        || isFresh(standing.user(), madeAt - (request.ticket().madeAt() - standing.foundAt()), now);
  }

  private boolean isFresh(String user, long foundAt, long now) {
    return now - foundAt < STANDING_LASTS
        && foundAt - startedAt >= 0
        && !(doubtedAt != null && doubtedAt.get(user) instanceof Long at && at - foundAt > 0);
  }

  private boolean followsAnother(Room.Text request) {
    return lines != null && lineOf(Lane.of(request)) != null;
  }

  private boolean isClosed(Room.Text request, long madeAt) {
    return parts.closures().isClosedSince(request.user(), madeAt);
  }

  private @Nullable Line lineOf(Lane lane) {
    return lines == null ? null : lines.get(lane);
  }
}
