package dev.troupe.state.replica;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.view.View;
import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import dev.troupe.state.crdt.CausalContext;
import dev.troupe.state.crdt.Delta;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.Fence;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.message.Query;
import dev.troupe.state.message.QueryAnswer;
import dev.troupe.state.message.StateMessage;
import dev.troupe.state.message.StateMessage.Answers;
import dev.troupe.state.message.StateMessage.Keys;
import dev.troupe.state.message.StateMessage.ListKeys;
import dev.troupe.state.message.StateMessage.NotStored;
import dev.troupe.state.message.StateMessage.Put;
import dev.troupe.state.message.StateMessage.Stored;
import dev.troupe.state.peer.BatchingOutbox;
import dev.troupe.state.peer.Holders;
import dev.troupe.state.peer.StatePeers;
import dev.troupe.state.store.FactStore;
import dev.troupe.state.store.RowReader;
import dev.troupe.state.store.Slice;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Stores the writes that it is sent, whether or not this node is their home, and answers reads of
 * the shards that it has caught up on.
 */
public final class StateReplica {
  /** A page of keys takes a look at every key in memory, so a turn has room for only two. */
  private static final int WEIGHT_OF_A_LISTING = 1024;

  private final Host<StateMessage> host;
  private final StatePeers peers;
  private final Holders holders;
  private final StoreQueue queue;
  private final IntPredicate caughtUp;
  private final RowBacklog backlog;
  private final BatchingOutbox<QueryAnswer> answers;

  /** {@code caughtUp} tells the shards for which reads may be answered. */
  public StateReplica(
      Host<StateMessage> host,
      StatePeers peers,
      Holders holders,
      StoreQueue queue,
      IntPredicate caughtUp) {
    this.host = host;
    this.peers = peers;
    this.holders = holders;
    this.queue = queue;
    this.caughtUp = caughtUp;
    backlog = new RowBacklog(host, peers);
    answers =
        new BatchingOutbox<>(host, (to, items) -> host.send(to, Lane.LIVE, new Answers(items)));
  }

  /** Syncs writes, and only then says so. */
  public void onPut(NodeId from, Put put) {
    if (!peers.view().holds(from) || peers.isAboutToGo()) {
      // The horizon does not wait for a former member's writes. And the copy might leave the
      // cluster with this node.
      host.send(from, Lane.LIVE, new NotStored(put.batch()));
      return;
    }
    int weight = 0;
    for (Put.Entry entry : put.entries()) {
      weight += entry.delta().weight();
    }
    queue
        .clients()
        .change(
            put.urgency(),
            weight,
            store -> merge(store, put),
            stored -> confirm(from, put, stored),
            () -> host.send(from, Lane.LIVE, new NotStored(put.batch())));
  }

  private void confirm(NodeId to, Put put, Stored stored) {
    BitSet stranded = stranded(put);
    if (stranded.isEmpty()) {
      host.send(to, Lane.LIVE, stored);
    } else {
      holders.announce(stranded, () -> host.send(to, Lane.LIVE, stored));
    }
  }

  /** The shards for which this node is asked to stand in for all homes. */
  private BitSet stranded(Put put) {
    var stranded = new BitSet(0);
    for (Put.Entry entry : put.entries()) {
      if (entry.announced() && !peers.isHome(entry.delta().shard())) {
        stranded.set(entry.delta().shard());
      }
    }
    return stranded;
  }

  private static Stored merge(FactStore store, Put put) {
    List<Put.Entry> entries = put.entries();
    var clashes = new ArrayList<Stored.Clash>();
    var displacements = new ArrayList<Stored.Displacement>();
    for (int index = 0; index < entries.size(); index++) {
      Delta delta = entries.get(index).delta();
      Optional<String> otherType =
          entries.get(index).checked() ? store.typeInsteadOf(delta) : Optional.empty();
      if (otherType.isPresent()) {
        clashes.add(new Stored.Clash(index, otherType.get()));
      } else {
        var displaced = new Dots();
        store.merge(delta, displaced);
        if (!displaced.isEmpty()) {
          displacements.add(new Stored.Displacement(index, displaced.encode()));
        }
      }
    }
    return new Stored(put.batch(), List.copyOf(clashes), List.copyOf(displacements));
  }

  /** Answers one query. */
  public void onQuery(NodeId from, Query query) {
    Runnable decline = () -> answers.add(from, QueryAnswer.declined(query.id()), 1);
    // Removals wait for every answer, and a large store takes long to open.
    if (!peers.hasJoined() || queue.isOpening()) {
      decline.run();
      return;
    }
    int shard = peers.view().shardOf(Fence.subjectOf(query.key()));
    boolean isRead = caughtUp.test(shard);
    if (!isRead && !query.observing()) {
      decline.run();
      return;
    }
    String self = peers.self().name();
    Runnable busy = () -> answers.add(from, QueryAnswer.busy(query.id()), 1);
    queue
        .clients()
        .run(
            Query.weight(query.limit()),
            store ->
                queue
                    .allowance()
                    .read(
                        query.withId(0),
                        () ->
                            query.isSearch()
                                ? ShardSearches.answer(store, shard, query, isRead ? self : null)
                                : answer(store, shard, query, isRead),
                        QueryAnswer::bytes),
            found ->
                found
                    .filter(answer -> backlog.hasRoom(from, answer.bytes()))
                    .ifPresentOrElse(
                        answer -> answers.add(from, answer, Delta.weight(1, answer.bytes())), busy),
            () -> (queue.isFailing() ? decline : busy).run());
  }

  private static QueryAnswer answer(FactStore store, int shard, Query query, boolean isRead) {
    Optional<List<Row>> intents =
        query.needsIntents()
            ? store.rows().intentsAround(shard, query.key(), query.scope())
            : Optional.of(List.of());
    if (intents.isEmpty()) {
      return QueryAnswer.busy(query.id());
    }
    RowReader rows = store.rows();
    Slice slice =
        query.purpose() == Query.Purpose.COUNT
            ? rows.count(shard, query.key(), query.scope(), query.from(), query.limit())
            : rows.within(
                shard,
                query.key(),
                query.scope(),
                query.from(),
                query.limit(),
                query.needsValues());
    CausalContext causalContext = store.causalContext(shard);
    return new QueryAnswer(
        query.id(),
        isRead ? QueryAnswer.Standing.CAUGHT_UP : QueryAnswer.Standing.PARTIAL,
        slice,
        intents.get(),
        select(query.probe(), causalContext::removedAmong),
        select(query.expected(), causalContext::unseenAmong));
  }

  private static Bytes select(Bytes dots, UnaryOperator<Dots> selection) {
    return dots.length() == 0 ? dots : selection.apply(Dots.decode(dots)).encode();
  }

  /** Lists the keys of those shards asked for that it has caught up on. */
  public void onListKeys(NodeId from, ListKeys request) {
    List<Integer> shards = request.shards().stream().filter(caughtUp::test).toList();
    Runnable decline =
        () -> host.send(from, Lane.LIVE, new Keys(request.id(), List.of(), List.of()));
    if (shards.isEmpty()) {
      decline.run();
      return;
    }
    View view = peers.view();
    var wanted = new HashSet<>(shards);
    Predicate<String> isWanted = key -> wanted.contains(view.shardOf(key));
    queue
        .clients()
        .run(
            WEIGHT_OF_A_LISTING,
            store ->
                store.rows().keys(request.prefix(), request.after(), request.limit(), isWanted),
            keys -> host.send(from, Lane.LIVE, new Keys(request.id(), shards, keys)),
            decline);
  }
}
