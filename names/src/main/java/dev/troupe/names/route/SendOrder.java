package dev.troupe.names.route;

import dev.troupe.names.wire.Keys;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.runtime.Addressees;
import dev.troupe.process.runtime.AnyPid;
import dev.troupe.process.runtime.Engine;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One sender's waiting sends, in a queue for each name and each pid, and the rule for which may go.
 * The sender's lock guards this.
 *
 * <p>Invariant: no process gets a send after a later one. The first send of a queue goes to a
 * process only if no older send waits for that pid. It may go past older sends by name, but then
 * that is noted here, and those are never handed to this process. So order does not rest on any
 * answer from another node, which is out of date when it arrives. Answers only keep messages from
 * being dropped: a send goes past a name only once its receiver is known not to hold that name.
 */
final class SendOrder {
  private static final AtomicLong UNCOUNTED = new AtomicLong();

  /** A send to another node asks about each registered name, and looks again at each answer. */
  private static final int MOST_REGISTERED_FOR_MONITORS = 16;

  /** A send to another node is only compared with each kept name. */
  private static final int MOST_KEPT_FOR_MONITORS = 1024;

  private final Router router;
  private final Sender sender;
  private final HolderChecks checks;
  private final SequencedMap<Send, AtomicLong> waiting = new LinkedHashMap<>(2);
  private final Map<Pid<?>, SendQueue> byPid = new LinkedHashMap<>(2);
  private final Map<String, SendQueue> byKeptName = new LinkedHashMap<>(2);
  private final Map<String, SendQueue> byRegisteredName = new LinkedHashMap<>(2);

  /** The queues whose first send may be free to go. */
  private final SequencedSet<SendQueue> due = new LinkedHashSet<>(2);

  /** For each process, the number of the last send to it that went past a send by name. */
  private final SequencedMap<Pid<?>, Long> passes = new LinkedHashMap<>(2);

  /** For the few sends whose end somebody waits for. */
  private final Map<Send, CompletableFuture<?>> awaited = new HashMap<>(0);

  /** The last queue to have got a send while it waited for a stream. */
  private @Nullable SendQueue outrun;

  SendOrder(Router router, Sender sender) {
    this.router = router;
    this.sender = sender;
    checks = new HolderChecks(router, sender, due::add);
  }

  /** Puts a send at the end of its queue. */
  void add(Send send) {
    waiting.put(send, send.monitorsPlace() == null ? router.charge(send) : UNCOUNTED);
    SendQueue queue =
        switch (send) {
          case Send.ToPid toPid -> byPid.computeIfAbsent(toPid.receiver(), _ -> new SendQueue());
          case SendByName it -> queuesLike(it.name).computeIfAbsent(it.name, _ -> new SendQueue());
        };
    if (queue.isEmpty()) {
      due.add(queue);
    }
    outrun = queue.awaitsTurn() ? queue : outrun;
    queue.add(send);
  }

  /** Whether the sender adds to a queue that waits for a stream, which cannot hold it back. */
  boolean outrunsLink() {
    return outrun != null && outrun.awaitsTurn();
  }

  /** The send has been delivered or dropped. */
  void remove(Send send) {
    SendQueue queue = queueOf(send);
    AtomicLong cohort = Objects.requireNonNull(waiting.remove(send));
    queue.remove(send, due::add);
    if (cohort != UNCOUNTED) {
      router.discharge(send, cohort);
    }
    if (send instanceof SendByName marker && marker.isPlace()) {
      queue.onPlaceGone(router.engine.nanoTime());
    }
    if (!awaited.isEmpty() && awaited.remove(send) instanceof CompletableFuture<?> gone) {
      router.engine.execute(() -> gone.complete(null));
    }
    if (!queue.isEmpty()) {
      due.add(queue);
    } else if (send instanceof Send.ToPid toPid) {
      byPid.remove(toPid.receiver());
      sender.onLastOfQueue(send);
    } else if (send instanceof SendByName byName) {
      queuesLike(byName.name).remove(byName.name);
      checks.forget(byName.name);
      sender.onLastOfQueue(send);
    }
    long oldest =
        waiting.isEmpty() ? Long.MAX_VALUE : waiting.sequencedKeySet().getFirst().number();
    while (!passes.isEmpty() && passes.firstEntry().getValue() < oldest) {
      passes.pollFirstEntry();
    }
  }

  SendQueue queueOf(Send send) {
    return Objects.requireNonNull(
        switch (send) {
          case Send.ToPid toPid -> byPid.get(toPid.receiver());
          case SendByName byName -> queuesLike(byName.name).get(byName.name);
        });
  }

  /** A queue whose first send is worth trying, if there is one. */
  @Nullable SendQueue nextDue() {
    return due.isEmpty() ? null : due.removeFirst();
  }

  List<Send> all() {
    return List.copyOf(waiting.keySet());
  }

  int size() {
    return waiting.size();
  }

  boolean isWaiting(Send send) {
    return waiting.containsKey(send);
  }

  boolean waitsFor(Pid<?> pid) {
    return byPid.containsKey(pid);
  }

  boolean waitsFor(String name) {
    return queuesLike(name).containsKey(name);
  }

  /** Whether the holder of a name that sends wait for has been found for each of them. */
  boolean isInNoLobby(String name) {
    return queueOf(firstFor(name)).all().stream()
        .allMatch(send -> !send.isInLobby() || ((SendByName) send).isPlace());
  }

  List<Pid<?>> pids() {
    return List.copyOf(byPid.keySet());
  }

  /** Completes once the sends that now wait for this name have been delivered or dropped. */
  CompletableFuture<?> whenGone(String name) {
    if (queuesLike(name).get(name) instanceof SendQueue queue) {
      // A monitor may leave ahead of older sends.
      for (Send last : queue.all().reversed()) {
        if (last.monitorsPlace() == null) {
          return awaited.computeIfAbsent(last, _ -> new CompletableFuture<>());
        }
      }
    }
    return CompletableFuture.completedFuture(null);
  }

  /** Whether a monitor of this name may keep a place, which makes every later send dearer. */
  boolean hasRoomForMonitorOf(String name) {
    int most = Keys.isKept(name) ? MOST_KEPT_FOR_MONITORS : MOST_REGISTERED_FOR_MONITORS;
    return waitsFor(name) || queuesLike(name).size() < most;
  }

  /** The sender has ended, and its last sends and that news wait for no monitor and no stream. */
  void onSenderEnded() {
    byPid.values().stream().filter(SendQueue::awaitsTurn).forEach(due::add);
    for (Send send : all()) {
      if (send.monitorsPlace() instanceof Place place) {
        place.gone().complete(null);
      }
    }
  }

  List<String> names() {
    return Stream.concat(byKeptName.keySet().stream(), byRegisteredName.keySet().stream()).toList();
  }

  /** Whom the waiting sends are for, as far as that may be anybody on one node. */
  Addressees addresseesOn(NodeId node) {
    return new Addressees(
        names(),
        byPid.keySet().stream().filter(pid -> pid.node().equals(node)).map(Pid::number).toList());
  }

  /** The route of a name for which sends are waiting. */
  Route<?> routeOf(String name) {
    return firstFor(name).route;
  }

  /** The oldest of those sends. */
  SendByName firstFor(String name) {
    return (SendByName) Objects.requireNonNull(queuesLike(name).get(name)).first();
  }

  boolean isOvertaken(Send send, Pid<?> receiver) {
    return passes.getOrDefault(receiver, 0L) > send.number();
  }

  /**
   * Whether a send may go to its receiver now, in which case it must. If not, its queue comes due
   * when that may have changed.
   *
   * @param name what it goes by, or null for a pid
   * @param own the queue of which it is the first, or null if it is a new send and in none
   */
  boolean letsGo(long number, @Nullable String name, Pid<?> receiver, @Nullable SendQueue own) {
    SendQueue ahead = byPid.get(receiver);
    if (ahead != null && !ahead.hasOlderThan(number)) {
      ahead = null;
    }
    // Any process may yet come to hold a registered name.
    boolean passing = !byRegisteredName.isEmpty();
    for (String other : namesThatMayBeHeldBy(receiver, name)) {
      SendQueue queue = queuesLike(other).get(other);
      if (queue != null && queue.hasOlderThan(number) && !isOvertaken(queue.last(), receiver)) {
        passing = true;
        ahead = own == null || !checks.rulesOut(receiver, other, own) ? queue : ahead;
      }
    }
    if (ahead == null && own != null && name == null && !fitsLink(own, AnyPid.of(receiver))) {
      return false;
    }
    if (ahead != null && own != null) {
      ahead.addFollower(own);
    } else if (ahead == null && passing) {
      passes.putLast(receiver, number);
    }
    return ahead == null;
  }

  /** A dead sender's do not wait, since they would be dropped when the news of that is due. */
  private boolean fitsLink(SendQueue queue, AnyPid<?> receiver) {
    Runnable turn =
        () -> {
          queue.onTurn();
          due.add(queue);
        };
    return sender.hasEnded()
        || queue.fitsLink(receiver, () -> receiver.onLinksTurn(() -> sender.step(turn)));
  }

  /** This process has said, after the last send, which of the waiting names it holds. */
  void onNamesKnown(Pid<?> receiver, List<String> held) {
    checks.onNamesKnown(receiver, held);
    Stream.concat(
            Stream.ofNullable(byPid.get(receiver)),
            held.stream().flatMap(name -> Stream.ofNullable(queuesLike(name).get(name))))
        .forEach(due::add);
  }

  /** A reply to this process is waiting, perhaps behind a message by its name. */
  void hurryNamesOf(Pid<?> caller) {
    for (String name : namesThatMayBeHeldBy(caller, null)) {
      if (queuesLike(name).get(name) instanceof SendQueue queue) {
        ((SendByName) queue.first()).route.hurry();
      }
    }
  }

  /** A kept process is born with its name, and has no other of that sort. */
  private List<String> namesThatMayBeHeldBy(Pid<?> receiver, @Nullable String held) {
    boolean keptToo = (held == null || !Keys.isKept(held)) && !byKeptName.isEmpty();
    if (!keptToo && byRegisteredName.isEmpty()) {
      return List.of();
    }
    if (receiver.node().equals(router.engine.id())) {
      return router.resolver.namesOf(receiver);
    }
    Stream<String> kept = keptToo ? byKeptName.keySet().stream() : Stream.empty();
    return Stream.concat(
            byRegisteredName.keySet().stream(),
            kept.filter(name -> Engine.mayBeBornAs(receiver, name)))
        .toList();
  }

  private Map<String, SendQueue> queuesLike(String name) {
    return Keys.isKept(name) ? byKeptName : byRegisteredName;
  }
}
