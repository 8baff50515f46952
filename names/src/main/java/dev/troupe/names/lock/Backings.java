package dev.troupe.names.lock;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The backings of one shard's holds, and the moves of a hold from one to another. */
final class Backings {
  /** What a grant has made of a hold's backing. Those of a crowd all make the same. */
  private record Step(Backing from, Seat seat, Backing to) {}

  private final List<Backing> all = new ArrayList<>();
  private final List<Seat> wanted = new ArrayList<>();
  private @Nullable Step last;

  /** Counts a seat's grant, in place of an older one from the same node. */
  void add(Hold hold, Seat seat, ReplicaSet replicaSet, long now) {
    Backing from = hold.backing;
    if (last != null && last.from == from && last.seat == seat && last.to.holds > 0) {
      last.to.holds++;
      move(hold, last.to);
      return;
    }
    wanted.clear();
    for (Seat old : hold.backing.seats) {
      boolean spent = !old.isInUse() && old.lease.until() <= now;
      if (!spent && !old.node().equals(seat.node())) {
        wanted.add(old);
      }
    }
    wanted.add(seat);
    moveToWanted(hold, replicaSet);
    last = new Step(from, seat, hold.backing);
  }

  void remove(Hold hold, Seat seat, ReplicaSet replicaSet) {
    wanted.clear();
    wanted.addAll(hold.backing.seats);
    wanted.remove(seat);
    moveToWanted(hold, replicaSet);
  }

  void clear(Hold hold) {
    move(hold, Backing.NONE);
  }

  /** Counts the leases again, and tells until when those that are valid now will stay so. */
  long recount(ReplicaSet replicaSet, long now) {
    long safeUntil = Long.MAX_VALUE;
    for (Backing backing : all) {
      backing.recount(replicaSet);
      if (backing.until() > now) {
        safeUntil = Math.min(safeUntil, backing.until());
      }
    }
    return safeUntil;
  }

  boolean areValid(long now) {
    for (Backing backing : all) {
      if (backing.until() <= now) {
        return false;
      }
    }
    return true;
  }

  private void moveToWanted(Hold hold, ReplicaSet replicaSet) {
    Backing backing = ofWanted();
    backing.recount(replicaSet);
    backing.holds++;
    move(hold, backing);
  }

  private Backing ofWanted() {
    for (Backing backing : all) {
      if (backing.seats.size() == wanted.size() && backing.seats.containsAll(wanted)) {
        return backing;
      }
    }
    all.add(new Backing(new ArrayList<>(wanted)));
    return all.getLast();
  }

  private void move(Hold hold, Backing next) {
    Backing left = hold.backing;
    hold.backing = next;
    if (left != Backing.NONE && --left.holds == 0) {
      all.remove(left);
    }
  }
}
