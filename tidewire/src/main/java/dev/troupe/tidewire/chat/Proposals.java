package dev.troupe.tidewire.chat;

import dev.troupe.process.Context;
import dev.troupe.process.Outcome;
import dev.troupe.process.Pid;
import dev.troupe.tidewire.chat.Notice.Refusal;
import dev.troupe.tidewire.chat.Notice.Refused;
import dev.troupe.tidewire.chat.UserMessage.Propose;
import dev.troupe.tidewire.chat.UserMessage.Save;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Puts the joins and leaves of a user's sessions in order. It runs inside the user.
 *
 * <p>Invariant: a change never undoes one that was asked for after it had ended, by an answer or
 * with its connection. A proposal may have been on its way for any time, so the user asks whether
 * it is still open. That answer may be late too, so it counts only if no opposite change of the
 * room has been saved since the question. This needs no clocks.
 *
 * <p>A client's close may be late as well. So if another session may have changed the room, the
 * client is {@linkplain Client#challenge challenged}. Its response shows that it closed after that.
 * The sender of an HTTP request cannot be challenged; see {@link Enrolment}.
 */
final class Proposals {
  /** Those whose question is open, and has not been overtaken. A session has one for each room. */
  private final List<Propose> asked = new ArrayList<>();

  private final Rivalries rivalries = new Rivalries();

  /**
   * Those that this run has challenged. For any other, an earlier run may have changed any room.
   */
  private final Set<Pid<?>> sessions = new HashSet<>();

  /** Those whose clients may be far behind. A later run would challenge them anew at each try. */
  private final Set<Pid<?>> late = new HashSet<>();

  private final RecentChanges recent;

  Proposals(RecentChanges recent) {
    this.recent = recent;
  }

  void onDown(Pid<?> session) {
    sessions.remove(session);
    late.remove(session);
    rivalries.forget(session);
  }

  boolean isSettled() {
    return asked.isEmpty() && late.isEmpty();
  }

  /** Has the user handle its {@link Save}, or refuses it. */
  void consider(Context<UserMessage> self, Propose proposal) {
    Save save = proposal.save();
    boolean isNew = sessions.add(save.session());
    if (isNew) {
      self.monitor(save.session());
    }
    late.remove(save.session());
    boolean hasRival = isNew || rivalries.contains(save.session(), save.room());
    if (hasRival) {
      rivalries.forget(save.session()); // All its changes wait for this one challenge.
    }
    asked.add(proposal);
    long unopposedFor = recent.unopposedFor(save, self.processes().nanoTime());
    self.<SessionMessage, Boolean>ask(
        save.session(),
        reply -> new FromUser.IsOpen(save.room(), save.head(), hasRival, unopposedFor, reply),
        Change.ANSWER_WITHIN,
        outcome -> {
          boolean wasOvertaken = !asked.remove(proposal);
          if (!(outcome instanceof Outcome.Replied<Boolean>(Boolean isOpen) && isOpen)) {
            if (sessions.contains(save.session())) {
              late.add(save.session());
            }
            save.reply().send(new Refused(save.tag(), Refusal.UNAVAILABLE));
          } else if (wasOvertaken) {
            consider(self, proposal);
          } else {
            asked.removeIf(other -> other.save().undoes(save));
            sessions.stream()
                .filter(other -> !other.equals(save.session()))
                .forEach(other -> rivalries.add(other, save.room()));
            recent.add(save, self.processes().nanoTime());
            self.continueWith(save);
          }
        });
  }
}
