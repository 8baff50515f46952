package dev.troupe.tidewire.chat;

import dev.troupe.log.Saved;
import dev.troupe.process.Context;
import dev.troupe.process.TypeName;
import dev.troupe.tidewire.chat.PastMemberships.Span;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A user's notes, which every later run of it gets. All the edits that are made while its mailbox
 * turns over once share a save. It runs inside the user.
 */
final class Notebook {
  /** The saved state. */
  @TypeName("tidewire.Notes")
  record Notes(Map<String, Note> byRoom) {
    static final Notes NONE = new Notes(Map.of());
  }

  /**
   * A join or a leave that some home may lack.
   *
   * @param start where the membership begins, or null for a leave
   * @param isUnwritten whether it is the user's own, and no write of it has been acknowledged
   * @param view the number of the cluster's view when it was noted
   * @param ended the membership that an unwritten leave ends. To save space it names no room
   */
  @TypeName("tidewire.Note")
  record Note(@Nullable Position start, boolean isUnwritten, long view, @Nullable Span ended) {
    Note(@Nullable Position start, boolean isUnwritten, long view) {
      this(start, isUnwritten, view, null);
    }

    Note written() {
      return new Note(start, false, view);
    }

    boolean says(@Nullable Position other) {
      return Objects.equals(start, other);
    }
  }

  /** Has the edits saved. */
  record Flush() implements User.Local {}

  /** The reminder that starts a user whose notes have outlived it. */
  @TypeName("tidewire.Resume")
  record Resume() implements User.Local {}

  private static final String RESUME = "resume";
  private static final Duration BETWEEN_REMINDERS = Duration.ofMinutes(1);

  private record Draft(
      Map<String, Note> byRoom, List<Runnable> whenSaved, CompletableFuture<Boolean> flushed) {}

  private final Saved<Notes> saved;
  private @Nullable Draft draft;

  /** The saved notes, less those that have been {@linkplain #drop dropped} since. */
  private Map<String, Note> current;

  Notebook(Saved<Notes> saved) {
    this.saved = saved;
    current = saved.get().byRoom();
  }

  String user() {
    return saved.id();
  }

  /** With the edits that are not saved yet. */
  Map<String, Note> all() {
    return draft == null ? current : draft.byRoom();
  }

  /** A note that a successor would get. */
  @Nullable Note saved(String room) {
    return current.get(room);
  }

  /** The same, and also one that has been dropped. */
  @Nullable Note onDisk(String room) {
    return saved.get().byRoom().get(room);
  }

  /** Withdraws a note with the next save. That is soon enough for one that all homes agree with. */
  void drop(String room) {
    current = current == saved.get().byRoom() ? new HashMap<>(current) : current;
    current.remove(room);
    if (draft != null) {
      draft.byRoom().remove(room);
    }
  }

  /** Null withdraws the room's note. {@code then} runs once that is saved. */
  void put(Context<UserMessage> self, String room, @Nullable Note note, Runnable then) {
    if (draft == null) {
      draft = new Draft(new HashMap<>(all()), new ArrayList<>(), new CompletableFuture<>());
      self.onComplete(draft.flushed(), _ -> {}); // A move waits for a callback, but not for mail.
      self.pid().send(new Flush());
    }
    draft.byRoom().compute(room, (_, _) -> note);
    draft.whenSaved().add(then);
  }

  void flush(Context<UserMessage> self) {
    Draft edits = Objects.requireNonNull(draft);
    draft = null;
    edits.flushed().complete(true);
    if (saved.reminders().isEmpty()) {
      var _ = saved.remindEvery(self, RESUME, BETWEEN_REMINDERS, new Resume());
    }
    self.onComplete(
        saved.save(new Notes(Map.copyOf(edits.byRoom()))),
        _ -> edits.whenSaved().forEach(Runnable::run));
    current = saved.get().byRoom();
  }

  /** Only from now on is there no saved state, though the last note may have gone long ago. */
  void close(Context<UserMessage> self, Runnable then) {
    if (saved.get() == Notes.NONE) {
      then.run();
    } else {
      var _ = saved.cancelReminder(RESUME);
      self.onComplete(saved.clear(), _ -> then.run());
    }
  }
}
