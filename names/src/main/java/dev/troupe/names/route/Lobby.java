package dev.troupe.names.route;

import dev.troupe.names.NameUnavailableException;
import dev.troupe.process.InvalidMessageException;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.runtime.AnyPid;
import dev.troupe.process.runtime.Engine;
import dev.troupe.process.schedule.OwnThreads;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Where parcels wait, in order, while a name's holder is looked for, started or moved. */
final class Lobby implements Slot {
  private static final Logger LOG = LoggerFactory.getLogger(Lobby.class);

  /** Half of a default mailbox, which is where they all go at once. */
  private static final int MOST_PARCELS = 50_000;

  private static final int HIGH_MARK = 10_000;

  /** A fast sender waits this long for the holder, and only then runs on into the bound. */
  private static final long HOLD_BACK = Duration.ofSeconds(5).toNanos();

  private final Routes routes;
  private final Router router;
  private final String id;
  private final long openedAt = System.nanoTime();
  private final ArrayDeque<Parcel> parcels = new ArrayDeque<>(2);
  private boolean searching;
  private boolean closed;
  private volatile @Nullable Binding found;

  Lobby(Routes routes, String id) {
    this.routes = routes;
    this.router = routes.router;
    this.id = id;
  }

  /** Returns false if the lobby has closed, and the caller must look again. */
  synchronized boolean add(Parcel parcel) {
    if (closed) {
      return false;
    }
    if (parcel.isMessage() && (parcels.size() >= MOST_PARCELS || router.isFull())) {
      throw new NameUnavailableException(
          "Too many messages are waiting for the holder of %s. This one was not sent; use offer()"
              .formatted(routes.describe(id)),
          Reason.MAILBOX_OVERFLOW);
    }
    parcels.add(router.admit(routes.name(id), parcel));
    if (!searching) {
      searching = true;
      search();
    }
    return true;
  }

  synchronized boolean isCongested() {
    return parcels.size() >= HIGH_MARK || router.isCongested();
  }

  void holdBack() {
    if (isCongested() && OwnThreads.mayHoldCaller()) {
      Engine.aboutToBlock();
      awaitRoom();
    }
  }

  /** The holder to which parcels are being handed. */
  @Nullable Binding found() {
    return found;
  }

  private synchronized void awaitRoom() {
    try {
      for (long left; !closed && (left = openedAt + HOLD_BACK - System.nanoTime()) > 0; ) {
        TimeUnit.NANOSECONDS.timedWait(this, left);
      }
    } catch (InterruptedException killed) {
      Thread.currentThread().interrupt();
    }
  }

  /** "No holder" is an answer only for the parcels that were here before the question. */
  private synchronized void search() {
    int covered = parcels.size();
    router.resolver.resolve(
        routes.name(id),
        this::onFound,
        reason ->
            router.engine.execute(
                () -> fail(reason == Reason.NO_CONNECTION ? Integer.MAX_VALUE : covered, reason)));
  }

  @SuppressWarnings("unchecked") // Names are untyped between nodes, as pids are.
  private void onFound(Pid<?> holder) {
    var binding = new Binding(routes, id, AnyPid.of((Pid<Object>) holder));
    found = binding;
    binding.holder.watch(binding);
    router.engine.execute(() -> flush(binding));
  }

  private void flush(Binding binding) {
    while (binding.enter()) {
      try {
        Parcel next = takeOrGiveWayTo(binding);
        if (next == null) {
          return;
        }
        hand(next, binding.holder);
      } finally {
        binding.leave();
      }
    }
    searchAgainOrClose();
  }

  private void hand(Parcel parcel, AnyPid<Object> holder) {
    try {
      parcel.hand(holder);
    } catch (InvalidMessageException unfit) {
      LOG.error("A message for {} was dropped: {}", routes.describe(id), unfit.getMessage());
      parcel.fail(Reason.Crashed.by(unfit));
    }
  }

  private synchronized @Nullable Parcel takeOrGiveWayTo(Binding binding) {
    if (parcels.isEmpty()) {
      close();
      routes.bind(id, binding);
    }
    return parcels.poll();
  }

  private void fail(int most, Reason reason) {
    List<Parcel> failed = new ArrayList<>();
    synchronized (this) {
      while (failed.size() < most && !parcels.isEmpty()) {
        failed.add(parcels.remove());
      }
    }
    router.onUndelivered(routes.describe(id), failed, reason);
    failed.forEach(parcel -> parcel.fail(reason));
    searchAgainOrClose();
  }

  private synchronized void searchAgainOrClose() {
    if (parcels.isEmpty()) {
      close();
      routes.vacate(id, this);
    } else {
      search();
    }
  }

  private void close() {
    closed = true;
    notifyAll();
  }
}
