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
 * Tells a seat that this node has committed without it, on only two disks or in too few zones. It
 * keeps trying while the seat is out of reach.
 */
final class MissingCopies {
  private final Host<LogMessage> host;
  private final IntFunction<Roster> rosters;
  private final Map<NodeId, BitSet> untold = new LinkedHashMap<>();

  MissingCopies(Host<LogMessage> host, IntFunction<Roster> rosters) {
    this.host = host;
    this.rosters = rosters;
  }

  void add(NodeId seat, int shard) {
    if (untold.isEmpty()) {
      host.schedule(LogTiming.TELL_OF_MISSED, this::tellAll);
    }
    untold.computeIfAbsent(seat, _ -> new BitSet()).set(shard);
  }

  private void tellAll() {
    untold.entrySet().removeIf(it -> tell(it.getKey(), it.getValue()));
    if (!untold.isEmpty()) {
      host.schedule(LogTiming.TELL_OF_MISSED, this::tellAll);
    }
  }

  /** Returns whether that is done. Whoever has taken its seat since merges anyway. */
  private boolean tell(NodeId seat, BitSet shards) {
    List<Integer> held =
        shards.stream().filter(it -> rosters.apply(it).seatOf(seat).isPresent()).boxed().toList();
    return held.isEmpty() || host.send(seat, Lane.LIVE, new LogMessage.Missed(held, false));
  }
}
