package dev.troupe.names.lock;

import java.util.ArrayList;
import java.util.List;

/** The backings of one shard's holds, and the moves of a hold from one to another. */
final class Backings {
  private final List<Backing> all = new ArrayList<>();
  private final List<Seat> wanted = new ArrayList<>();

  /** Counts a seat's grant, in place of an older one from the same node. */
  void add(Hold hold, Seat seat, Bench bench, long now) {
    wanted.clear();
    for (Seat old : hold.backing.seats) {
      boolean spent = !old.isInUse() && old.lease.until() <= now;
      if (!spent && !old.node().equals(seat.node())) {
        wanted.add(old);
      }
    }
    wanted.add(seat);
    moveToWanted(hold, bench);
  }

  void remove(Hold hold, Seat seat, Bench bench) {
    wanted.clear();
    wanted.addAll(hold.backing.seats);
    wanted.remove(seat);
    moveToWanted(hold, bench);
  }

  void clear(Hold hold) {
    move(hold, Backing.NONE);
  }

  /** Counts the leases again, and tells until when those that are valid now will stay so. */
  long recount(Bench bench, long now) {
    long safeUntil = Long.MAX_VALUE;
    for (Backing backing : all) {
      backing.recount(bench);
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

  private void moveToWanted(Hold hold, Bench bench) {
    Backing backing = ofWanted();
    backing.recount(bench);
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
    Backing last = hold.backing;
    hold.backing = next;
    if (last != Backing.NONE && --last.holds == 0) {
      all.remove(last);
    }
  }
}
