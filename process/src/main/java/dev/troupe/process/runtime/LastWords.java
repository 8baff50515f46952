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
import java.util.function.Consumer;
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
 * <p>A send may wait 10 s for its holder to be found, and longer for room in that one's mailbox,
 * but a signal is due within 5. So a watcher that has waited 250 ms, or 2 s in a crowd, {@linkplain
 * Fetch fetches} its messages, which takes neither a look-up nor room. If even that brings nothing
 * in time, it gets {@link Reason#NO_CONNECTION}: it has missed a message, which may yet follow. One
 * that takes no more messages has missed nothing, and gets the true reason.
 */
public final class LastWords {
  private static final long PATIENCE = Duration.ofSeconds(4).toNanos();

  /** For those that find no place among the {@link EarlyFetchers}. */
  private static final long BEFORE_FETCHING_IN_A_CROWD = Duration.ofSeconds(2).toNanos();

  /** A signal that has spent its time on the way still leaves this much for a fetch, if it can. */
  private static final long FOR_FETCHING = Duration.ofSeconds(1).toNanos();

  /** Also before the first, which so has time to outlast any one stall that its stream does. */
  private static final long BETWEEN_FETCHES = Duration.ofMillis(250).toNanos();

  /**
   * After a signal that could wait no longer, what it has fetched may be on its way for so long.
   */
  private static final long FOR_A_LATE_FETCH = Duration.ofSeconds(5).toNanos();

  /**
   * A watcher asks the dead process's node for the messages that its signal waits for.
   *
   * @param names those that it holds, among the names for which sends are waiting
   * @param stays whether it will be neither moved nor passivated until they have come. If not, only
   *     a node that has looked it up may send them, since only such a node is recalled.
   */
  public record Fetch(Pid<?> watcher, List<String> names, boolean stays) {}

  private final class Signal {
    final Watch watch;
    final Reason reason;
    final long deadline;
    final boolean fetchesEarly = engine.earlyFetchers.tryEnter();
    Alarm nextLook;

    /** Makes a request to stop the watcher wait for the messages. */
    @Nullable Stay stay;

    Signal(Watch watch, Reason reason, long deadline) {
      this.watch = watch;
      this.reason = reason;
      this.deadline = deadline;
      long pause = fetchesEarly ? BETWEEN_FETCHES : BEFORE_FETCHING_IN_A_CROWD;
      nextLook = lookAfter(Math.min(pause, nanosLeft() - FOR_FETCHING));
    }

    long nanosLeft() {
      return deadline - engine.nanoTime();
    }

    Alarm lookAfter(long nanos) {
      return engine.clock.after(Math.max(0, nanos), () -> engine.execute(() -> look(this)));
    }
  }

  private final Engine engine;
  private final Pid<?> sender;
  private final Consumer<Fetch> fetcher;

  /** The names, and the numbers of pids, for which sends are waiting. */
  private final Set<Object> addressees = new HashSet<>();

  private final Set<Signal> held = new LinkedHashSet<>();

  /** Each signal stands under one of the addressees that it waits for. */
  private final Map<Object, List<Signal>> byAddressee = new HashMap<>();

  /** Expects nothing yet. {@code fetcher} runs on a worker, outside this object's lock. */
  public LastWords(Engine engine, Pid<?> sender, Consumer<Fetch> fetcher) {
    this.fetcher = fetcher;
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
      var signal = new Signal(watch, reason, since + PATIENCE);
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
    if (held.remove(signal) && signal.fetchesEarly) {
      engine.earlyFetchers.leave();
    }
    signal.nextLook.cancel();
    Stay stay = signal.stay;
    long lingers = stay != null && awaitedBy(signal.watch) != null ? FOR_A_LATE_FETCH : 0;
    return () -> {
      signal.watch.fire(sender, told);
      if (stay != null) {
        engine.clock.after(lingers, () -> engine.execute(() -> end(stay, signal.watch)));
      }
    };
  }

  /** A fetch brings the messages of other senders too, and they may still be being decoded. */
  private void end(Stay stay, Watch watch) {
    AnyPid.of(sender).afterArrivalsFor(engine.callerOf(watch.owner()), stay::end);
  }

  private void look(Signal signal) {
    Runnable action;
    synchronized (this) {
      if (!held.contains(signal)) {
        return;
      }
      Process<?> watcher = processOf(signal.watch);
      boolean isMissing =
          awaitedBy(signal.watch) != null && (watcher == null || !watcher.isInStopHook());
      if (signal.nanosLeft() <= 0) {
        action = release(signal, isMissing ? Reason.NO_CONNECTION : signal.reason);
      } else {
        signal.nextLook = signal.lookAfter(Math.min(BETWEEN_FETCHES, signal.nanosLeft()));
        action = isMissing ? fetch(signal, watcher) : () -> {};
      }
    }
    action.run();
  }

  private Runnable fetch(Signal signal, @Nullable Process<?> watcher) {
    if (watcher == null) {
      return () -> fetcher.accept(new Fetch(engine.pid(signal.watch.owner()), List.of(), true));
    }
    List<String> names = new ArrayList<>();
    boolean mayBeStopped = false;
    for (Attachment attachment : watcher.attachments()) {
      if (attachment.veto() != null) {
        return () -> {}; // It has lost a name, and the messages may be for its successor.
      }
      mayBeStopped |= attachment.requestsStops();
      if (attachment.clusterName() instanceof String name && addressees.contains(name)) {
        names.add(name);
      }
    }
    if (mayBeStopped && signal.stay == null) {
      signal.stay = Stay.begin(watcher);
    }
    var fetch = new Fetch(watcher, List.copyOf(names), !mayBeStopped || signal.stay != null);
    return () -> fetcher.accept(fetch);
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
