package dev.troupe.names.route;

import dev.troupe.names.NameUnavailableException;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.runtime.AnyPid;
import dev.troupe.process.schedule.OwnThreads;
import dev.troupe.process.schedule.Wait;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where parcels wait, in order, while a name's holder is looked for, started or moved. Each waits
 * until its own deadline, however many searches that takes. No parcel is called under the lock.
 *
 * <p>Messages leave only as fast as the holder takes them ({@link Ration}). They outwait their
 * deadlines while they wait for its room, and while its node says its predecessor is slow to end.
 */
final class Lobby extends Gated implements Slot {
  private static final int MOST_MESSAGES = 50_000;

  static final int HIGH_MARK = 10_000;

  /**
   * A fast sender waits this long for the holder to be found, and only then runs on into the bound.
   * Once that is found, the sender waits up to this long after each send.
   */
  private static final long HOLD_BACK = Duration.ofSeconds(5).toNanos();

  /** Senders on other nodes wait while a holder that has been recalled is still being served. */
  private static final long AFTER_A_RECALL = Duration.ofSeconds(1).toNanos();

  final long openedAt;
  final FetchPauses fetches = new FetchPauses();

  private final Routes routes;
  private final Router router;
  private final String id;
  private final Expiry expiry;
  private final Reprieve reprieve;

  /** Those that were here before the present search began, or before its holder was recalled. */
  private final ArrayDeque<Parcel> earlier = new ArrayDeque<>(1);

  private final ArrayDeque<Parcel> later = new ArrayDeque<>(1);
  private final List<Wait> heldBack = new ArrayList<>(0);

  /** How many of the parcels are messages. Only those count towards the bounds. */
  private int messages;

  private boolean searching;
  private boolean hurried;
  private boolean hasHadMessage;
  private boolean awaitsOffer;
  private boolean closed;

  /** The last to have made a message wait for room. */
  private volatile @Nullable Ration pacing;

  /** Null from a search's result until the next begins. */
  private @Nullable Search current;

  /** The holder to which parcels are being handed. */
  private @Nullable Binding found;

  /** If that holder has been recalled, what to do once the earlier parcels have gone to it. */
  private final List<Runnable> recalls = new ArrayList<>(0);

  private long recalledAt;

  Lobby(Routes routes, String id) {
    this.routes = routes;
    this.router = routes.router;
    this.id = id;
    expiry = new Expiry(router, this::expire);
    openedAt = router.engine.nanoTime();
    reprieve = new Reprieve(this, router.engine, expiry);
  }

  /** Returns false if the lobby has closed, and the caller must look again. */
  synchronized boolean add(Parcel parcel) {
    if (closed) {
      return false;
    }
    if (parcel.isMessage() && (messages >= MOST_MESSAGES || router.isFull())) {
      throw new NameUnavailableException(
          "Too many messages are waiting for the holder of %s. This one was not sent; use offer()"
              .formatted(routes.describe(id)),
          Reason.MAILBOX_OVERFLOW);
    }
    hasHadMessage |= parcel.isMessage();
    awaitsOffer &= !parcel.isMessage();
    messages += parcel.isMessage() ? 1 : 0;
    later.add(parcel);
    expiry.noLaterThan(parcel.deadline());
    beginSearching();
    hurryFor(parcel);
    return true;
  }

  /**
   * Whether an offered message may wait here. Only the holder's mailbox knows how much room it has,
   * so as with a remote pid, one message goes on trust and the others must wait for that answer.
   */
  synchronized boolean admitsOffer() {
    if (closed || hasHadMessage || router.isCongested()) {
      return false;
    }
    hasHadMessage = true;
    awaitsOffer = true;
    beginSearching();
    return true;
  }

  synchronized boolean isCongested() {
    return messages >= HIGH_MARK || router.isCongested();
  }

  void holdBack() {
    long left;
    Wait relief;
    synchronized (this) {
      left = found != null ? HOLD_BACK : openedAt + HOLD_BACK - router.engine.nanoTime();
      if (closed || left <= 0 || !isCongested() || !OwnThreads.mayHoldCaller()) {
        return;
      }
      relief = new Wait();
      heldBack.add(relief);
    }
    router.engine.await(relief, left);
  }

  /**
   * Takes a recall over if parcels are being handed to that node. Those that are here now still go
   * there, or a holder that is recalled as soon as it is found would never get any.
   */
  synchronized boolean takesRecall(NodeId node, Runnable then) {
    if (found == null || !found.holder.node().equals(node)) {
      return false;
    }
    markEarlier();
    recalledAt = recalls.isEmpty() ? router.engine.nanoTime() : recalledAt;
    recalls.add(then);
    return true;
  }

  /** Lets the messages wait a little longer, since a holder is known to be on its way. */
  synchronized void reprieve(boolean inDoubt) {
    reprieve.grant(inDoubt ? Reprieve.IN_DOUBT : Reprieve.BRIEF);
  }

  /** Whether the holder's node has lately said that it is worth waiting. */
  synchronized boolean isReprieved() {
    return reprieve.until() > router.engine.nanoTime();
  }

  /** The holder for whose room messages have lately waited, if it is still in reach. */
  @Nullable AnyPid<?> slowHolder() {
    return pacing instanceof Ration last && last.hasLatelyRefused() ? last.binding.holder : null;
  }

  /** See {@link Ration#isNearlyOverdue}. */
  boolean isNearlyOverdue() {
    return pacing instanceof Ration last && last.isNearlyOverdue();
  }

  /** No search or alarm will end any more, so all that waits fails now. */
  void onNodeClosed() {
    List<Parcel> failed;
    synchronized (this) {
      failed = take(_ -> true);
      close();
    }
    routes.vacate(id, this);
    failed.forEach(parcel -> parcel.fail(Reason.SHUTDOWN));
  }

  private int size() {
    return earlier.size() + later.size();
  }

  private Stream<Parcel> parcels() {
    return Stream.concat(earlier.stream(), later.stream());
  }

  private LongStream deadlines() {
    return parcels().mapToLong(reprieve::deadlineOf);
  }

  private void markEarlier() {
    earlier.addAll(later);
    later.clear();
  }

  private void beginSearching() {
    if (!searching) {
      searching = true;
      search(router.resolver.patience(routes.name(id)));
    }
  }

  private void search(Duration patience) {
    markEarlier();
    var search = new Search(router.engine.nanoTime());
    current = search;
    router.resolver.resolve(
        routes.name(id),
        patience,
        holder -> onFound(search, holder, this::flush),
        holder -> onFound(search, holder, this::flushForLeavingHolder),
        reason -> {
          if (end(search)) {
            router.engine.execute(() -> onNotFound(reason));
          }
        },
        this::isAbandoned);
    hurried = false;
    earlier.forEach(this::hurryFor);
  }

  /** Whether nobody wants the holder any more, so that a search must not start it. */
  private synchronized boolean isAbandoned() {
    return !awaitsOffer && parcels().noneMatch(Parcel::isWanted);
  }

  /** That node has said that it has the holder. So ask it, whatever becomes of the look-up. */
  synchronized void searchOn(NodeId node) {
    if (current instanceof Search search && !node.equals(search.likely)) {
      search.likely = node;
      router.resolver.resolveOn(
          node,
          routes.name(id),
          holder -> onFound(search, holder, this::flush),
          holder -> onFound(search, holder, this::flushForLeavingHolder),
          () -> onNotFoundOn(node, search));
    }
  }

  /** That node may have the next holder too, and must then be asked again. */
  private synchronized void onNotFoundOn(NodeId node, Search search) {
    if (node.equals(search.likely)) {
      search.likely = null;
    }
  }

  /** Returns false if the search has had its result already. */
  private synchronized boolean end(Search search) {
    if (current != search) {
      return false;
    }
    current = null;
    return true;
  }

  /** A holder that is leaving may be waiting for a parcel, or for a reply that is behind one. */
  synchronized void hurry() {
    if (!hurried) {
      hurried = true;
      router.resolver.hurry(routes.name(id));
    }
  }

  private void hurryFor(Parcel parcel) {
    if (!hurried && parcel.sender() instanceof Sender sender && sender.isFinishing()) {
      hurry();
    }
  }

  @SuppressWarnings("unchecked") // Names are untyped between nodes, as pids are.
  private void onFound(Search search, Pid<?> holder, Consumer<Binding> flush) {
    if (!end(search)) {
      return;
    }
    var binding = new Binding(routes, id, AnyPid.of((Pid<Object>) holder));
    synchronized (this) {
      found = binding;
    }
    binding.holder.watch(binding);
    if (!binding.holder.isReachableSince(search.beganAt)) {
      // The answer may have come on an earlier stream, and then that node will never recall it.
      binding.recall(() -> {});
    }
    router.engine.execute(() -> flush.accept(binding));
  }

  private void flush(Binding binding) {
    flush(new Ration(routes, id, binding));
  }

  private void flush(Ration ration) {
    Binding binding = ration.binding;
    for (Parcel next; (next = nextFor(binding)) != null; ) {
      if (next instanceof SendByName send && !ration.admits(send)) {
        if (ration.givesUp() && takeIfFirst(send)) {
          send.fail(Reason.MAILBOX_OVERFLOW);
        }
        awaitRoom(ration);
        return;
      }
      if (binding.enter()) {
        try {
          if (takeIfFirst(next)) {
            next.hand(binding);
          }
        } finally {
          binding.leave();
        }
      }
    }
  }

  /** Monitors need no room, and go ahead. */
  private void awaitRoom(Ration ration) {
    pacing = ration;
    Binding binding = ration.binding;
    if (binding.enter()) {
      try {
        takeAllButMessages().forEach(parcel -> parcel.hand(binding));
      } finally {
        binding.leave();
      }
    }
    reprieve(false);
    relieveSenders();
    if (!endsOverdueRecall(binding)) {
      ration.pause(() -> flush(ration));
    }
  }

  private synchronized void relieveSenders() {
    if (!isCongested()) {
      heldBack.forEach(Wait::open);
      heldBack.clear();
    }
  }

  /** The rest waits for the successor. Its time begins anew, as a finishing process expects. */
  private synchronized boolean endsOverdueRecall(Binding binding) {
    boolean overdue = !recalls.isEmpty() && router.engine.nanoTime() - recalledAt > AFTER_A_RECALL;
    if (overdue) {
      reprieve.grant(router.resolver.patience(routes.name(id)));
      endFlush(binding);
    }
    return overdue;
  }

  private void flushForLeavingHolder(Binding binding) {
    hand(binding, LeavingHolder.choose(all(), new Ration(routes, id, binding)));
    binding.recall(() -> onLeavingHolderServed(binding.holder));
  }

  /**
   * What is left has its time anew. That holder lets everybody in before they have waited too long,
   * but this node misses that if it is just asking again.
   */
  private synchronized void onLeavingHolderServed(AnyPid<?> holder) {
    if (size() > 0) {
      reprieve.onTurnedAwayBy(holder, router.resolver.patience(routes.name(id)));
    }
    found = null;
    recalls.forEach(Runnable::run);
    recalls.clear();
    searchAgainOrClose();
  }

  /** Hands these parcels over out of turn, or returns false if the binding has closed. */
  boolean hand(Binding binding, Predicate<Parcel> which) {
    if (!binding.enter()) {
      return false;
    }
    try {
      take(which).forEach(parcel -> parcel.hand(binding));
      return true;
    } finally {
      binding.leave();
    }
  }

  /** Null unless parcels are being handed to this very process. */
  synchronized @Nullable Binding bindingTo(Pid<?> holder) {
    return found != null && found.holder.equals(holder) ? found : null;
  }

  synchronized List<Parcel> all() {
    return parcels().toList();
  }

  private synchronized List<Parcel> take(Predicate<Parcel> which) {
    List<Parcel> taken = new ArrayList<>();
    earlier.removeIf(parcel -> which.test(parcel) && taken.add(parcel));
    later.removeIf(parcel -> which.test(parcel) && taken.add(parcel));
    messages -= (int) taken.stream().filter(Parcel::isMessage).count();
    return taken;
  }

  private synchronized List<Parcel> takeAllButMessages() {
    return size() == messages ? List.of() : take(parcel -> !parcel.isMessage());
  }

  private synchronized List<Parcel> takeEarlier() {
    List<Parcel> taken = List.copyOf(earlier);
    earlier.clear();
    messages -= (int) taken.stream().filter(Parcel::isMessage).count();
    return taken;
  }

  /** Returns false if it has expired since it was looked at. */
  private synchronized boolean takeIfFirst(Parcel parcel) {
    ArrayDeque<Parcel> first = earlier.isEmpty() ? later : earlier;
    if (!parcel.equals(first.peek())) {
      return false;
    }
    first.remove();
    messages -= parcel.isMessage() ? 1 : 0;
    return true;
  }

  /** Returns the next parcel for the holder, or else ends the flush. */
  private synchronized @Nullable Parcel nextFor(Binding binding) {
    ArrayDeque<Parcel> due = earlier.isEmpty() && recalls.isEmpty() ? later : earlier;
    if (!due.isEmpty() && binding.isOpen()) {
      return due.element();
    }
    endFlush(binding);
    return null;
  }

  private void endFlush(Binding binding) {
    found = null;
    if (binding.isLost()) {
      reprieve.revoke();
    }
    if (size() == 0 && recalls.isEmpty()) {
      close();
      routes.bind(id, binding);
    } else {
      recalls.forEach(binding::recall);
      recalls.clear();
      searchAgainOrClose();
    }
  }

  /** "No holder" is an answer only for the earlier parcels, and "out of reach" is none at all. */
  private void onNotFound(Reason reason) {
    if (reason != Reason.NO_CONNECTION) {
      takeEarlier().forEach(parcel -> parcel.fail(reason));
    }
    takeAllIfAbandoned().forEach(parcel -> parcel.fail(Reason.KILLED));
    searchAgainOrClose();
  }

  private synchronized List<Parcel> takeAllIfAbandoned() {
    return isAbandoned() ? take(_ -> true) : List.of();
  }

  private void expire() {
    long now = router.engine.nanoTime();
    List<Parcel> overdue;
    synchronized (this) {
      overdue = take(parcel -> reprieve.deadlineOf(parcel) <= now);
      expiry.cancel();
      deadlines().min().ifPresent(next -> expiry.noLaterThan(Math.max(next, now + Expiry.GRAIN)));
    }
    overdue.forEach(parcel -> parcel.fail(Reason.NO_CONNECTION));
  }

  private synchronized void searchAgainOrClose() {
    if (size() == 0) {
      close();
      routes.vacate(id, this);
    } else {
      // A search can start a kept process, so it must not outlast those who want one.
      long last = deadlines().max().orElseThrow();
      search(Duration.ofNanos(Math.max(Expiry.GRAIN, last - router.engine.nanoTime())));
    }
  }

  private void close() {
    closed = true;
    reprieve.unwatch();
    expiry.cancel();
    heldBack.forEach(Wait::open);
  }
}
