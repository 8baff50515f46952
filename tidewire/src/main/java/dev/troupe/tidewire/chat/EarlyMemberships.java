package dev.troupe.tidewire.chat;

import dev.troupe.process.Context;
import dev.troupe.state.SharedSet;
import dev.troupe.tidewire.chat.Notebook.Note;

/**
 * Converts a user's memberships from data folders of format 2, where their key held a set of rooms.
 * It runs inside the user.
 *
 * <p>Invariant: each room is in the user's notes, as a join that is yet to be written, before the
 * set makes way for the map.
 */
final class EarlyMemberships {
  private EarlyMemberships() {}

  /** {@code then} runs whether or not it has succeeded. */
  static void convert(
      Context<UserMessage> self,
      SharedSet<String> rooms,
      Notebook notes,
      long view,
      Runnable then) {
    Runnable clear = () -> self.onComplete(rooms.clear().outcome(), _ -> then.run());
    self.onComplete(
        rooms.readAgreed(),
        stored -> {
          if (!stored.byAllHomes() || stored.value().isEmpty()) {
            then.run();
            return;
          }
          int left = stored.value().size();
          for (String room : stored.value()) {
            notes.put(
                self, room, new Note(Joins.LONG_AGO, true, view), --left == 0 ? clear : () -> {});
          }
        },
        _ -> then.run());
  }
}
