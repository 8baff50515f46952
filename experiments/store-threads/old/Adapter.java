package dev.troupe.log.seat;

import dev.troupe.log.store.*;
import dev.troupe.log.wire.*;
import java.util.*;
import java.util.function.*;

class Adapter {
  static void write(StorePipeline store, List<LogMessage.Request> all, Consumer<Object> done) {
    store.submit(JobPriority.COMMIT, entries -> {
      entries.prefetch(all);
      return all.stream().map(it -> it.operation() instanceof LogOperation.Commit commit && entries.tryAppend(it.shard(), commit) ? true : Acceptor.apply(entries, it.shard(), it.operation())).toList();
    }, done::accept, () -> done.accept(null));
  }

  static void tidy(StorePipeline store) {}

  static void lookUp(StorePipeline store, List<LogMessage.Request> all, Consumer<Object> done) {
    write(store, all, done);
  }

  static void fetch(StorePipeline store, int shard, LogQuestion.Fetch fetch, Consumer<Object> done) {
    store.submit(JobPriority.READ, it -> it.blocks().read(shard, fetch, Cutoff.NOTHING, true), done::accept, () -> done.accept(null));
  }
}
