package dev.troupe.log.runtime;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.codec.DecodeException;
import dev.troupe.log.Saved;
import dev.troupe.log.SavedStateException;
import dev.troupe.log.wire.Reminder;
import dev.troupe.names.resource.Ownership;
import dev.troupe.names.resource.Resource;
import dev.troupe.process.Bytes;
import dev.troupe.process.InvalidMessageException;
import dev.troupe.process.NodeId;
import dev.troupe.process.message.Messages;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One kind of process with a saved state: it opens their logs, and encodes what they save. */
final class SavedKind<S> implements Resource.Factory<HeldLog> {
  private static final Logger LOG = LoggerFactory.getLogger(LogService.class);

  final S initial;
  final Class<S> type;
  private final LogContext logContext;
  private final String kind;
  private final Codec codec;
  private final boolean holdsNotes;

  SavedKind(
      LogContext logContext,
      String kind,
      Codec codec,
      Class<S> type,
      S initial,
      boolean holdsNotes) {
    if (type.isPrimitive()) {
      throw new IllegalArgumentException("A saved state cannot be a " + type + "; name its box");
    }
    this.logContext = logContext;
    this.kind = kind;
    this.holdsNotes = holdsNotes;
    this.codec = codec.register(type);
    this.type = type;
    this.initial = immutable(Objects.requireNonNull(initial, "initial"));
    var _ = encode(this.initial);
  }

  @Override
  public HeldLog onHeld(Ownership ownership, @Nullable NodeId previous) {
    var log = new HeldLog(logContext, kind, ownership, null);
    if (holdsNotes) {
      log.read();
    } else {
      log.open();
    }
    return log;
  }

  @Override
  public boolean isDrained() {
    return true;
  }

  @Override
  public boolean storesStarts() {
    return !holdsNotes;
  }

  S decode(String id, Bytes stored) {
    try {
      return stored.length() == 0 ? initial : codec.decodeStored(stored.toArray(), type);
    } catch (DecodeException unreadable) {
      throw problem(
          id,
          "cannot be read as a %s, and is left as it is. Run a version that can read it, or mend it with 'bin/troupe saved'"
              .formatted(type.getName()),
          unreadable);
    }
  }

  /** What is kept in place of a state. Like a message, it is shared and so must never change. */
  S immutable(S state) {
    S frozen = type.cast(Messages.frozen(Objects.requireNonNull(state, "state")));
    Messages.weigh(frozen);
    return frozen;
  }

  Bytes encode(S state) {
    return codec.encodeStored(state);
  }

  /** Whether this version writes a state that it has read with the same bytes. */
  boolean isOwn(S state, Bytes stored) {
    try {
      return Bytes.copyOf(codec.encode(state)).equals(stored);
    } catch (InvalidMessageException _) {
      return false;
    }
  }

  /** {@code written}, with all that only another version knows of {@code stored}. */
  Bytes carryOver(String id, Bytes stored, Bytes written) {
    try {
      return codec.withUnknownPartsOf(List.of(stored), written);
    } catch (DecodeException noPlace) {
      throw problem(
          id,
          "has parts that this save would erase, and is left as it is. To erase them, name removed fields in @RemovedFields, or overwrite it",
          noPlace);
    }
  }

  void checkSavable(String id, Bytes state) {
    checkSavable(id, state, logContext.copies, Saved.MAX_BYTES);
  }

  void checkSavable(String id, Bytes state, int copies, int mostBytes) {
    int members = logContext.protocol.members();
    if (members < copies) {
      throw problem(
          id,
          "needs %d nodes, and the cluster has %d. Add nodes or, for development, set unsafe-single-copy"
              .formatted(copies, members),
          null);
    }
    if (state.length() > mostBytes) {
      throw problem(
          id,
          "would take %d bytes, and may take %d. It is left as it is; spread it over more ids"
              .formatted(state.length(), mostBytes),
          null);
    }
  }

  void checkFit(String id, List<Reminder> reminders) {
    long bytes = reminders.stream().mapToLong(Reminder::weight).sum();
    if (bytes > Saved.MAX_REMINDER_BYTES) {
      throw problem(
          id,
          "would have %d bytes of reminders, and may have %d. It is left as it is; spread them over more ids"
              .formatted(bytes, Saved.MAX_REMINDER_BYTES),
          null);
    }
  }

  Bytes encodeReminder(Object message) {
    return codec.encodeStored(Objects.requireNonNull(message, "message"));
  }

  /** Null if this version cannot read it. */
  @Nullable Object decodeReminder(String id, String name, Bytes message) {
    try {
      return codec.decode(message.toArray(), Object.class);
    } catch (DecodeException unreadable) {
      LOG.error(
          "The reminder '{}' of {} '{}' is due, but cannot be read. It stays until it is cancelled, or a version runs that can read it ({})",
          name,
          kind,
          id,
          unreadable.getMessage());
      return null;
    }
  }

  ReminderClock reminderClock() {
    return logContext.reminderClock;
  }

  long nowMillis() {
    return logContext.holder.wallMillis();
  }

  SavedStateException problem(String id, String what, @Nullable Throwable cause) {
    String detail = cause == null ? "" : " (" + cause.getMessage() + ")";
    return new SavedStateException(
        "The saved state of %s '%s' %s%s".formatted(kind, id, what, detail), cause);
  }
}
