package dev.troupe.log.seat;

import dev.troupe.log.store.*;
import dev.troupe.log.wire.*;
import java.util.*;
import java.util.function.*;

class Adapter {
  static void write(StorePipeline store, List<LogMessage.Request> all, Consumer<Object> done) {
    store.submit(JobPriority.COMMIT, heads -> all.stream().map(it -> Acceptor.apply(heads, it.shard(), it.operation())).toList(), done::accept, () -> done.accept(null));
  }

  static void tidy(StorePipeline store) {
    store.submit(JobPriority.REPAIR, heads -> heads.tidy(0), _ -> {}, () -> {});
  }

  static void lookUp(StorePipeline store, List<LogMessage.Request> all, Consumer<Object> done) {
    store.rows().lookUp(null, heads -> all.stream().map(it -> heads.get(it.shard(), it.operation().name())).toList(), done::accept, () -> done.accept(null));
  }

  static void fetch(StorePipeline store, int shard, LogQuestion.Fetch fetch, Consumer<Object> done) {
    store.rows().submit(shard, JobPriority.READ, it -> it.blocks().read(shard, fetch, Cutoff.NOTHING, true), done::accept, () -> done.accept(null));
  }
}
