package dev.troupe.tidewire.chat;

import dev.troupe.process.Context;
import dev.troupe.process.Outcome;
import dev.troupe.tidewire.chat.Notice.Refusal;
import dev.troupe.tidewire.chat.Notice.Refused;
import dev.troupe.tidewire.chat.UserMessage.Propose;
import dev.troupe.tidewire.chat.UserMessage.Save;
import java.util.ArrayList;
import java.util.List;

/**
 * Puts the joins and leaves of a user's sessions in order. It runs inside the user.
 *
 * <p>Invariant: a change never undoes one that was asked for after it had ended, by an answer or
 * with its connection. A proposal may have been on its way for any time, so the user asks whether
 * it is still open. That answer may be late too, so it counts only if no opposite change of the
 * room has been saved since the question. This needs no clocks.
 */
final class Proposals {
  /** Those whose question is open, and has not been overtaken. A session has one for each room. */
  private final List<Propose> asked = new ArrayList<>();

  /** Has the user handle its {@link Save}, or refuses it. */
  void consider(Context<UserMessage> self, Propose proposal) {
    Save save = proposal.save();
    asked.add(proposal);
    self.<SessionMessage, Boolean>ask(
        save.session(),
        reply -> new FromUser.IsOpen(save.room(), save.head(), reply),
        Change.ANSWER_WITHIN,
        outcome -> {
          boolean wasOvertaken = !asked.remove(proposal);
          if (!(outcome instanceof Outcome.Replied<Boolean>(Boolean isOpen) && isOpen)) {
            save.reply().send(new Refused(save.tag(), Refusal.UNAVAILABLE));
          } else if (wasOvertaken) {
            consider(self, proposal);
          } else {
            asked.removeIf(other -> other.save().undoes(save));
            self.continueWith(save);
          }
        });
  }
}
