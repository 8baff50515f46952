package dev.troupe.process.runtime;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.time.Alarm;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The messages that a dead process, of any node, has yet to send, and the signals of its death that
 * wait for them on this node. Thread-safe. Signals are returned, to be run outside the caller's
 * locks.
 *
 * <p>Invariant: the news of a death overtakes no message to its watcher. Only a watcher for whose
 * pid or name a send is waiting can tell, so all others get the news at once.
 *
 * <p>A send may wait 10 s, and a signal is due within 5. So when its time is up, such a watcher
 * gets {@link Reason#NO_CONNECTION}: it has missed a message, which may yet follow. One that takes
 * no more messages has missed nothing, and gets the true reason.
 *
 * <p>Messages also wait for room in their receiver's mailbox. While that is working off a large
 * backlog, its signal waits on, as it would have behind them in the mailbox if they had fitted.
 */
public final class LastWords {
  private static final long PATIENCE = Duration.ofSeconds(4).toNanos();
  private static final long BETWEEN_LOOKS = Duration.ofMillis(100).toNanos();

  private final class Signal {
    final Watch watch;
    final Reason reason;
    Alarm deadline;

    Signal(Watch watch, Reason reason, long nanosLeft) {
      this.watch = watch;
      this.reason = reason;
      deadline = expiry(nanosLeft);
    }

    Alarm expiry(long nanosLeft) {
      return engine.clock.after(nanosLeft, () -> engine.execute(() -> expire(this)));
    }
  }

  private final Engine engine;
  private final Pid<?> sender;

  /** The names, and the numbers of pids, for which sends are waiting. */
  private final Set<Object> addressees = new HashSet<>();

  private final Set<Signal> held = new LinkedHashSet<>();

  /** Each signal stands under one of the addressees that it waits for. */
  private final Map<Object, List<Signal>> byAddressee = new HashMap<>();

  /** Expects nothing yet. */
  public LastWords(Engine engine, Pid<?> sender) {
    this.engine = engine;
    this.sender = sender;
  }

  /** Sends for these are waiting. */
  public synchronized void expect(Addressees waiting) {
    addressees.addAll(waiting.names());
    addressees.addAll(waiting.pids());
  }

  /**
   * Takes a signal over if it must wait. Otherwise the caller must fire it now.
   *
   * @param since no later than the death or the making of the watch, whichever was last
   */
  public synchronized boolean holdsBack(Watch watch, Reason reason, long since) {
    Object addressee = awaitedBy(watch);
    if (addressee != null) {
      var signal = new Signal(watch, reason, Math.max(0, since + PATIENCE - engine.nanoTime()));
      held.add(signal);
      file(signal, addressee);
    }
    return addressee != null;
  }

  /** All sends for these have been delivered, or dropped. */
  public synchronized List<Runnable> onSent(Addressees done) {
    List<Runnable> signals = new ArrayList<>();
    done.names().forEach(name -> onSentTo(name, signals));
    done.pids().forEach(pid -> onSentTo(pid, signals));
    return signals;
  }

  /** No send is waiting any more. */
  public synchronized List<Runnable> onAllSent() {
    addressees.clear();
    byAddressee.clear();
    return List.copyOf(held).stream().map(signal -> release(signal, signal.reason)).toList();
  }

  /** These watchers have lost a message. */
  public synchronized List<Runnable> onLoss(Predicate<Watch> losers) {
    return List.copyOf(held).stream()
        .filter(signal -> losers.test(signal.watch))
        .map(signal -> release(signal, Reason.NO_CONNECTION))
        .toList();
  }

  /** Whether any signal is waiting. */
  public synchronized boolean holdsSignals() {
    return !held.isEmpty();
  }

  private void onSentTo(Object addressee, List<Runnable> signals) {
    addressees.remove(addressee);
    if (byAddressee.remove(addressee) instanceof List<Signal> waiting) {
      for (Signal signal : waiting) {
        if (awaitedBy(signal.watch) instanceof Object next) {
          file(signal, next);
        } else if (held.contains(signal)) {
          signals.add(release(signal, signal.reason));
        }
      }
    }
  }

  private void file(Signal signal, Object addressee) {
    byAddressee.computeIfAbsent(addressee, _ -> new ArrayList<>(1)).add(signal);
  }

  private Runnable release(Signal signal, Reason told) {
    held.remove(signal);
    signal.deadline.cancel();
    return () -> signal.watch.fire(sender, told);
  }

  private void expire(Signal signal) {
    Runnable fire;
    synchronized (this) {
      if (!held.contains(signal)) {
        return;
      }
      boolean hasMissed =
          awaitedBy(signal.watch) != null
              && !(processOf(signal.watch) instanceof Process<?> it && it.isInStopHook());
      if (hasMissed && wouldStandBehindABacklog(signal)) {
        signal.deadline = signal.expiry(BETWEEN_LOOKS);
        return;
      }
      fire = release(signal, hasMissed ? Reason.NO_CONNECTION : signal.reason);
    }
    fire.run();
  }

  /** A call, a future and a link that kills take effect ahead of the mailbox. */
  private boolean wouldStandBehindABacklog(Signal signal) {
    return processOf(signal.watch) instanceof Process<?> watcher
        && isWorkingOffABacklog(watcher)
        && (signal.watch instanceof ProcessMonitor
            || (signal.watch instanceof LinkSignal
                && (signal.reason == Reason.NORMAL || watcher.isTrapping())));
  }

  /** Whether it is busy, and at least half way to its high mark, where paced senders keep it. */
  private static boolean isWorkingOffABacklog(Mailbox<?> mailbox) {
    return !mailbox.awaitsMail()
        && (mailbox.isCongested()
            || mailbox.backlog() > mailbox.limit.messages() / 4
            || mailbox.backlogBytes() > mailbox.limit.bytes() / 4);
  }

  /** One of the addressees that stand for the watch's owner, if there is any. */
  private @Nullable Object awaitedBy(Watch watch) {
    if (addressees.contains(watch.owner())) {
      return watch.owner();
    }
    if (processOf(watch) instanceof Process<?> process) {
      if (addressees.contains(process.number)) {
        return process.number;
      }
      for (Attachment attachment : process.attachments()) {
        if (attachment.clusterName() instanceof String name && addressees.contains(name)) {
          return name;
        }
      }
    }
    return null;
  }

  private @Nullable Process<?> processOf(Watch watch) {
    return watch.owner() == 0 ? null : engine.process(engine.pid(engine.callerOf(watch.owner())));
  }
}
