package dev.troupe.tidewire.chat;

import dev.troupe.process.Pid;
import dev.troupe.process.supervision.Children;
import dev.troupe.process.supervision.DynamicSupervisor;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/**
 * Tells one client after another to {@linkplain Client#onDismissed go elsewhere}, and waits until
 * they have gone. It looks again meanwhile, since a sign-in may have been under way.
 */
final class Dismissal implements Runnable {
  /** About as fast as other nodes can sign clients in, beside their other work. */
  private static final long BETWEEN_CLIENTS = Duration.ofMillis(1).toNanos();

  private static final long BETWEEN_LOOKS = Duration.ofMillis(50).toNanos();

  /** A socket is closed after 2 s, even if its client does not answer. */
  private static final long TO_LEAVE = Duration.ofSeconds(3).toNanos();

  private final DynamicSupervisor<Client, SessionMessage> sessions;
  private final Set<Pid<?>> dismissed = new HashSet<>();
  private final long deadline;

  /** It goes faster if the last client would not be told {@code within} this time. */
  Dismissal(DynamicSupervisor<Client, SessionMessage> sessions, Duration within) {
    this.sessions = sessions;
    deadline = System.nanoTime() + within.toNanos();
  }

  @Override
  public void run() {
    boolean anyLeft = dismissTheRest();
    long giveUpAt = System.nanoTime() + TO_LEAVE;
    while (anyLeft && System.nanoTime() - giveUpAt < 0) {
      LockSupport.parkNanos(BETWEEN_LOOKS);
      anyLeft = dismissTheRest();
    }
  }

  /** Returns whether there was any session, dismissed before or not. */
  @SuppressWarnings("unchecked") // A listed pid has lost its type.
  private boolean dismissTheRest() {
    Children all = sessions.children(Integer.MAX_VALUE).join();
    List<? extends Pid<?>> rest =
        all.listed().stream()
            .map(Children.Entry::pid)
            .filter(Objects::nonNull)
            .filter(dismissed::add)
            .toList();
    long due = System.nanoTime();
    long between = Math.clamp((deadline - due) / Math.max(1, rest.size()), 0, BETWEEN_CLIENTS);
    for (Pid<?> session : rest) {
      ((Pid<SessionMessage>) session).send(new Session.Local.Dismiss());
      due += between;
      LockSupport.parkNanos(due - System.nanoTime());
    }
    return all.count() > 0;
  }
}
