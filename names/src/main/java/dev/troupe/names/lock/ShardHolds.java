package dev.troupe.names.lock;

import dev.troupe.cluster.view.Group;
import dev.troupe.names.rpc.NamesRpc;
import dev.troupe.names.wire.LockOperations.Verb;
import dev.troupe.names.wire.NamesAnswer.Plain;
import dev.troupe.names.wire.NamesQuestion.Parting;
import dev.troupe.names.wire.Signature;
import dev.troupe.names.wire.Utf8Name;
import dev.troupe.process.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** This node's holds in one shard, and their grants from the shard's seats. */
final class ShardHolds {
  /** Hears that a hold's grants or refusals have changed. */
  interface Listener {
    void onChange(Hold hold, long now);
  }

  private final NamesRpc rpc;
  private final ShardTasks shardTasks;
  private final int number;
  private final Listener listener;
  private final List<Hold> holds = new ArrayList<>();
  private final List<Seat> seats = new ArrayList<>();
  private final Backings backings = new Backings();
  private ReplicaSet replicaSet;
  private boolean hasFormerSeats;

  ShardHolds(NamesRpc rpc, ShardTasks shardTasks, int number, Listener listener) {
    this.rpc = rpc;
    this.shardTasks = shardTasks;
    this.number = number;
    this.listener = listener;
    replicaSet = new ReplicaSet(rpc.view(), rpc.view().group(number));
  }

  int number() {
    return number;
  }

  ReplicaSet replicaSet() {
    return replicaSet;
  }

  Group group() {
    return replicaSet.group();
  }

  /** Follows the group and the leases. Every hold is claimed from each seat that is new or back. */
  void reseat(Leases leases) {
    long since = replicaSet.since();
    replicaSet = new ReplicaSet(rpc.view(), rpc.view().group(number));
    seats.removeIf(seat -> !seat.isInUse());
    for (String voter : replicaSet.group().seats()) {
      Lease lease = leases.with(voter);
      if (lease != null && seats.stream().noneMatch(seat -> seat.lease == lease)) {
        seats.add(new Seat(lease, leases.batcherOf(lease)));
      }
    }
    long now = rpc.now();
    for (Seat seat : seats) {
      if (seat.follow(replicaSet, now) && !holds.isEmpty()) {
        shardTasks.add(holds.size(), () -> claimAllFrom(seat));
      }
    }
    hasFormerSeats = !seats.stream().allMatch(Seat::votes);
    if (since != replicaSet.since()) {
      // What the replicas were sure of under the last group no longer counts.
      shardTasks.add(holds.size(), () -> holds.forEach(hold -> affirm(hold, 0)));
      shardTasks.add(holds.size(), () -> holds.forEach(this::sign));
    }
  }

  /** Whether enough seats are answering, not counting those that have refused. */
  boolean hasMajorityWithout(List<Seat> refused, long now) {
    int hopes = 0;
    for (Seat seat : seats) {
      if (seat.isAnswering(now) && !refused.contains(seat)) {
        hopes++;
      }
    }
    return hopes >= replicaSet.majority();
  }

  boolean isGrantedByAllThatAnswer(Hold hold, long now) {
    for (Seat seat : seats) {
      if (seat.isAnswering(now) && !hold.backing.seats.contains(seat)) {
        return false;
      }
    }
    return true;
  }

  void add(Hold hold) {
    hold.index = holds.size();
    holds.add(hold);
    Utf8Name name = nameOf(hold);
    for (Seat seat : seats) {
      if (seat.votes()) {
        claim(hold, name, seat, 0);
      }
    }
  }

  /** Affirms a hold where it is granted, but for the seats whose bit is in {@code sure}. */
  void affirm(Hold hold, int sure) {
    for (Seat seat : hold.backing.seats) {
      if (seat.isInUse() && (seat.bit() & ~sure) != 0) {
        affirm(hold, seat);
      }
    }
  }

  /** Signs a hold where it is granted. */
  void sign(Hold hold) {
    if (hold.owner.signs()) {
      hold.backing.seats.forEach(seat -> sign(hold, seat));
    }
  }

  void release(Hold hold, Parting parting) {
    if (parting == Parting.WITHDRAW && hold.owner.signs()) {
      throw new IllegalStateException(
          "To withdraw a hold that was used would hide it from the next");
    }
    if (parting == Parting.ABANDON) {
      sign(hold); // With the present view, in case the group changes before the next claim.
    }
    remove(hold);
    Utf8Name name = nameOf(hold);
    seats.forEach(seat -> plead(seat, Verb.releasing(parting), name, null));
  }

  /** See {@link LockHolder#handOver}. */
  void handOver(Hold hold, NodeId nextOwner, Consumer<Boolean> then) {
    hold.backing.seats.forEach(seat -> sign(hold, seat, nextOwner));
    remove(hold);
    poll(hold, Verb.ABANDON, true, then);
  }

  /** Forgets a name, and tells whether it was held until a majority had done so. */
  void forget(Hold hold, Consumer<Boolean> then) {
    boolean valid = hold.isValid(rpc.now());
    remove(hold);
    poll(hold, Verb.FORGET, valid, then);
  }

  /** As {@link #forget}, but the hold goes on. */
  void disaffirm(Hold hold, Consumer<Boolean> then) {
    poll(hold, Verb.DISAFFIRM, hold.isValid(rpc.now()), then);
  }

  private void poll(Hold hold, Verb verb, boolean valid, Consumer<Boolean> then) {
    Utf8Name name = nameOf(hold);
    var poll =
        new VoteCounter(seats.size(), replicaSet.majority(), done -> then.accept(valid && done));
    for (Seat seat : seats) {
      boolean votes = seat.votes();
      plead(seat, verb, name, (ruling, _) -> poll.count(ruling == Plain.YES && votes));
    }
  }

  /** Counts the leases again, and tells until when the holds that are valid now will stay so. */
  long recount(long now) {
    if (hasFormerSeats && seats.stream().anyMatch(seat -> seat.isDueToLeave(now))) {
      hasFormerSeats = false;
      shardTasks.add(holds.size(), this::vacateFormerSeats);
    }
    return backings.recount(replicaSet, now);
  }

  /** The holds that have been won and are no longer valid. None of them will be valid again. */
  List<Hold> takeLost(long now) {
    if (backings.areValid(now)) {
      return List.of();
    }
    List<Hold> lost = new ArrayList<>();
    for (Hold hold : holds) {
      if (hold.claimVotes == null && !hold.lost && !hold.isValid(now)) {
        hold.lost = true;
        backings.clear(hold);
        lost.add(hold);
      }
    }
    return lost;
  }

  private void claimAllFrom(Seat seat) {
    if (seat.isInUse()) {
      holds.forEach(hold -> claim(hold, nameOf(hold), seat, 0));
    }
  }

  /** The ruling is bound to this hold and this seat, so it cannot count for a later claim. */
  private void claim(Hold hold, Utf8Name name, Seat seat, int failures) {
    long since = replicaSet.since();
    plead(
        seat,
        Verb.CLAIM,
        name,
        (ruling, previous) -> {
          if (isLive(hold, seat)) {
            Memory memory = memoryIn(ruling, since);
            boolean granted = ruling == Plain.YES || memory != Memory.NONE;
            if (!granted || !seat.votes()) {
              insist(hold, seat, failures);
            }
            if (seat.votes()) {
              if (previous != null && hold.claimVotes != null) {
                hold.claimVotes.addSignature(seat, previous);
              }
              count(hold, seat, granted, memory);
            }
          }
        });
  }

  private Memory memoryIn(Plain ruling, long askedSince) {
    return switch (ruling) {
      case KNOWN -> askedSince == replicaSet.since() ? Memory.SURE : Memory.FADED;
      case KNOWN_ONCE -> Memory.FADED;
      default -> Memory.NONE;
    };
  }

  private void count(Hold hold, Seat seat, boolean granted, Memory memory) {
    long now = rpc.now();
    if (granted) {
      backings.add(hold, seat, replicaSet, now);
    }
    if (hold.claimVotes != null) {
      hold.claimVotes.count(seat, granted, memory, replicaSet);
    } else if (granted) {
      sign(hold, seat);
      if (memory != Memory.SURE) {
        affirm(hold, seat);
      }
    }
    listener.onChange(hold, now);
  }

  /** A winner goes on claiming every seat, so that it survives the loss of any two. */
  private void insist(Hold hold, Seat seat, int failures) {
    rpc.retry(
        failures,
        () -> {
          if (isLive(hold, seat)) {
            claim(hold, nameOf(hold), seat, failures + 1);
          }
        });
  }

  private void affirm(Hold hold, Seat seat) {
    boolean proven = hold.owner.isProven();
    if ((proven || hold.owner.isRevived()) && hold.isValid(rpc.now())) {
      plead(seat, proven ? Verb.AFFIRM : Verb.NOTE_REVIVAL, nameOf(hold), null);
    }
  }

  private void sign(Hold hold, Seat seat) {
    if (hold.owner.signs()) {
      sign(hold, seat, null);
    }
  }

  private void sign(Hold hold, Seat seat, @Nullable NodeId nextOwner) {
    if (seat.votes() && seat.isInUse() && hold.isValid(rpc.now())) {
      var signature =
          new Signature(
              rpc.self(),
              replicaSet.since(),
              replicaSet.majority(),
              replicaSet.view().number(),
              nextOwner);
      seat.batcher.sign(number, nameOf(hold), signature);
    }
  }

  private void vacateFormerSeats() {
    long now = rpc.now();
    List<Seat> due = seats.stream().filter(seat -> seat.isDueToLeave(now)).toList();
    seats.removeAll(due);
    hasFormerSeats = !seats.stream().allMatch(Seat::votes);
    for (Seat seat : due) {
      seat.vacate();
      for (Hold hold : holds) {
        backings.remove(hold, seat, replicaSet);
        plead(seat, Verb.FORGET, nameOf(hold), null);
        if (hold.claimVotes == null) {
          listener.onChange(hold, now);
        }
      }
    }
  }

  private void plead(Seat seat, Verb verb, Utf8Name name, LockBatcher.@Nullable Listener then) {
    seat.batcher.add(verb, number, replicaSet.since(), name, then);
  }

  private void remove(Hold hold) {
    Hold last = holds.removeLast();
    if (last != hold) {
      last.index = hold.index;
      holds.set(last.index, last);
    }
    hold.index = -1;
    backings.clear(hold);
  }

  private static boolean isLive(Hold hold, Seat seat) {
    return !hold.isReleased() && !hold.lost && seat.isInUse();
  }

  private static Utf8Name nameOf(Hold hold) {
    return Utf8Name.of(hold.owner.name());
  }
}
