package dev.troupe.state.write;

import dev.troupe.cluster.codec.DecodeException;
import dev.troupe.cluster.protocol.Host;
import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import dev.troupe.state.WriteOutcome;
import dev.troupe.state.fact.Delta;
import dev.troupe.state.fact.Dots;
import dev.troupe.state.fact.Row;
import dev.troupe.state.fact.Trace;
import dev.troupe.state.message.Answer;
import dev.troupe.state.message.Query.Purpose;
import dev.troupe.state.message.StateMessage;
import dev.troupe.state.message.StateMessage.CloseShares;
import dev.troupe.state.peer.Peers;
import dev.troupe.state.read.Reader;
import dev.troupe.state.read.Scan;
import dev.troupe.state.store.Slice;
import dev.troupe.state.write.Mutation.*;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns a mutation into a delta: observes what it replaces, gives its rows dots, and writes it.
 *
 * <p>Invariant: a mutation is refused only while nothing of it has been stored anywhere. Once it
 * has a delta, the only retry is that same delta.
 *
 * <p>Invariant: a removal is made only if a home that has caught up was observed, and the nodes
 * observed have between them seen every row of the shard that was acknowledged to this node.
 *
 * <p>Invariant: a removal names each row that the nodes observed have ever had in its scope, unless
 * that is removed on three disks already. So every delta that takes a row away has a {@link Trace},
 * except those of {@link Attendance}, which are sent until they are acknowledged.
 */
public final class Mutator {
  /** A larger removal is made in several deltas, so that no replica stalls on it. */
  private static final int ROWS_PER_REMOVAL = 4096;

  private final Peers peers;
  private final Reader reader;
  private final Writer writer;
  private final Attendance attendance;
  private final int copies;
  private final Mint mint;
  private final Tallies tallies;
  private final Traces traces;
  private final OwnWrites ownWrites;
  private final OwnValues ownValues = new OwnValues();
  private long writtenBytes;

  /** With fewer than {@code copies} members in reach, mutations are refused. */
  public Mutator(
      Host<StateMessage> host,
      Peers peers,
      Reader reader,
      Writer writer,
      Attendance attendance,
      int copies) {
    this.peers = peers;
    this.reader = reader;
    this.writer = writer;
    this.attendance = attendance;
    this.copies = copies;
    mint = new Mint(host.random(), false);
    traces = new Traces(host, writer, mint);
    tallies = new Tallies(host, peers, mint, traces);
    ownWrites = new OwnWrites(mint);
  }

  /** The size of all deltas so far, each counted once. */
  public long writtenBytes() {
    return writtenBytes;
  }

  /** A home asks for some of this node's shares of counters to be closed. */
  public void onCloseShares(NodeId from, CloseShares request) {
    tallies.close(from, request.baselines());
  }

  void apply(Mutation mutation, Consumer<Ending> done) {
    if (peers.membersInReach().size() < copies) {
      done.accept(Ending.declined(mutation, WriteOutcome.Why.UNAVAILABLE, shortage()));
      return;
    }
    int shard = peers.view().shardOf(mutation.key());
    switch (mutation) {
      case Add add -> write(add, add(shard, add), !add.places().isEmpty(), done);
      case Replace replace -> replace(shard, replace, done);
      case Remove remove -> remove(shard, remove, done);
      case Increment increment -> increment(shard, increment, done);
      case Track track -> track(shard, track, done);
      case Untrack untrack -> untrack(shard, untrack, done);
      case Resend resend -> send(resend, done);
    }
  }

  private String shortage() {
    return peers.hasJoined()
        ? "it needs %d nodes, and this one reaches only %d, itself included"
            .formatted(copies, peers.membersInReach().size())
        : "this node has not joined a cluster yet";
  }

  private Delta add(int shard, Add add) {
    List<Row> rows =
        add.places().stream()
            .map(place -> mint.row(add.key(), place, mint.next(shard), Bytes.EMPTY))
            .toList();
    return new Delta(shard, rows, Bytes.EMPTY);
  }

  private void replace(int shard, Replace replace, Consumer<Ending> done) {
    Optional<Dots> own = ownValues.at(shard, new Spot(replace.key(), replace.place()));
    Row carrying = ownValues.carrying(new Spot(replace.key(), replace.place()));
    observe(
        replace,
        Scan.all(replace.key(), replace.place()),
        carrying == null ? Bytes.EMPTY : Dots.of(List.of(carrying)).encode(),
        own.isPresent() ? Bytes.EMPTY : ownWrites.in(shard),
        done,
        seen -> {
          if (own.isPresent() || seen.hasSeenAll()) {
            replaceObserved(shard, replace, seen, own.orElseGet(Dots::new), carrying, done);
          } else {
            done.accept(
                Ending.declined(replace, WriteOutcome.Why.UNAVAILABLE, doubt(replace, seen)));
          }
        });
  }

  private void replaceObserved(
      int shard,
      Replace replace,
      Answer seen,
      Dots own,
      @Nullable Row carrying,
      Consumer<Ending> done) {
    Bytes value;
    try {
      value = CarriedValue.of(replace, seen, carrying);
    } catch (DecodeException wouldErase) {
      done.accept(new Ending(CarriedValue.refusal(replace, wouldErase), replace));
      return;
    }
    Row row = mint.row(replace.key(), replace.place(), mint.next(shard), value);
    Dots replaced = Dots.of(seen.slice().rows());
    replaced.addAll(own);
    own.add(row.writer(), row.counter());
    ownValues.put(
        shard,
        new Spot(replace.key(), replace.place()),
        own,
        value.equals(replace.value()) ? null : row);
    Delta completing = traces.completing(shard, List.of(row), seen.traces());
    write(
        replace,
        traces.removing(completing, replace.key(), replace.place(), replaced),
        false,
        ending -> {
          if (ending.outcome() instanceof WriteOutcome.Acknowledged) {
            own.removeAll(replaced);
          }
          done.accept(ending);
        });
  }

  private void remove(int shard, Remove remove, Consumer<Ending> done) {
    observe(
        remove,
        new Scan(remove.key(), remove.scope(), remove.from(), ROWS_PER_REMOVAL),
        Bytes.EMPTY,
        ownWrites.in(shard),
        done,
        seen -> {
          if (seen.caughtUp() && seen.hasSeenAll()) {
            removeObserved(shard, remove, seen, done);
          } else {
            done.accept(Ending.declined(remove, WriteOutcome.Why.UNAVAILABLE, doubt(remove, seen)));
          }
        });
  }

  private void removeObserved(int shard, Remove remove, Answer seen, Consumer<Ending> done) {
    Slice slice = seen.slice();
    Delta completing = traces.completing(shard, List.of(), seen.traces());
    Delta delta = traces.removingObserved(completing, remove.key(), remove.scope(), slice.rows());
    var rest = new Remove(remove.key(), remove.scope(), remove.isLeaf(), slice.next());
    writtenBytes += delta.bytes();
    send(new Resend(remove.key(), delta, Optional.of(rest).filter(_ -> slice.hasMore())), done);
  }

  private static String doubt(Mutation mutation, Answer seen) {
    String doubt = "no home of '" + mutation.key() + "' could say for sure what there is to remove";
    return seen.caughtUp()
        ? doubt
            + ": some of this node's writes are only on disks out of reach. If all three of those"
            + " are lost for good, restart this node"
        : doubt;
  }

  /** Only the first increment of a share observes anything, and only to check the key's type. */
  private void increment(int shard, Increment increment, Consumer<Ending> done) {
    if (tallies.isOpen(increment)) {
      addToShare(shard, increment, done);
    } else {
      var scan = new Scan(increment.key(), increment.place(), Bytes.EMPTY, 1);
      observe(
          increment, scan, Bytes.EMPTY, Bytes.EMPTY, done, _ -> addToShare(shard, increment, done));
    }
  }

  private void addToShare(int shard, Increment increment, Consumer<Ending> done) {
    Delta delta = tallies.add(shard, increment);
    write(
        increment,
        delta,
        false,
        ending -> {
          if (ending.outcome() instanceof WriteOutcome.Acknowledged) {
            tallies.onAcknowledged(increment, delta);
          }
          done.accept(ending);
        });
  }

  private void track(int shard, Track track, Consumer<Ending> done) {
    Delta delta = attendance.track(shard, track);
    write(
        track,
        delta,
        true,
        ending -> {
          attendance.onTracked(track, delta, ending.outcome());
          done.accept(ending);
        });
  }

  private void untrack(int shard, Untrack untrack, Consumer<Ending> done) {
    Delta delta = attendance.untrack(shard, untrack);
    write(
        untrack,
        delta,
        false,
        ending -> {
          attendance.onUntracked(delta, ending.outcome());
          done.accept(ending);
        });
  }

  private void observe(
      Mutation mutation,
      Scan scan,
      Bytes probe,
      Bytes expected,
      Consumer<Ending> done,
      Consumer<Answer> then) {
    scan.observe(
        reader,
        switch (mutation) {
          case Increment _ -> Purpose.ADD;
          case Replace replace when replace.codec() != null -> Purpose.REPLACE;
          default -> Purpose.REMOVE;
        },
        probe,
        expected,
        seen -> {
          String held = seen.slice().otherType();
          if (held.isEmpty() || scan.from().length() > 0) {
            then.accept(seen);
          } else {
            done.accept(new Ending(Ending.wrongType(scan.key(), scan.scope(), held), mutation));
          }
        });
  }

  private void write(Mutation mutation, Delta delta, boolean checked, Consumer<Ending> done) {
    writtenBytes += delta.bytes();
    deliver(
        delta,
        checked,
        (outcome, sent) ->
            done.accept(
                switch (outcome) {
                  case WriteOutcome.Acknowledged _ -> Ending.ACKNOWLEDGED;
                  case WriteOutcome.Refused _ -> new Ending(outcome, mutation);
                  case WriteOutcome.Unknown _ ->
                      new Ending(outcome, new Resend(mutation.key(), sent, Optional.empty()));
                }));
  }

  private void send(Resend resend, Consumer<Ending> done) {
    deliver(
        resend.delta(),
        false,
        (outcome, sent) -> {
          if (!(outcome instanceof WriteOutcome.Acknowledged)) {
            done.accept(new Ending(outcome, new Resend(resend.key(), sent, resend.rest())));
          } else if (resend.rest().isPresent()) {
            apply(resend.rest().get(), done);
          } else {
            done.accept(Ending.ACKNOWLEDGED);
          }
        });
  }

  /**
   * The rows that a repeated add has displaced may go only once it is on three disks. When one node
   * has removed them no remove will observe them there, so that must get to three disks too.
   *
   * @param done is also told the delta that a retry must send, which may remove more than this one
   */
  private void deliver(Delta delta, boolean checked, BiConsumer<WriteOutcome, Delta> done) {
    BiConsumer<WriteOutcome, Dots> ended =
        (outcome, displaced) -> {
          if (!(outcome instanceof WriteOutcome.Acknowledged)) {
            done.accept(outcome, delta);
          } else if (displaced.isEmpty()) {
            ownWrites.onAcknowledged(delta);
            traces.onAcknowledged(delta);
            done.accept(outcome, delta);
          } else {
            deliver(withoutDisplaced(delta, displaced), false, done);
          }
        };
    if (!delta.rows().isEmpty() && Row.isEphemeral(delta.rows().getFirst().writer())) {
      writer.writeUnhurried(delta, checked, ended);
    } else {
      writer.write(delta, checked, ended);
    }
  }

  private Delta withoutDisplaced(Delta delta, Dots displaced) {
    Row row = delta.rows().getFirst();
    boolean isOnlyRow =
        delta.rows().stream().filter(each -> each.key().equals(row.key())).count() == 1;
    return traces.removing(delta, row.key(), isOnlyRow ? row.place() : Bytes.EMPTY, displaced);
  }
}
