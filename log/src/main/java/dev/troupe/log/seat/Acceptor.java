package dev.troupe.log.seat;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.log.store.Entries;
import dev.troupe.log.store.Store;
import dev.troupe.log.wire.Ballot;
import dev.troupe.log.wire.Entry;
import dev.troupe.log.wire.Floor;
import dev.troupe.log.wire.Head;
import dev.troupe.log.wire.LogMessage;
import dev.troupe.log.wire.LogMessage.Answer;
import dev.troupe.log.wire.LogMessage.Answers;
import dev.troupe.log.wire.LogMessage.Request;
import dev.troupe.log.wire.Operation;
import dev.troupe.log.wire.Verdict;
import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Answers the holders.
 *
 * <p>Invariant: a name's promise and its head only rise, and a commit below the promise is refused.
 */
public final class Acceptor {
  private static final Verdict NOT_NOW = new Verdict.NotNow();
  private static final Verdict STORED = new Verdict.Stored();

  /** A small request can have a large answer, so the asker's window does not bound these. */
  private static final long MOST_UNSENT_BYTES = 4 << 20;

  private static final int LARGE_ANSWER_BYTES = 1 << 10;

  /** Hears of each head with a chain that this seat has stored, or may have. */
  public interface Chains {
    void onCommit(int shard, Bytes name, boolean mayLackBlocks);
  }

  private record Applied(Verdict verdict, boolean mayLack) {}

  private final Host<LogMessage> host;
  private final Chains chains;
  private final Seats seats;
  private final Store store;
  private final Map<NodeId, Unsent> unsent = new LinkedHashMap<>();

  public Acceptor(Host<LogMessage> host, Seats seats, Store store, Chains chains) {
    this.chains = chains;
    this.host = host;
    this.seats = seats;
    this.store = store;
  }

  public void onRequest(NodeId from, Request request) {
    int shard = request.shard();
    if (seats.serves(shard, request.roster()) && seats.votes(shard)) {
      store.submit(
          entries -> {
            Verdict verdict = apply(entries, shard, request.operation());
            return new Applied(
                verdict, entries.blocks().mayLack(shard, request.operation().name()));
          },
          applied -> onApplied(from, request, applied),
          () -> onApplied(from, request, new Applied(NOT_NOW, true)));
    } else {
      answer(from, request, NOT_NOW);
    }
  }

  static Verdict apply(Entries entries, int shard, Operation operation) {
    Entry entry = entries.get(shard, operation.name());
    Ballot ballot =
        switch (operation) {
          case Operation.Promise promise -> promise.ballot();
          case Operation.Commit commit -> commit.head().version().ballot();
          case Operation.Read _ -> entry.head().version().ballot();
        };
    if (entry.promise().isAbove(ballot)) {
      return new Verdict.Outbid(entry.promise());
    }
    if (operation instanceof Operation.Read) {
      return new Verdict.Promised(entry.head()); // A sweep changes no value.
    }
    Floor floor = entries.floor(shard);
    if (floor.promise().isAbove(ballot)) {
      return new Verdict.Outbid(floor.promise());
    }
    if (operation instanceof Operation.Commit(Bytes name, Head head)) {
      entries.put(shard, new Entry(name, ballot, entry.head().max(head)));
      return STORED;
    }
    entries.put(shard, new Entry(entry.name(), ballot, entry.head()));
    return new Verdict.Promised(floor.complete(entry.head()));
  }

  private void onApplied(NodeId from, Request request, Applied applied) {
    answer(from, request, applied.verdict());
    if (request.operation() instanceof Operation.Commit(Bytes name, Head head)
        && head.chain() != null) {
      chains.onCommit(request.shard(), name, applied.mayLack());
    }
  }

  private void answer(NodeId to, Request request, Verdict verdict) {
    if (unsent.isEmpty()) {
      host.execute(this::flush);
    }
    Unsent batch = unsent.computeIfAbsent(to, _ -> new Unsent());
    boolean fits =
        verdict.weight() < LARGE_ANSWER_BYTES
            || batch.bytes + host.backlog(to, Lane.LIVE) < MOST_UNSENT_BYTES;
    Verdict sent = fits ? verdict : NOT_NOW;
    batch.answers.add(new Answer(request.id(), sent));
    batch.bytes += sent.weight();
  }

  private void flush() {
    unsent.forEach((to, batch) -> host.send(to, Lane.LIVE, new Answers(batch.answers)));
    unsent.clear();
  }

  private static final class Unsent {
    final List<Answer> answers = new ArrayList<>();
    long bytes;
  }
}
