package dev.troupe.names.lock;

import dev.troupe.cluster.view.Group;
import dev.troupe.names.site.Site;
import dev.troupe.names.wire.Answer.Plain;
import dev.troupe.names.wire.Question;
import dev.troupe.names.wire.Question.Parting;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** This node's holds in one shard, and their grants from the shard's seats. */
final class Shard {
  /** Hears that a seat has answered a claim. */
  interface Listener {
    void onAnswer(Hold hold);
  }

  private final Site site;
  private final int number;
  private final Listener listener;
  private final List<Hold> holds = new ArrayList<>();
  private final List<Seat> seats = new ArrayList<>();
  private final List<Backing> backings = new ArrayList<>();

  private long since;

  Shard(Site site, int number, Listener listener) {
    this.site = site;
    this.number = number;
    this.listener = listener;
  }

  Group group() {
    return site.view().group(number);
  }

  /** Follows the group and the leases. Every hold is claimed from each seat that is new. */
  void reseat(Leases leases) {
    long now = site.now();
    List<String> voters = group().seats();
    seats.removeIf(seat -> !seat.isInUse());
    seats.forEach(seat -> seat.setVoting(voters.contains(seat.node()), now));
    if (since != group().since()) {
      since = group().since();
      holds.forEach(this::onGroupChanged);
    }
    for (String voter : voters) {
      Lease lease = leases.with(voter);
      if (lease != null && seats.stream().noneMatch(seat -> seat.lease == lease)) {
        var seat = new Seat(lease);
        seats.add(seat);
        holds.forEach(hold -> claim(hold, seat, 0));
      }
    }
  }

  /** Whether enough seats are answering, not counting those that have refused. */
  boolean hasMajorityWithout(List<Seat> refused) {
    long now = site.now();
    int hopes = 0;
    for (Seat seat : seats) {
      if (seat.isAnswering(now) && !refused.contains(seat)) {
        hopes++;
      }
    }
    return hopes >= group().majority();
  }

  boolean isGrantedByAllThatAnswer(Hold hold) {
    long now = site.now();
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

    for (Seat seat : seats) {
      if (seat.votes()) {
        claim(hold, seat, 0);
      }
    }
  }

  /**
   * Affirms a hold at the seats that have granted it, but for those whose bit is in {@code sure}.
   */
  void affirm(Hold hold, int sure) {
    for (Seat seat : hold.backing.seats) {
      if (seat.isInUse() && seat.votes() && (sure & bitOf(seat)) == 0) {
        affirm(hold, seat);
      }
    }
  }

  void release(Hold hold, Parting parting) {
    remove(hold);
    seats.forEach(seat -> site.tell(seat.lease.replica, release(hold, seat, parting)));
  }

  /** Forgets a name, and tells whether it was held until a majority had done so. */
  void forget(Hold hold, Consumer<Boolean> then) {
    boolean valid = hold.isValid(site.now());
    remove(hold);
    var poll = new Poll(seats.size(), group().majority(), done -> then.accept(valid && done));
    for (Seat seat : seats) {
      site.ask(
          seat.lease.replica,
          release(hold, seat, Parting.FORGET),
          answer -> poll.count(answer == Plain.YES && seat.votes()));
    }
  }

  /** Recounts the leases, reports the holds that are lost, and tells how long the rest are safe. */
  long tick(long now) {
    vacateFormerSeats(now);
    boolean anyInvalid = false;
    long safeUntil = Long.MAX_VALUE;
    for (Backing backing : backings) {
      backing.recount(group());
      if (backing.until() > now) {
        safeUntil = Math.min(safeUntil, backing.until());
      } else {
        anyInvalid = true;
      }
    }
    if (anyInvalid) {
      holds.stream()
          .filter(hold -> hold.ballot == null && !hold.isValid(now))
          .toList()
          .forEach(hold -> hold.owner.onLost());
    }
    return safeUntil;
  }

  /** The answer is bound to this hold and this seat, so it cannot count for a later claim. */
  private void claim(Hold hold, Seat seat, int failures) {
    long asked = since;
    site.ask(
        seat.lease.replica,
        new Question.Claim(seat.lease.number, asked, hold.owner.name()),
        answer -> {
          boolean granted = answer == Plain.YES || answer == Plain.KNOWN;
          if (!hold.isReleased() && seat.isInUse()) {
            if (seat.votes()) {
              count(hold, seat, granted, answer == Plain.KNOWN && asked == since);
            }
            if (!granted || !seat.votes()) {
              insist(hold, seat, failures);
            }
          }
        });
  }

  private void count(Hold hold, Seat seat, boolean granted, boolean known) {
    if (granted) {
      long now = site.now();
      List<Seat> backers =
          seatsOf(hold, old -> old.node().equals(seat.node()) || isSpent(old, now));
      backers.add(seat);
      back(hold, backers);
    }
    Ballot ballot = hold.ballot;
    if (ballot != null) {
      ballot.count(seat, granted);
      ballot.knowing = known ? ballot.knowing | bitOf(seat) : ballot.knowing & ~bitOf(seat);
    } else if (granted && !known) {
      affirm(hold, seat);
    }
    listener.onAnswer(hold);
  }

  private void affirm(Hold hold, Seat seat) {
    if (hold.owner.isProven() && hold.isValid(site.now())) {
      var affirmation = new Question.Affirm(seat.lease.number, since, hold.owner.name());
      site.tell(seat.lease.replica, affirmation);
    }
  }

  /** What the replicas were sure of under the last group no longer counts. */
  private void onGroupChanged(Hold hold) {
    if (hold.ballot != null) {
      hold.ballot.knowing = 0;
    } else {
      affirm(hold, 0);
    }
  }

  private int bitOf(Seat seat) {
    return 1 << group().seats().indexOf(seat.node());
  }

  /** A winner goes on claiming every seat, so that it survives the loss of any two. */
  private void insist(Hold hold, Seat seat, int failures) {
    site.retry(
        failures,
        () -> {
          if (!hold.isReleased() && seat.isInUse()) {
            claim(hold, seat, failures + 1);
          }
        });
  }

  private void vacateFormerSeats(long now) {
    for (Seat seat : seats) {
      if (seat.isDueToLeave(now)) {
        seat.vacate();
        for (Hold hold : holds) {
          back(hold, seatsOf(hold, granted -> granted == seat));
          site.tell(seat.lease.replica, release(hold, seat, Parting.FORGET));
        }
      }
    }
    seats.removeIf(seat -> !seat.isInUse());
  }

  private void back(Hold hold, List<Seat> granted) {
    Backing backing = backingOf(granted);
    backing.recount(group());
    backing.holds++;
    unback(hold, backing);
  }

  private void unback(Hold hold, Backing next) {
    Backing last = hold.backing;
    hold.backing = next;
    if (last != Backing.NONE && --last.holds == 0) {
      backings.remove(last);
    }
  }

  private Backing backingOf(List<Seat> granted) {
    for (Backing backing : backings) {
      if (backing.seats.size() == granted.size() && backing.seats.containsAll(granted)) {
        return backing;
      }
    }
    backings.add(new Backing(granted));
    return backings.getLast();
  }

  private void remove(Hold hold) {
    Hold last = holds.removeLast();
    if (last != hold) {
      last.index = hold.index;
      holds.set(last.index, last);
    }
    hold.index = -1;
    unback(hold, Backing.NONE);
  }

  private static List<Seat> seatsOf(Hold hold, Predicate<Seat> except) {
    List<Seat> granted = new ArrayList<>(hold.backing.seats.size() + 1);
    for (Seat seat : hold.backing.seats) {
      if (!except.test(seat)) {
        granted.add(seat);
      }
    }
    return granted;
  }

  private static boolean isSpent(Seat seat, long now) {
    return !seat.isInUse() && seat.lease.until() <= now;
  }

  private static Question release(Hold hold, Seat seat, Parting parting) {
    return new Question.Release(seat.lease.number, hold.owner.name(), parting);
  }
}
