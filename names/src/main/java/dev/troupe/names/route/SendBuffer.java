package dev.troupe.names.route;

import dev.troupe.names.NameUnavailableException;
import dev.troupe.names.rpc.NamesTiming;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.schedule.OwnThreads;
import dev.troupe.process.schedule.Wait;
import dev.troupe.process.spi.AnyPid;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Looks for a name's holder, on behalf of all of a node's buffered sends for it. Each waits until
 * its own deadline, however many searches that takes. No buffered send is handed over or failed
 * under the lock.
 *
 * <p>Invariant: buffered sends are handed over in the order in which they came, and the send buffer
 * gives way to a binding only when it is empty.
 */
final class SendBuffer extends Gated implements RouteSlot {
  /** These two bound the messages for a name that is out of reach, which no outbox counts. */
  private static final int MOST_MESSAGES = 50_000;

  private static final int HIGH_MARK = 10_000;

  private final long openedAt;
  private final Routes routes;
  private final Router router;
  private final String id;
  private final Expiry expiry;
  private final List<BufferedSend> bufferedSends = new ArrayList<>(1);
  private final List<Wait> heldBack = new ArrayList<>(0);

  /** How many of the buffered sends were here before the present search began. */
  private int earlier;

  /** How many of the buffered sends are messages. */
  private int messages;

  private boolean searching;
  private boolean hurried;
  private volatile boolean awaitsOffer;
  private boolean closed;
  private volatile boolean isOutOfReach;

  /** The last of the buffered sends. */
  private volatile @Nullable BufferedSend newest;

  SendBuffer(Routes routes, String id) {
    this.routes = routes;
    this.router = routes.router;
    this.id = id;
    expiry = new Expiry(router, this::expire);
    openedAt = router.engine.nanoTime();
  }

  /** Returns false if the send buffer has closed, and the caller must look again. */
  synchronized boolean add(BufferedSend bufferedSend) {
    if (closed) {
      return false;
    }
    if (bufferedSend.isMessage()
        && ((isOutOfReach && messages >= MOST_MESSAGES) || router.isFull())) {
      throw new NameUnavailableException(
          "Too many messages are waiting for the holder of %s. This one was not sent; use offer()"
              .formatted(routes.describe(id)),
          Reason.MAILBOX_OVERFLOW);
    }
    messages += bufferedSend.isMessage() ? 1 : 0;
    bufferedSends.add(bufferedSend);
    newest = bufferedSend;
    expiry.noLaterThan(bufferedSend.deadline);
    beginSearching();
    hurryFor(bufferedSend);
    return true;
  }

  /** An offer waits for the holder, and looks again by itself. */
  synchronized void onOffer() {
    if (!closed) {
      awaitsOffer = true;
      beginSearching();
    }
  }

  /** Whether the search has found that no node could answer it just now. */
  boolean isOutOfReach() {
    return isOutOfReach;
  }

  /** See {@link Route#unresolvedFor}. */
  long age() {
    return isOutOfReach ? Long.MAX_VALUE : router.engine.nanoTime() - openedAt;
  }

  synchronized boolean isCongested() {
    return (isOutOfReach && messages >= HIGH_MARK) || router.isCongested();
  }

  void holdBack() {
    long left = openedAt + NamesTiming.WAIT_FOR_A_HOLDER.toNanos() - router.engine.nanoTime();
    Wait relief;
    synchronized (this) {
      if (closed || left <= 0 || !isCongested() || !OwnThreads.mayHoldCaller()) {
        return;
      }
      relief = new Wait();
      heldBack.add(relief);
    }
    router.engine.await(relief, left);
  }

  /**
   * A holder that is leaving may be waiting for a buffered send, or for a reply that is behind one.
   */
  synchronized void hurry() {
    if (!hurried) {
      hurried = true;
      router.resolver.hurry(routes.name(id));
    }
  }

  /** No search or alarm will end any more, so all that waits fails now. */
  void onNodeClosed() {
    List<BufferedSend> failed;
    synchronized (this) {
      failed = take(_ -> true);
      close();
    }
    routes.vacate(id, this);
    fail(failed, Reason.SHUTDOWN);
  }

  private void hurryFor(BufferedSend bufferedSend) {
    if (!hurried && bufferedSend.isMessage() && bufferedSend.outbox().isFinishing()) {
      hurry();
    }
  }

  private void beginSearching() {
    if (!searching) {
      searching = true;
      search(router.resolver.patience(routes.name(id)));
    }
  }

  private void search(Duration patience) {
    earlier = bufferedSends.size();
    isOutOfReach = false;
    router.resolver.resolve(routes.name(id), patience, new Search());
    hurried = false;
    bufferedSends.forEach(this::hurryFor);
  }

  private final class Search implements NameResolver.Search {
    private final long beganAt = router.engine.nanoTime();

    @Override
    public void onFound(Pid<?> holder) {
      bind(holder, SendBuffer.this::flush);
    }

    @Override
    public void onLeaving(Pid<?> holder) {
      bind(holder, SendBuffer.this::flushForLeavingHolder);
    }

    @Override
    public void onFailed(Reason reason) {
      router.engine.execute(() -> onNotFound(reason));
    }

    @Override
    public void onOutOfReach() {
      if (!isOutOfReach) {
        isOutOfReach = true;
        router.engine.execute(() -> BufferedSend.forEach(all(), BufferedSend::excuse));
      }
    }

    /**
     * The names' thread asks as soon as it is woken, while the sender still has the lock. If it
     * waited for that, all look-ups would stand still until the sender got a core again.
     */
    @Override
    public boolean isAbandoned() {
      boolean isWanted =
          awaitsOffer || (newest instanceof BufferedSend bufferedSend && bufferedSend.isWanted());
      return !isWanted && SendBuffer.this.isAbandoned();
    }

    /** It enters first, so a holder that is recalled as soon as it is found gets what is here. */
    @SuppressWarnings("unchecked") // Names are untyped between nodes, as pids are.
    private void bind(Pid<?> holder, Consumer<Binding> flush) {
      var binding = new Binding(routes, id, AnyPid.of((Pid<Object>) holder));
      binding.enterAgain();
      routes.list(id, binding);
      binding.holder.watch(binding);
      if (!binding.holder.isReachableSince(beganAt)) {
        // The answer may have come on an earlier stream, and then that node will never recall it.
        binding.lose();
      }
      router.engine.execute(
          () -> {
            try {
              if (!binding.isLost()) {
                routes.monitors.onFound(id, binding.holder);
              }
              flush.accept(binding);
            } finally {
              binding.leave();
            }
          });
    }
  }

  /** Whether nobody wants the holder any more, so that a search must not start it. */
  private synchronized boolean isAbandoned() {
    return !awaitsOffer && bufferedSends.stream().noneMatch(BufferedSend::isWanted);
  }

  private void flush(Binding binding) {
    do {
      hand(binding, _ -> true);
    } while (!endsFlush(binding));
  }

  private synchronized boolean endsFlush(Binding binding) {
    if (bufferedSends.isEmpty()) {
      close();
      routes.bind(id, binding);
    } else if (!binding.isOpen()) {
      searchAgainOrClose();
    } else {
      return false;
    }
    routes.unlist(id, binding);
    return true;
  }

  /**
   * A holder that is finishing its work gets only the messages of senders that may be holding it
   * up. The others would give it new work.
   */
  private void flushForLeavingHolder(Binding binding) {
    Set<Object> chosen =
        all().stream()
            .map(BufferedSend::outbox)
            .distinct()
            .filter(outbox -> outbox.holdsUpOthers())
            .collect(Collectors.toSet());
    hand(
        binding,
        bufferedSend -> !bufferedSend.isMessage() || chosen.contains(bufferedSend.outbox()));
    binding.recall(() -> routes.unlist(id, binding));
    searchAgainOrClose();
  }

  private void hand(Binding binding, Predicate<BufferedSend> which) {
    if (!binding.isLost()) {
      List<BufferedSend> taken = take(which);
      BufferedSend.forEach(taken, bufferedSend -> bufferedSend.hand(binding, taken.size() > 1));
    }
  }

  /** The result is one only for the buffered sends that are older than the search. */
  private void onNotFound(Reason reason) {
    fail(takeEarlier(), reason);
    fail(takeAllIfAbandoned(), Reason.KILLED);
    searchAgainOrClose();
  }

  private void expire() {
    long now = router.engine.nanoTime();
    List<BufferedSend> overdue;
    synchronized (this) {
      overdue = take(bufferedSend -> bufferedSend.deadline <= now);
      expiry.cancel();
      bufferedSends.stream()
          .mapToLong(bufferedSend -> bufferedSend.deadline)
          .min()
          .ifPresent(next -> expiry.noLaterThan(Math.max(next, now + Expiry.GRAIN)));
    }
    fail(overdue, Reason.NO_CONNECTION);
  }

  private static void fail(List<BufferedSend> failed, Reason reason) {
    BufferedSend.forEach(failed, bufferedSend -> bufferedSend.fail(reason));
  }

  private synchronized List<BufferedSend> all() {
    return List.copyOf(bufferedSends);
  }

  private synchronized List<BufferedSend> takeEarlier() {
    Set<BufferedSend> older = Set.copyOf(bufferedSends.subList(0, earlier));
    return take(older::contains);
  }

  private synchronized List<BufferedSend> takeAllIfAbandoned() {
    awaitsOffer = false;
    return isAbandoned() ? take(_ -> true) : List.of();
  }

  private synchronized List<BufferedSend> take(Predicate<BufferedSend> which) {
    List<BufferedSend> all = all();
    List<BufferedSend> taken = new ArrayList<>();
    int wereEarlier = earlier;
    bufferedSends.clear();
    for (int index = 0; index < all.size(); index++) {
      BufferedSend bufferedSend = all.get(index);
      if (which.test(bufferedSend)) {
        taken.add(bufferedSend);
        earlier -= index < wereEarlier ? 1 : 0;
        messages -= bufferedSend.isMessage() ? 1 : 0;
      } else {
        bufferedSends.add(bufferedSend);
      }
    }
    newest = bufferedSends.isEmpty() ? null : bufferedSends.getLast();
    return taken;
  }

  private synchronized void searchAgainOrClose() {
    if (bufferedSends.isEmpty()) {
      close();
      routes.vacate(id, this);
    } else {
      // A search can start an entity, so it must not outlast those who want one.
      long last =
          bufferedSends.stream()
              .mapToLong(bufferedSend -> bufferedSend.deadline)
              .max()
              .orElseThrow();
      search(Duration.ofNanos(Math.max(Expiry.GRAIN, last - router.engine.nanoTime())));
    }
  }

  private void close() {
    closed = true;
    expiry.cancel();
    heldBack.forEach(Wait::open);
  }
}
