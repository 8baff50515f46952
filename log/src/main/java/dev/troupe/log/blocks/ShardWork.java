package dev.troupe.log.blocks;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.view.Roster;
import dev.troupe.log.seat.LogSeats;
import dev.troupe.log.store.Entries;
import dev.troupe.log.store.JobPriority;
import dev.troupe.log.store.StorePipeline;
import dev.troupe.log.wire.LogQuestion;
import dev.troupe.log.wire.LogReply;
import dev.troupe.process.NodeId;
import java.util.function.Consumer;
import java.util.function.Function;

/** The disk and the other seats, for work that nobody waits for and that holds in one roster. */
record ShardWork(
    Host<?> host,
    LogSeats seats,
    StorePipeline store,
    Questions questions,
    int shard,
    Roster roster) {
  /** One of the callbacks runs, in a later step. */
  <T> void onDisk(Function<Entries, T> job, Consumer<T> then, Runnable failed) {
    if (seats.serves(shard, roster.number())) {
      store.rows().submit(shard, JobPriority.REPAIR, job, then, failed);
    } else {
      host.execute(failed);
    }
  }

  void ask(NodeId seat, LogQuestion question, Consumer<LogReply> then) {
    questions.ask(seat, shard, roster.number(), question, false, then);
  }
}
