package dev.troupe.names.route;

import dev.troupe.names.wire.Keys;
import dev.troupe.process.NodeId;
import dev.troupe.process.Reason;
import dev.troupe.process.Undelivered;
import dev.troupe.process.runtime.AnyPid;
import dev.troupe.process.runtime.Engine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All of one node's routes, and the account of what waits in their lobbies. Thread-safe. */
public final class Router {
  private static final Logger LOG = LoggerFactory.getLogger(Router.class);
  private static final long MOST_WAITING_BYTES = 256 << 20;
  private static final int BYTES_PER_PARCEL = 200;
  private static final long BETWEEN_WARNINGS = Duration.ofSeconds(5).toNanos();

  final Engine engine;
  final Resolver resolver;
  private final Map<String, Routes> byKind = new ConcurrentHashMap<>();
  private final Map<Author, Sender> senders = new ConcurrentHashMap<>();
  private final AtomicLong waitingBytes = new AtomicLong();
  private final AtomicLong undelivered = new AtomicLong();
  private volatile long lastWarning = System.nanoTime() - BETWEEN_WARNINGS;

  public Router(Engine engine, Resolver resolver) {
    this.engine = engine;
    this.resolver = resolver;
  }

  /** The routes to a kind of kept process; for the empty kind, to registered names. */
  public Routes routes(String kind) {
    return byKind.computeIfAbsent(kind, _ -> new Routes(this, kind));
  }

  /** Stops sending by this name to {@code node}, and runs {@code then} after the last send. */
  public void recall(NodeId node, String name, Runnable then) {
    routes(Keys.kind(name)).recall(node, Keys.id(name), then);
  }

  /** Whether no message is waiting for a holder. */
  public boolean isIdle() {
    return waitingBytes.get() == 0;
  }

  /** How many messages have been dropped because their holder could not be reached in time. */
  public long undelivered() {
    return undelivered.get();
  }

  boolean isCongested() {
    return waitingBytes.get() > MOST_WAITING_BYTES / 2;
  }

  boolean isFull() {
    return waitingBytes.get() > MOST_WAITING_BYTES;
  }

  /** Charges a parcel, which is about to wait, to this node and to its author. */
  Parcel admit(String name, Parcel parcel) {
    if (!parcel.isMessage()) {
      return parcel;
    }
    waitingBytes.addAndGet(parcel.bytes() + BYTES_PER_PARCEL);
    Author author = Author.current(engine);
    return new Waiting(name, parcel, author == null ? null : senderFor(author, name));
  }

  void retire(Author author, Sender sender) {
    senders.remove(author, sender);
  }

  void onUndelivered(String what, List<Parcel> parcels, Reason reason) {
    long messages = parcels.stream().filter(Parcel::isMessage).count();
    if (reason != Reason.NO_CONNECTION || messages == 0) {
      return;
    }
    long total = undelivered.addAndGet(messages);
    if (System.nanoTime() - lastWarning >= BETWEEN_WARNINGS) {
      lastWarning = System.nanoTime();
      LOG.warn(
          "No holder of {} could be reached in time. Dropped {} messages; {} in all",
          what,
          messages,
          total);
    }
  }

  private Sender senderFor(Author author, String name) {
    Sender sender = senders.get(author);
    if (sender == null || !sender.onParked(name)) {
      sender = new Sender(this, author);
      sender.onParked(name);
      senders.put(author, sender);
      if (!author.attach(engine, sender)) {
        sender.release(engine.nobody(), Reason.KILLED);
      }
    }
    return sender;
  }

  private final class Waiting implements Parcel {
    private final String name;
    private final Parcel parcel;
    private final @Nullable Sender sender;

    Waiting(String name, Parcel parcel, @Nullable Sender sender) {
      this.name = name;
      this.parcel = parcel;
      this.sender = sender;
    }

    @Override
    public boolean isMessage() {
      return true;
    }

    @Override
    public int bytes() {
      return parcel.bytes();
    }

    @Override
    public void hand(AnyPid<Object> holder) {
      if (sender == null) {
        parcel.hand(holder);
      } else if (!sender.unlessDead(() -> parcel.hand(holder))) {
        parcel.fail(Reason.KILLED);
      }
      settle();
    }

    @Override
    public void fail(Reason reason) {
      parcel.fail(reason);
      if (sender != null && parcel.notice(reason) instanceof Undelivered notice) {
        sender.onUndelivered(notice);
      }
      settle();
    }

    private void settle() {
      waitingBytes.addAndGet(-parcel.bytes() - BYTES_PER_PARCEL);
      if (sender != null) {
        sender.onLeftLobby(name);
      }
    }
  }
}
