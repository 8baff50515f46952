package dev.troupe.log.seat;

import dev.troupe.log.store.*;
import dev.troupe.log.wire.*;
import java.util.*;
import java.util.function.*;

class Adapter {
  static final Queue<Long> LOOKS = new java.util.concurrent.ConcurrentLinkedQueue<>();

  static void write(StorePipeline store, List<LogMessage.Request> all, Consumer<Object> done) {
    store.submit(JobPriority.COMMIT, heads -> {
      List<Verdict> verdicts = new ArrayList<>();
      for (int i = 0; i < all.size(); i++) {
        if (i % 8 == 0) heads.prefetch(all.subList(i, Math.min(all.size(), i + 8)));
        verdicts.add(Acceptor.apply(heads, all.get(i).shard(), all.get(i).operation()));
      }
      return verdicts;
    }, done::accept, () -> done.accept(null));
  }

  static void tidy(StorePipeline store) {
    store.submit(JobPriority.REPAIR, heads -> heads.tidy(LOOKS.size() < 60 ? 0 : LOOKS.remove()), LOOKS::add, () -> {});
  }

  static void lookUp(StorePipeline store, List<LogMessage.Request> all, Consumer<Object> done) {
    store.rows().lookUp(null, heads -> all.stream().map(it -> heads.get(it.shard(), it.operation().name())).toList(), done::accept, () -> done.accept(null));
  }

  static void fetch(StorePipeline store, int shard, LogQuestion.Fetch fetch, Consumer<Object> done) {
    store.rows().submit(shard, JobPriority.READ, it -> it.blocks().read(shard, fetch, true), done::accept, () -> done.accept(null));
  }
}
