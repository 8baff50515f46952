package dev.troupe.process.runtime;

import dev.troupe.process.spi.MailboxTask;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a process has taken on and must finish before a {@link GracefulStop}: its postponed
 * messages, its continuations and its callbacks.
 *
 * <p>New messages are handled meanwhile, since the work may be waiting for them. But a steady
 * stream of them could add work for ever. So after a second they are held back, for as long as
 * callbacks keep coming. Those that are still held when the process stops are lost, like any that
 * come later.
 *
 * <p>Invariant: only timers and the callbacks of futures overtake a message that is held back. A
 * reply or a signal may be from the same sender, so it sets all of them free.
 */
final class RemainingWork {
  private static final long TICK = Duration.ofSeconds(1).toNanos();

  private final Process<?> process;

  /** The mailbox entries that must be handled, wherever they are now. */
  private final Set<MailboxEntry> owed = Collections.newSetFromMap(new IdentityHashMap<>(2));

  /** Empty whenever a handler runs, so that a blocking receive finds them in the mailbox. */
  private final List<MailboxEntry> held = new ArrayList<>(0);

  private @Nullable ProcessTimer timer;
  private boolean holding;
  private boolean hadCallback;

  RemainingWork(Process<?> process, List<MailboxEntry> postponed) {
    this.process = process;
    owed.addAll(postponed);
  }

  int count() {
    return owed.size() + process.pendingActions().callbacks();
  }

  /** From any thread, which may miss some. */
  Stream<MailboxEntry> held() {
    return Stream.of(held.toArray()).filter(Objects::nonNull).map(MailboxEntry.class::cast);
  }

  void startTimer() {
    if (timer == null) {
      timer = ProcessTimer.every(process, TICK, (MailboxTask) this::onTick);
    }
  }

  void cancelTimer() {
    if (timer != null) {
      timer.cancel();
    }
  }

  void add(MailboxEntry entry) {
    owed.add(entry);
  }

  void onHandled(MailboxEntry entry) {
    owed.remove(entry);
  }

  /**
   * Returns true if the mailbox entry, which was next in the mailbox, must not be handled now.
   *
   * @param isLettingIn whether the request has been withdrawn, so that messages may come in. Only a
   *     notice sets free those that are held already
   */
  boolean holdsBack(MailboxEntry entry, boolean isLettingIn) {
    if ((!isLettingIn || !held.isEmpty())
        && entry.isMessage()
        && holding
        && process.pendingActions().callbacks() > 0
        && !owed.contains(entry)) {
      MailboxEntry own = entry.copy(); // Other receivers may share the mailbox entry.
      if (process.charge(own)) {
        held.add(own);
      }
      return true;
    }
    hadCallback |= !entry.isMessage() && entry.content instanceof PendingCallback;
    boolean waits = !held.isEmpty() && !mayOvertake(entry);
    if (waits) {
      owed.addAll(held);
      held.add(entry.copy());
    }
    held.reversed().forEach(process::putFirst);
    held.clear();
    return waits;
  }

  private static boolean mayOvertake(MailboxEntry notice) {
    return notice.content instanceof ProcessTimer
        || (notice.content instanceof PendingCallback callback && !callback.isReply);
  }

  /** If no callback has come for a whole tick, they may depend on a message that is held. */
  private void onTick() {
    holding = !holding || hadCallback;
    hadCallback = false;
  }
}
