package dev.troupe.tidewire.chat;

import dev.troupe.process.CallFailedException;
import dev.troupe.process.Context;
import dev.troupe.process.NodeId;
import dev.troupe.process.Outcome;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.tidewire.chat.FromUser.Forwarded;
import dev.troupe.topics.Event;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A user's sessions, and the pace at which they are sent its messages. It runs inside the user.
 *
 * <p>A user's mailbox takes far more than a session's, so a user that catches up would overflow
 * sessions that are not slow. After each <i>step</i> of messages it sends a mark, which the session
 * answers. While too many are unanswered, that session's messages are held back, in order. If they
 * have waited for long, and the session's client is to blame, it is not paced until it answers
 * again, and may overflow. One that is only behind a busy node stays paced, up to {@link
 * #MOST_HELD} messages.
 *
 * <p>Posts are left out for a session on a node to which the way is congested; see {@link
 * Abridgement}. But what has been held back for a slow client is old, and its room may have it no
 * longer. It goes in short steps, which spare the way, and is not left out while the node has
 * {@link Exemptions}.
 */
final class Audience {
  /** In units of one message, or of {@link #CHARACTERS_OF_A_UNIT} if it is a long post. */
  private static final int STEP = 256;

  private static final int CHARACTERS_OF_A_UNIT = 2048;

  private static final int CHARACTERS_OF_A_SHORT_STEP = 32 << 10;

  /** A list of rooms has a unit for so many. With the longest names they weigh as much. */
  private static final int ROOMS_OF_A_UNIT = 8;

  /** So many steps stay below the high mark of a session's mailbox. */
  private static final int MOST_MARKS = 6;

  /** As long as the gateway waits for a client to read. A cold node falls seconds behind. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private static final long BETWEEN_INQUIRIES = Duration.ofSeconds(1).toNanos();

  /** As many as the user's own mailbox takes. A list of rooms counts by its units. */
  private static final int MOST_HELD = 100_000;

  private record Held(FromUser message, long since) {}

  /** The way to a session that has marks to answer. */
  private static final class Line {
    final int number;
    int marks;
    boolean isBlocked;
    @Nullable Long inquiredAt;
    final Queue<Held> held = new ArrayDeque<>(0);
    int count;

    Line(int number) {
      this.number = number;
    }

    boolean holdsBack() {
      return marks >= MOST_MARKS && !isBlocked;
    }

    void hold(Held next) {
      held.add(next);
      count += countOf(next.message());
    }

    FromUser release() {
      FromUser oldest = held.remove().message();
      count -= countOf(oldest);
      return oldest;
    }
  }

  private final Blockages blockages;
  private final Predicate<NodeId> isCongested;
  private final Exemptions exemptions;
  private List<Pid<SessionMessage>> all = List.of();

  /** Those for which nothing is held back. */
  private List<Pid<SessionMessage>> prompt = all;

  /** It is nearly always empty, and then takes no memory. */
  private Map<Pid<SessionMessage>, Line> lines = Map.of();

  private @Nullable Abridgement abridgement;
  private int sinceMark;
  private int lastLine;

  Audience(Blockages blockages, Predicate<NodeId> isCongested, Exemptions exemptions) {
    this.blockages = blockages;
    this.isCongested = isCongested;
    this.exemptions = exemptions;
  }

  List<Pid<SessionMessage>> all() {
    return all;
  }

  /** Returns false if it is here already. */
  boolean add(Pid<SessionMessage> session) {
    if (all.contains(session)) {
      return false;
    }
    all = List.copyOf(Stream.concat(all.stream(), Stream.of(session)).toList());
    findPrompt();
    return true;
  }

  void remove(Pid<?> session) {
    all = List.copyOf(all.stream().filter(other -> !other.equals(session)).toList());
    dropLine(session);
    findPrompt();
  }

  /** Sends a session all that has been held back for it, and holds no more until it answers. */
  void stopPacing(Context<UserMessage> self, Pid<SessionMessage> session) {
    if (lines.get(session) instanceof Line line) {
      while (!line.held.isEmpty()) {
        deliver(self, session, line.release());
      }
      line.isBlocked = true;
      findPrompt();
    }
  }

  void sendAll(Context<UserMessage> self, FromUser message) {
    List<Pid<SessionMessage>> receivers = prompt;
    if (abridgement == null && !isAnyCongested(receivers)) {
      self.sendAll(receivers, message);
    } else {
      receivers.forEach(it -> deliver(self, it, message));
    }
    if (receivers != all) {
      var held = new Held(message, self.processes().nanoTime()); // One serves all lines.
      all.stream().filter(it -> !receivers.contains(it)).forEach(it -> send(self, it, held));
    }
    sinceMark += units(message);
    if (sinceMark >= STEP) {
      sinceMark = 0;
      lines = lines.isEmpty() && !receivers.isEmpty() ? new HashMap<>() : lines;
      receivers.forEach(it -> mark(self, it, lines.computeIfAbsent(it, _ -> new Line(++lastLine))));
      findPrompt();
    }
  }

  void send(Context<UserMessage> self, Pid<SessionMessage> session, FromUser message) {
    send(self, session, new Held(message, self.processes().nanoTime()));
  }

  /** The answer must not overtake older lists of rooms, or the session would judge by those. */
  void answer(Context<UserMessage> self, UserMessage.Save save, Notice.Answer answer) {
    if (lines.get(save.session()) instanceof Line line && !line.held.isEmpty()) {
      send(self, save.session(), new FromUser.Saved(answer, save.reply()));
    } else {
      save.reply().send(answer);
    }
  }

  /** The spell of {@link Abridgement} is over. */
  void tellHeads() {
    if (abridgement != null) {
      all.forEach(abridgement::tellHeads);
      abridgement = null;
    }
  }

  private void send(Context<UserMessage> self, Pid<SessionMessage> session, Held next) {
    if (lines.get(session) instanceof Line line && line.holdsBack()) {
      line.hold(next);
      while (line.count > MOST_HELD) {
        deliver(self, session, line.release());
      }
    } else {
      deliver(self, session, next.message());
    }
  }

  private void deliver(Context<UserMessage> self, Pid<SessionMessage> session, FromUser message) {
    boolean isOwed = abridgement != null && abridgement.owes(session);
    if (message instanceof Forwarded(Event.Published<Post> post)
        && (isOwed || isCongested.test(session.node()))) {
      if (abridgement == null) {
        abridgement = new Abridgement();
        self.sendAfter(Abridgement.SPELL, new User.Local.TellHeads());
      }
      abridgement.leaveOut(session, post);
    } else {
      deliverWhole(session, message);
    }
  }

  private void deliverWhole(Pid<SessionMessage> session, FromUser message) {
    if (abridgement != null) {
      abridgement.tellHeads(session);
    }
    session.send(message);
  }

  private boolean isAnyCongested(List<Pid<SessionMessage>> sessions) {
    for (int index = 0; index < sessions.size(); index++) {
      if (isCongested.test(sessions.get(index).node())) {
        return true;
      }
    }
    return false;
  }

  /**
   * A user is not moved before its callbacks have run. So only the mark that fills a line is one,
   * and a move waits for a session only if messages are being held back for it.
   */
  private void mark(Context<UserMessage> self, Pid<SessionMessage> session, Line line) {
    line.marks++;
    if (line.holdsBack()) {
      self.<SessionMessage, Boolean>ask(
          session,
          FromUser.Mark::new,
          PATIENCE,
          outcome -> onAnswer(self, new User.Local.Marked(session, line.number, outcome)));
    } else {
      Pid<UserMessage> user = self.pid();
      int number = line.number;
      var _ =
          session
              .<Boolean>ask(FromUser.Mark::new, PATIENCE)
              .handle(Audience::outcomeOf)
              .thenAccept(outcome -> user.send(new User.Local.Marked(session, number, outcome)));
    }
  }

  private static Outcome<Boolean> outcomeOf(Boolean isQuick, @Nullable Throwable failure) {
    if (failure == null) {
      return new Outcome.Replied<>(isQuick);
    }
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return new Outcome.Failed<>(
        cause instanceof CallFailedException failed ? failed.reason() : Reason.NO_CONNECTION);
  }

  void onAnswer(Context<UserMessage> self, User.Local.Marked answer) {
    Pid<SessionMessage> session = answer.session();
    if (lines.get(session) instanceof Line line && line.number == answer.line()) {
      line.marks--;
      switch (answer.outcome()) {
        case Outcome.Replied<Boolean> _ when line.isBlocked -> dropLine(session);
        case Outcome.Replied<Boolean>(var isQuick) -> sendAStep(self, session, line, !isQuick);
        case Outcome.Failed<Boolean>(var why) when why == Reason.TIMEOUT -> {
          mark(self, session, line); // Its step is still in the session's mailbox.
          inquire(self, session, line);
        }
        case Outcome.Failed<Boolean> _ -> stopPacing(self, session); // Its monitor fires too.
      }
    }
  }

  private void inquire(Context<UserMessage> self, Pid<SessionMessage> session, Line line) {
    long now = self.processes().nanoTime();
    if (!(line.inquiredAt instanceof Long last) || now - last >= BETWEEN_INQUIRIES) {
      line.inquiredAt = now;
      blockages.inquire(session, self.pid());
    }
  }

  private void sendAStep(
      Context<UserMessage> self, Pid<SessionMessage> session, Line line, boolean wasSlow) {
    if (line.held.peek() instanceof Held oldest
        && self.processes().nanoTime() - oldest.since() > PATIENCE.toNanos()) {
      inquire(self, session, line);
    }
    boolean isExempt =
        wasSlow
            && !line.held.isEmpty()
            && (!session.node().equals(self.pid().node()) || isCongested.test(session.node()))
            && exemptions.claim(session, self.processes().nanoTime());
    int sent = 0;
    int characters = 0;
    boolean isFull = false;
    while (!isFull && !line.held.isEmpty()) {
      FromUser message = line.release();
      if (isExempt) {
        deliverWhole(session, message);
        characters += characters(message);
      } else {
        deliver(self, session, message);
      }
      sent += units(message);
      isFull = sent >= STEP || characters >= CHARACTERS_OF_A_SHORT_STEP;
    }
    if (isFull) {
      mark(self, session, line);
    } else if (line.marks == 0) {
      dropLine(session);
    }
    findPrompt();
  }

  private void dropLine(Pid<?> session) {
    if (!lines.isEmpty() && lines.remove(session) != null && lines.isEmpty()) {
      lines = Map.of();
    }
  }

  private void findPrompt() {
    List<Pid<SessionMessage>> found =
        all.stream()
            .filter(it -> !(lines.get(it) instanceof Line line && line.holdsBack()))
            .toList();
    prompt = found.size() == all.size() ? all : found;
  }

  private static int units(FromUser message) {
    return message instanceof Forwarded(Event.Published<Post> post)
        ? units(post.message())
        : countOf(message);
  }

  private static int countOf(FromUser message) {
    int rooms =
        switch (message) {
          case FromUser.Rooms(var joinedAt) -> joinedAt.size();
          case FromUser.Changed change -> change.joinedAt().size() + change.left().size();
          default -> 0;
        };
    return 1 + rooms / ROOMS_OF_A_UNIT;
  }

  private static int characters(FromUser message) {
    return message instanceof Forwarded(Event.Published<Post> post) ? post.message().length() : 0;
  }

  /** What a post counts for. A short one is one unit. */
  static int units(Post post) {
    return 1 + post.length() / CHARACTERS_OF_A_UNIT;
  }
}
