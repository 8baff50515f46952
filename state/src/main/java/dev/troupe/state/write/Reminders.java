package dev.troupe.state.write;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.process.Bytes;
import dev.troupe.state.WriteOutcome;
import dev.troupe.state.fact.Delta;
import dev.troupe.state.fact.Dots;
import dev.troupe.state.fact.Fence;
import dev.troupe.state.fact.Mint;
import dev.troupe.state.fact.Places;
import dev.troupe.state.fact.Reminder;
import dev.troupe.state.fact.Row;
import dev.troupe.state.message.Answer;
import dev.troupe.state.peer.Alarm;
import dev.troupe.state.peer.Peers;
import dev.troupe.state.read.Reader;
import dev.troupe.state.read.Scan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Lets {@link Rechecks} outlive their node. Each leaves a {@link Reminder}, which the nodes that
 * run the same code take up while its owner is out of reach.
 *
 * <p>Invariant: a reminder is written only once its write is acknowledged, and only a node with its
 * fingerprint searches for it. So it fences nothing that the writer would have told apart.
 */
final class Reminders {
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

  /** A write waits no longer for its reminder, whose homes are others than its own. */
  private static final Duration PATIENCE = Duration.ofMillis(500);

  /** So many looks after the last change of who is there, even a slow repair is over. */
  private static final int LOOKS_TO_CONVERGE = 16;

  /** After so many, those are dropped whose code no node has come back with. */
  private static final int LOOKS_TO_GIVE_UP = 3600;

  private static final int MOST_AT_ONCE = 64;

  private final Host<?> host;
  private final Peers peers;
  private final Reader reader;
  private final Writer writer;
  private final Mint mint;
  private final BooleanSupplier isAnyAway;
  private final Alarm nextLook;

  /** By type. The application's code has only so many. */
  private final Map<String, Decoder> decoders = new TreeMap<>();

  private long epoch;
  private long changes;
  private long looksSinceChange;
  private boolean isSweepOwed;
  private int sweeps;

  Reminders(
      Host<?> host,
      Peers peers,
      Reader reader,
      Writer writer,
      Mint mint,
      BooleanSupplier isAnyAway) {
    this.host = host;
    this.peers = peers;
    this.reader = reader;
    this.writer = writer;
    this.mint = mint;
    this.isAnyAway = isAnyAway;
    nextLook = new Alarm(host, BETWEEN_LOOKS, this::look);
  }

  /** A type has the simple names of its classes. If two share one, neither's code counts. */
  void add(Decoder decoder) {
    var none = CompletableFuture.completedFuture(Optional.<Bytes>empty());
    decoders.merge(decoder.type(), decoder, (_, it) -> new Decoder(it.type(), none, it.search()));
    var _ =
        decoder.fingerprint().thenAccept(it -> it.ifPresent(_ -> host.execute(this::onDecoder)));
  }

  private void onDecoder() {
    onChange();
    nextLook.set();
  }

  /** Rows may turn up that no search has seen. */
  void onChange() {
    changes++;
    looksSinceChange = 0;
  }

  /** Runs {@code then} once the reminder is stored, if one is needed, and before the deadline. */
  void leave(Fence fence, long deadline, Runnable then) {
    Decoder decoder = fence.lens().isNone() ? null : decoders.get(Places.type(fence.scope()));
    if (decoder == null || (decoder.fingerprint().isDone() && fingerprintOf(decoder).isEmpty())) {
      then.run();
      return;
    }
    var pending = new ArrayList<>(List.of(then));
    Runnable once =
        () -> {
          if (!pending.isEmpty()) {
            pending.removeFirst().run();
          }
        };
    long wait = Math.clamp((deadline - host.nanoTime()) / 2, 0, PATIENCE.toNanos());
    host.schedule(Duration.ofNanos(wait), once);
    var _ = decoder.fingerprint().thenRun(() -> host.execute(() -> store(decoder, fence, once)));
  }

  private static Optional<Bytes> fingerprintOf(Decoder decoder) {
    return decoder.fingerprint().getNow(Optional.empty());
  }

  private void store(Decoder decoder, Fence fence, Runnable then) {
    if (!(fingerprintOf(decoder).orElse(null) instanceof Bytes fingerprint)) {
      then.run();
      return;
    }
    int shard = shardOf(decoder);
    Row row = new Reminder(fingerprint, peers.self(), fence).toRow(mint, shard);
    writer.write(
        new Delta(shard, List.of(row), Bytes.EMPTY),
        false,
        host.nanoTime() + PATIENCE.toNanos(),
        (_, displaced) -> {
          isSweepOwed = true;
          erase(shard, displaced);
          then.run();
        });
  }

  private int shardOf(Decoder decoder) {
    return peers.view().shardOf(Reminder.keyFor(decoder.type()));
  }

  private void erase(int shard, Dots dots) {
    if (!dots.isEmpty()) {
      writer.writeUnhurried(
          new Delta(shard, List.of(), dots.encode()),
          false,
          (outcome, _) -> isSweepOwed |= !(outcome instanceof WriteOutcome.Acknowledged));
    }
  }

  /** After each change the sweeps come ever more slowly, and then only while one is owed. */
  private void look() {
    nextLook.set();
    if (epoch != peers.epoch()) {
      epoch = peers.epoch();
      onChange();
    }
    if (sweeps > 0 || !peers.hasJoined()) {
      return;
    }
    long looks = ++looksSinceChange;
    boolean isDue =
        looks <= LOOKS_TO_CONVERGE
            ? Long.bitCount(looks) == 1
            : looks == LOOKS_TO_GIVE_UP || (isSweepOwed && looks % LOOKS_TO_CONVERGE == 0);
    if (isDue) {
      isSweepOwed = false;
      for (Decoder decoder : decoders.values()) {
        fingerprintOf(decoder).ifPresent(own -> new Sweep(decoder, own).start());
      }
    }
  }

  /** One walk over the reminders of a type. A last one takes this node's too, and erases them. */
  private final class Sweep {
    private final Decoder decoder;
    private final Bytes fingerprint;
    private final long changesAtStart = changes;
    private final boolean isLast;
    private final Bytes scope;
    private Dots done = new Dots();
    private Bytes next = Bytes.EMPTY;
    private int running;

    Sweep(Decoder decoder, Bytes fingerprint) {
      this.decoder = decoder;
      this.fingerprint = fingerprint;
      isLast = looksSinceChange >= LOOKS_TO_CONVERGE && !isAnyAway.getAsBoolean();
      boolean givesUp = isLast && looksSinceChange >= LOOKS_TO_GIVE_UP;
      scope = givesUp ? Reminder.ROOT : Reminder.placeOf(fingerprint);
    }

    void start() {
      sweeps++;
      read();
    }

    private void read() {
      new Scan(Reminder.keyFor(decoder.type()), scope, next, MOST_AT_ONCE)
          .read(reader, null, this::onPage);
    }

    private void onPage(Answer page) {
      isSweepOwed |= !page.caughtUp();
      next = page.caughtUp() ? page.slice().next() : Bytes.EMPTY;
      running = 1;
      for (Row row : page.slice().rows()) {
        Reminder reminder = Reminder.of(row);
        if (peers.isInReach(reminder.owner())
            && !(isLast && reminder.owner().equals(peers.self()))) {
          Bytes past = Places.after(reminder.placeOfOwner());
          next = next.length() > 0 && next.compareTo(past) < 0 ? past : next;
        } else if (reminder.fingerprint().equals(fingerprint)) {
          search(reminder.fence(), row);
        } else {
          done.add(row.writer(), row.counter());
        }
      }
      endOne();
    }

    private void search(Fence fence, Row row) {
      running++;
      new Recheck(fence, decoder.search().apply(fence), new HashSet<>())
          .run(
              writer,
              mint,
              host::execute,
              mustTryAgain -> {
                isSweepOwed |= mustTryAgain;
                if (!mustTryAgain) {
                  done.add(row.writer(), row.counter());
                }
                endOne();
              });
    }

    private void endOne() {
      if (--running > 0) {
        return;
      }
      if (isLast && changes == changesAtStart && epoch == peers.epoch()) {
        erase(shardOf(decoder), done);
      }
      done = new Dots();
      if (next.length() > 0) {
        read();
      } else {
        sweeps--;
      }
    }
  }
}
