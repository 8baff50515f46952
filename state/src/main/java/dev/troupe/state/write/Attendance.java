package dev.troupe.state.write;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.process.Bytes;
import dev.troupe.process.Pid;
import dev.troupe.state.WriteOutcome;
import dev.troupe.state.fact.Attendee;
import dev.troupe.state.fact.Delta;
import dev.troupe.state.fact.Dots;
import dev.troupe.state.index.Index;
import dev.troupe.state.peer.Peers;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The presence entries of this node's processes.
 *
 * <p>Invariant: every ephemeral dot of this node is either in the table here, under a process that
 * is being watched, or its removal is sent again and again until it is acknowledged.
 */
public final class Attendance {
  private static final Duration BEFORE_SENDING_AGAIN = Duration.ofMillis(250);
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
  private final Peers peers;
  private final Writer writer;
  private final Mint mint;
  private final Consumer<Pid<?>> watch;

  /** The first entry of each process that is watched. */
  private final Index<Pid<?>, Entry> entries = new Index<>(entry -> entry.process);

  private final Map<Integer, Dots> toRemove = new HashMap<>();
  private final Set<Integer> removing = new HashSet<>();

  /** {@code watch} is called once for each process, and must lead to {@link #onDeath}. */
  public Attendance(Host<?> host, Peers peers, Writer writer, Consumer<Pid<?>> watch) {
    this.host = host;
    this.peers = peers;
    this.writer = writer;
    this.watch = watch;
    mint = new Mint(host.random(), true);
  }

  /** Removes the entries of a process. */
  public void onDeath(Pid<?> process) {
    for (Entry entry = entries.remove(process); entry != null; entry = entry.next) {
      if (entry.shardAndSerial != VACANT) {
        ensureRemoved((int) (entry.shardAndSerial >>> SERIAL_BITS), dot(entry.shardAndSerial));
      }
    }
  }

  Delta track(int shard, Mutation.Track track) {
    Pid<?> process = track.process();
    long topic = topic(track.key(), track.root());
    Bytes replaced = take(process, topic);
    long serial = mint.next(shard);
    Entry first = entries.get(process);
    Entry entry =
        first != null && first.shardAndSerial == VACANT ? first : new Entry(process, first);
    entry.topic = topic;
    entry.shardAndSerial = (long) shard << SERIAL_BITS | serial;
    entries.put(entry);
    if (first == null) {
      watch.accept(process);
    }
    Bytes place = new Attendee(process.node(), process.number()).place(track.root());
    Bytes value = Attendee.value(track.metadata(), peers.view().number());
    return new Delta(shard, List.of(mint.row(track.key(), place, serial, value)), replaced);
  }

  Delta untrack(int shard, Mutation.Untrack untrack) {
    return new Delta(
        shard, List.of(), take(untrack.process(), topic(untrack.key(), untrack.root())));
  }

  /** Sees to the removals in a delta of {@link #track} or {@link #untrack} that has failed. */
  void onFailed(Delta delta) {
    if (delta.removed().length() > 0) {
      ensureRemoved(delta.shard(), Dots.decode(delta.removed()));
    }
  }

  /** Takes an entry out of the table, and returns its encoded dot, or nothing. */
  private Bytes take(Pid<?> process, long topic) {
    Entry before = null;
    for (Entry entry = entries.get(process); entry != null; before = entry, entry = entry.next) {
      if (entry.topic == topic && entry.shardAndSerial != VACANT) {
        Bytes taken = dot(entry.shardAndSerial).encode();
        // The first stays even if it is vacant, to show that the process is watched.
        entry.shardAndSerial = VACANT;
        if (before != null) {
          before.next = entry.next;
        }
        return taken;
      }
    }
    return Bytes.EMPTY;
  }

  private Dots dot(long shardAndSerial) {
    return mint.dot(shardAndSerial & ((1L << SERIAL_BITS) - 1));
  }

  /** At most one delta a shard is in flight, so that a mass death costs few writes. */
  private void ensureRemoved(int shard, Dots dots) {
    toRemove.computeIfAbsent(shard, _ -> new Dots()).addAll(dots);
    if (removing.add(shard)) {
      sendRemovals(shard);
    }
  }

  private void sendRemovals(int shard) {
    Dots dots = toRemove.remove(shard);
    if (dots == null) {
      removing.remove(shard);
      return;
    }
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

  /** FNV-1a in 64 bits. It only has to tell one process's few topics apart. */
  private static long topic(String key, Bytes root) {
    long hash = 0xcbf29ce484222325L;
    for (int i = 0; i < root.length() + key.length(); i++) {
      int next = i < root.length() ? root.get(i) : key.charAt(i - root.length());
      hash = (hash ^ next) * 0x100000001b3L;
    }
    return hash;
  }
}
