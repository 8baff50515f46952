package dev.troupe.cluster.remote;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.runtime.Addressees;
import dev.troupe.process.runtime.AnyPid;
import dev.troupe.process.runtime.Engine;
import dev.troupe.process.runtime.LastWords;
import dev.troupe.process.runtime.Watch;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The processes of both nodes that have died with sends waiting. The node of such a process says
 * whom the sends are for, and signals the death at once. The other knows whose each watch is, and
 * so which signals must wait: see {@link LastWords}.
 *
 * <p>{@link #announce}, {@link #report} and {@link #onFetch} are for any thread. The peer's lock
 * guards the rest.
 */
final class LastWordsTable {
  /** The network's thread decodes these frames, so they are kept small. */
  private static final int ADDRESSEES_PER_FRAME = 256;

  private record Entry(LastWords words, long diedAfter) {}

  private final Engine engine;
  private final Consumer<Control> out;
  private final Map<Long, Consumer<LastWords.Fetch>> announced = new ConcurrentHashMap<>();
  private final Map<Long, Entry> entries = new LinkedHashMap<>();

  LastWordsTable(Engine engine, Consumer<Control> out) {
    this.engine = engine;
    this.out = out;
  }

  /** The calls about one process must not overlap. */
  void announce(
      long local,
      long nanosSinceDeath,
      Supplier<Addressees> waiting,
      Consumer<LastWords.Fetch> fetch) {
    if (announced.putIfAbsent(local, fetch) == null) {
      inParts(
          waiting.get(), part -> out.accept(new Control.SendsWait(local, nanosSinceDeath, part)));
    }
  }

  void report(long local, @Nullable Addressees done) {
    if (done != null && announced.containsKey(local)) {
      inParts(done, part -> out.accept(new Control.Sent(local, part)));
    } else if (done == null && announced.remove(local) != null) {
      out.accept(new Control.AllSent(local));
    }
  }

  void onFetch(long local, LastWords.Fetch fetch) {
    if (announced.get(local) instanceof Consumer<LastWords.Fetch> sender) {
      engine.execute(() -> sender.accept(fetch));
    }
  }

  /** The process died no earlier than {@code diedAfter}, by this node's clock. */
  void onSendsWait(Pid<?> remote, long diedAfter, Addressees waiting) {
    long dead = remote.number();
    Consumer<LastWords.Fetch> fetcher =
        it ->
            out.accept(
                new Control.Fetch(AnyPid.of(it.watcher()).number(), dead, it.names(), it.stays()));
    entries
        .computeIfAbsent(dead, _ -> new Entry(new LastWords(engine, remote, fetcher), diedAfter))
        .words()
        .expect(waiting);
  }

  /** Takes over the signal of a watch that was made after {@code madeAfter}, if it must wait. */
  boolean holdsBack(long remote, Watch watch, Reason reason, long madeAfter) {
    return entries.get(remote) instanceof Entry(LastWords words, long diedAfter)
        && words.holdsBack(watch, reason, madeAfter - diedAfter > 0 ? madeAfter : diedAfter);
  }

  boolean expects(long remote) {
    return !entries.isEmpty() && entries.containsKey(remote);
  }

  List<Runnable> onSent(long remote, Addressees done) {
    return entries.get(remote) instanceof Entry entry ? entry.words.onSent(done) : List.of();
  }

  List<Runnable> onAllSent(long remote) {
    return entries.remove(remote) instanceof Entry entry ? entry.words.onAllSent() : List.of();
  }

  /** The signals for a message lost between two processes. An unknown one, 0, may be anyone. */
  List<Runnable> onLoss(long local, long remote) {
    return entries.get(remote) instanceof Entry entry
        ? entry.words.onLoss(watch -> local == 0 || watch.mayBeFor(local))
        : List.of();
  }

  /** The signals of a detached session. */
  Iterator<Runnable> fireAll() {
    return entries.values().stream().flatMap(it -> it.words.onLoss(_ -> true).stream()).iterator();
  }

  private static void inParts(Addressees all, Consumer<Addressees> send) {
    int most = Math.max(all.names().size(), all.pids().size());
    for (int from = 0; from < most; from += ADDRESSEES_PER_FRAME) {
      send.accept(new Addressees(part(all.names(), from), part(all.pids(), from)));
    }
  }

  private static <T> List<T> part(List<T> all, int from) {
    int size = all.size();
    return List.copyOf(
        all.subList(Math.min(from, size), Math.min(from + ADDRESSEES_PER_FRAME, size)));
  }
}
