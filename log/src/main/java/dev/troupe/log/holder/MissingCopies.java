package dev.troupe.log.holder;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.view.Roster;
import dev.troupe.log.time.LogTiming;
import dev.troupe.log.wire.LogMessage;
import dev.troupe.process.NodeId;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * Tells seats that this node has committed on only two disks or in too few zones: either those that
 * lack such a commit, or the spares that are to bring it home. It keeps trying while a seat is out
 * of reach.
 */
final class MissingCopies {
  private final Host<LogMessage> host;
  private final IntFunction<Roster> rosters;
  private final boolean areOwed;
  private final Map<NodeId, BitSet> untold = new LinkedHashMap<>();
  private volatile boolean isTelling;

  /** See {@link LogMessage.Missed} for {@code areOwed}. */
  MissingCopies(Host<LogMessage> host, IntFunction<Roster> rosters, boolean areOwed) {
    this.host = host;
    this.rosters = rosters;
    this.areOwed = areOwed;
  }

  void add(NodeId seat, int shard) {
    if (!isTelling) {
      isTelling = true;
      host.schedule(LogTiming.TELL_OF_MISSED, this::tellAll);
    }
    untold.computeIfAbsent(seat, _ -> new BitSet()).set(shard);
  }

  /** Whether it has a word to send, or has sent one a moment ago. Thread-safe. */
  boolean isTelling() {
    return isTelling;
  }

  private void tellAll() {
    isTelling = !untold.isEmpty();
    untold.entrySet().removeIf(it -> tell(it.getKey(), it.getValue()));
    if (isTelling) {
      host.schedule(LogTiming.TELL_OF_MISSED, this::tellAll);
    }
  }

  /** Returns whether that is done. Whoever has taken its seat since merges anyway. */
  private boolean tell(NodeId seat, BitSet shards) {
    List<Integer> held =
        shards.stream().filter(it -> rosters.apply(it).seatOf(seat).isPresent()).boxed().toList();
    return held.isEmpty() || host.send(seat, Lane.LIVE, new LogMessage.Missed(held, areOwed));
  }
}
