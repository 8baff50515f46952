package dev.troupe.state.write;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.process.Bytes;
import dev.troupe.process.Pid;
import dev.troupe.process.index.Index;
import dev.troupe.process.index.KeyedHash;
import dev.troupe.state.WriteOutcome;
import dev.troupe.state.crdt.Delta;
import dev.troupe.state.crdt.DotAllocator;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.PresenceOwner;
import dev.troupe.state.peer.OnDemandTimer;
import dev.troupe.state.peer.StatePeers;
import dev.troupe.state.time.StateTiming;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The presence entries of this node's processes.
 *
 * <p>Invariant: every ephemeral dot of this node is either in the table here, under a process that
 * is being watched, or its removal is sent again and again until it is acknowledged.
 *
 * <p>A row that is being replaced stays in the table until its successor is acknowledged. To remove
 * it without that would take a living process's entry away.
 */
public final class LocalPresence {
  private static final Duration BEFORE_SENDING_AGAIN = Duration.ofMillis(250);

  /** More are removed in several deltas, so that no replica stalls on them. */
  private static final int DOTS_PER_REMOVAL = 4096;

  /** So many removals in a beat leave at once. More are a flow, which waits for the beats. */
  private static final int FEW_IN_A_BEAT = 8;

  private static final int TABLES = 61;
  private static final int SERIAL_BITS = 48;
  private static final long VACANT = -1;

  /** There is one for most processes, so it is as small as can be. */
  private static final class Entry {
    final Pid<?> process;
    @Nullable Entry next;
    long topic;
    long shardAndSerial = VACANT;

    Entry(Pid<?> process, @Nullable Entry next) {
      this.process = process;
      this.next = next;
    }
  }

  private final Host<?> host;
  private final StatePeers peers;
  private final WriteCoordinator writer;
  private final DotAllocator dotAllocator;
  private final long secret;
  private final Consumer<Pid<?>> watch;

  /** The first entry of each process that is watched. One table would take 0.2 s to grow. */
  private final List<Index<Pid<?>, Entry>> tables =
      Stream.generate(() -> new Index<Pid<?>, Entry>(entry -> entry.process))
          .limit(TABLES)
          .toList();

  private final Map<Integer, Dots> toRemove = new HashMap<>();
  private final Map<Integer, Dots> removing = new HashMap<>();
  private final OnDemandTimer nextBeat;
  private int inThisBeat;
  private int inTheLastBeat;

  /** {@code watch} is called once for each process, and must lead to {@link #onDeath}. */
  public LocalPresence(
      Host<?> host, StatePeers peers, WriteCoordinator writer, Consumer<Pid<?>> watch) {
    this.host = host;
    this.peers = peers;
    this.writer = writer;
    this.watch = watch;
    nextBeat = OnDemandTimer.onTheBeat(host, StateTiming.PRESENCE_BEAT, this::onBeat);
    secret = host.random().nextLong();
    dotAllocator = new DotAllocator(secret, true);
  }

  /** Tells one process's few keys apart in eight bytes, even if an attacker has chosen them. */
  private long topicOf(String key, Bytes root) {
    return KeyedHash.add(KeyedHash.add(secret, root, secret), key, secret);
  }

  /** The id of its writer. */
  public long firstWriter() {
    return dotAllocator.writer(0);
  }

  /** Removes the entries of a process. */
  public void onDeath(Pid<?> process) {
    for (Entry entry = tableOf(process).remove(process); entry != null; entry = entry.next) {
      if (entry.shardAndSerial != VACANT) {
        ensureRemoved((int) (entry.shardAndSerial >>> SERIAL_BITS), dot(entry.shardAndSerial));
      }
    }
  }

  Delta track(int shard, Mutation.Track track) {
    Pid<?> process = track.process();
    long topic = topicOf(track.key(), track.root());
    Bytes replaced = dots(process, shard, topic).encode();
    long serial = dotAllocator.next(shard);
    Entry first = tableOf(process).get(process);
    Entry entry =
        first != null && first.shardAndSerial == VACANT ? first : new Entry(process, first);
    entry.topic = topic;
    entry.shardAndSerial = (long) shard << SERIAL_BITS | serial;
    tableOf(process).put(entry);
    if (first == null) {
      watch.accept(process);
    }
    Bytes place = new PresenceOwner(process.node(), process.number()).place(track.root());
    Bytes value = PresenceOwner.value(track.metadata(), peers.view().number());
    return new Delta(shard, List.of(dotAllocator.row(track.key(), place, serial, value)), replaced);
  }

  void onTracked(Mutation.Track track, Delta delta, WriteOutcome outcome) {
    if (outcome instanceof WriteOutcome.Refused) {
      drop(track.process(), delta.shard(), Dots.of(delta.rows()));
    } else if (outcome instanceof WriteOutcome.Acknowledged && delta.removed().length() > 0) {
      drop(track.process(), delta.shard(), Dots.decode(delta.removed()));
    }
  }

  /** It names the shard's unfinished removals too, since one may be an earlier try at this. */
  Delta untrack(int shard, Mutation.Untrack untrack) {
    Dots dots = dots(untrack.process(), shard, topicOf(untrack.key(), untrack.root()));
    drop(untrack.process(), shard, dots);
    Stream.of(toRemove.get(shard), removing.get(shard))
        .filter(Objects::nonNull)
        .forEach(dots::addAll);
    return new Delta(shard, List.of(), dots.encode());
  }

  void onUntracked(Delta delta, WriteOutcome outcome) {
    if (!(outcome instanceof WriteOutcome.Acknowledged) && delta.removed().length() > 0) {
      ensureRemoved(delta.shard(), Dots.decode(delta.removed()));
    }
  }

  private Index<Pid<?>, Entry> tableOf(Pid<?> process) {
    return tables.get(Math.floorMod(process.number(), TABLES));
  }

  private Dots dots(Pid<?> process, int shard, long topic) {
    var dots = new Dots();
    for (Entry entry = tableOf(process).get(process); entry != null; entry = entry.next) {
      if (entry.topic == topic && entry.shardAndSerial >>> SERIAL_BITS == shard) {
        dots.addAll(dot(entry.shardAndSerial));
      }
    }
    return dots;
  }

  /** Takes some of a process's entries out of the table. */
  private void drop(Pid<?> process, int shard, Dots dots) {
    Entry before = null;
    for (Entry entry = tableOf(process).get(process); entry != null; entry = entry.next) {
      // The shard of a vacant one is none.
      if (entry.shardAndSerial >>> SERIAL_BITS == shard
          && dots.containsAll(dot(entry.shardAndSerial))) {
        // The first stays even if it is vacant, to show that the process is watched.
        entry.shardAndSerial = VACANT;
        if (before != null) {
          before.next = entry.next;
          continue;
        }
      }
      before = entry;
    }
  }

  private Dots dot(long shardAndSerial) {
    return dotAllocator.dot(shardAndSerial & ((1L << SERIAL_BITS) - 1));
  }

  /** At most one delta a shard is in flight, so that a mass death costs few writes. */
  private void ensureRemoved(int shard, Dots dots) {
    toRemove.computeIfAbsent(shard, _ -> new Dots()).addAll(dots);
    nextBeat.set();
    if (Math.max(++inThisBeat, inTheLastBeat) <= FEW_IN_A_BEAT && !removing.containsKey(shard)) {
      sendRemovals(shard);
    }
  }

  private void onBeat() {
    inTheLastBeat = inThisBeat;
    inThisBeat = 0;
    if (inTheLastBeat > 0) {
      nextBeat.set();
    }
    for (int shard : List.copyOf(toRemove.keySet())) {
      if (!removing.containsKey(shard)) {
        sendRemovals(shard);
      }
    }
  }

  private void sendRemovals(int shard) {
    Dots due = toRemove.remove(shard);
    if (due == null) {
      removing.remove(shard);
      return;
    }
    Dots dots = due.first(DOTS_PER_REMOVAL);
    due.removeAll(dots);
    if (!due.isEmpty()) {
      toRemove.put(shard, due);
    }
    removing.put(shard, dots);
    writer.writeUnhurried(
        new Delta(shard, List.of(), dots.encode()),
        false,
        (outcome, _) -> {
          if (outcome instanceof WriteOutcome.Acknowledged) {
            sendRemovals(shard);
          } else {
            ensureRemoved(shard, dots);
            host.schedule(BEFORE_SENDING_AGAIN, () -> sendRemovals(shard));
          }
        });
  }
}
