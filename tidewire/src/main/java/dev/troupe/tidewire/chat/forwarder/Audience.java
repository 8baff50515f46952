package dev.troupe.tidewire.chat.forwarder;

import dev.troupe.process.Context;
import dev.troupe.process.Outcome;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.SessionMessage;
import dev.troupe.tidewire.chat.forwarder.FromUser.Forwarded;
import dev.troupe.topics.Event;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * A user's sessions, and the pace at which they are sent its messages. It runs inside the
 * forwarder.
 *
 * <p>A forwarder's mailbox takes far more than a session's, so one that catches up would overflow
 * sessions that are not slow. After each <i>step</i> of messages it sends a mark, which the session
 * answers. While too many are unanswered, that session's messages are held back, in order. If they
 * have waited for long, and the session's client is to blame, it is not paced until it answers
 * again, and may overflow. One that is only behind a busy node stays paced, up to {@link
 * #MOST_HELD} messages.
 */
public final class Audience {
  /** In units of one message, or of {@link #CHARACTERS_OF_A_UNIT} if it is a long post. */
  private static final int STEP = 256;

  private static final int CHARACTERS_OF_A_UNIT = 2048;

  /** So many steps stay below the high mark of a session's mailbox. */
  private static final int MOST_MARKS = 6;

  /** As long as the gateway waits for a client to read. A cold node falls seconds behind. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private static final long BETWEEN_INQUIRIES = Duration.ofSeconds(1).toNanos();

  /** As many as the forwarder's own mailbox takes. */
  private static final int MOST_HELD = 100_000;

  private record Held(FromUser message, long since) {}

  /** The way to a session that has marks to answer. */
  private static final class Line {
    int marks;
    boolean isBlocked;
    @Nullable Long inquiredAt;
    final Queue<Held> held = new ArrayDeque<>(0);

    boolean holdsBack() {
      return marks >= MOST_MARKS && !isBlocked;
    }

    FromUser release() {
      return held.remove().message();
    }
  }

  private final Blockages blockages;

  private List<Pid<SessionMessage>> all = List.of();

  /** Those for which nothing is held back. */
  private List<Pid<SessionMessage>> prompt = all;

  /** It is nearly always empty, and then takes no memory. */
  private Map<Pid<SessionMessage>, Line> lines = Map.of();

  private int sinceMark;

  Audience(Blockages blockages) {
    this.blockages = blockages;
  }

  List<Pid<SessionMessage>> all() {
    return all;
  }

  /** Whether the next message would have to wait for some session. */
  boolean holdsBack() {
    return prompt != all;
  }

  void add(Pid<SessionMessage> session) {
    var more = new ArrayList<>(all);
    more.add(session);
    all = List.copyOf(more);
    findPrompt();
  }

  void remove(Pid<?> session) {
    var rest = new ArrayList<>(all);
    rest.removeIf(session::equals);
    all = List.copyOf(rest);
    dropLine(session);
    findPrompt();
  }

  /** Sends a session all that has been held back for it, and holds no more until it answers. */
  void stopPacing(Pid<SessionMessage> session) {
    if (lines.get(session) instanceof Line line) {
      while (!line.held.isEmpty()) {
        session.send(line.release());
      }
      line.isBlocked = true;
      findPrompt();
    }
  }

  void sendAll(Context<ForwarderMessage> self, FromUser message) {
    List<Pid<SessionMessage>> receivers = prompt;
    self.sendAll(receivers, message);
    if (receivers != all) {
      var held = new Held(message, self.processes().nanoTime()); // One serves all lines.
      all.stream().filter(it -> !receivers.contains(it)).forEach(it -> send(self, it, held));
    }
    sinceMark += units(message);
    if (sinceMark >= STEP) {
      sinceMark = 0;
      lines = lines.isEmpty() && !receivers.isEmpty() ? new HashMap<>() : lines;
      receivers.forEach(it -> mark(self, it, lines.computeIfAbsent(it, _ -> new Line())));
      findPrompt();
    }
  }

  void send(Context<ForwarderMessage> self, Pid<SessionMessage> session, FromUser message) {
    send(self, session, new Held(message, self.processes().nanoTime()));
  }

  private void send(Context<ForwarderMessage> self, Pid<SessionMessage> session, Held next) {
    if (lines.get(session) instanceof Line line && line.holdsBack()) {
      line.held.add(next);
      while (line.held.size() > MOST_HELD) {
        session.send(line.release());
      }
    } else {
      session.send(next.message());
    }
  }

  private void mark(Context<ForwarderMessage> self, Pid<SessionMessage> session, Line line) {
    line.marks++;
    self.<SessionMessage, Boolean>ask(
        session, FromUser.Mark::new, PATIENCE, outcome -> onAnswer(self, session, line, outcome));
  }

  private void onAnswer(
      Context<ForwarderMessage> self,
      Pid<SessionMessage> session,
      Line line,
      Outcome<Boolean> outcome) {
    if (lines.get(session) == line) {
      line.marks--;
      switch (outcome) {
        case Outcome.Replied<Boolean> _ when line.isBlocked -> dropLine(session);
        case Outcome.Replied<Boolean> _ -> sendAStep(self, session, line);
        case Outcome.Failed<Boolean>(var why) when why == Reason.TIMEOUT -> {
          mark(self, session, line); // Its step is still in the session's mailbox.
          inquire(self, session, line);
        }
        case Outcome.Failed<Boolean> _ -> stopPacing(session); // Its monitor fires too.
      }
    }
  }

  private void inquire(Context<ForwarderMessage> self, Pid<SessionMessage> session, Line line) {
    long now = self.processes().nanoTime();
    if (!(line.inquiredAt instanceof Long last) || now - last >= BETWEEN_INQUIRIES) {
      line.inquiredAt = now;
      blockages.inquire(session, self.pid());
    }
  }

  private void sendAStep(Context<ForwarderMessage> self, Pid<SessionMessage> session, Line line) {
    if (line.held.peek() instanceof Held oldest
        && self.processes().nanoTime() - oldest.since() > PATIENCE.toNanos()) {
      inquire(self, session, line);
    }
    int sent = 0;
    while (sent < STEP && !line.held.isEmpty()) {
      FromUser message = line.release();
      session.send(message);
      sent += units(message);
    }
    if (sent >= STEP) {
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
        lines.isEmpty()
            ? all
            : all.stream()
                .filter(it -> !(lines.get(it) instanceof Line line && line.holdsBack()))
                .toList();
    prompt = found.size() == all.size() ? all : found;
  }

  private static int units(FromUser message) {
    return message instanceof Forwarded(Event.Published<Post> post) ? units(post.message()) : 1;
  }

  /** What a post counts for. A short one is one unit. */
  public static int units(Post post) {
    return 1 + post.length() / CHARACTERS_OF_A_UNIT;
  }
}
