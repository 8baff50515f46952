package dev.troupe.names.directory;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.View;
import dev.troupe.names.lock.Holder;
import dev.troupe.names.site.Site;
import dev.troupe.names.wire.Answer;
import dev.troupe.names.wire.Answer.Plain;
import dev.troupe.names.wire.Question;
import dev.troupe.process.NodeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One search for a holder. It asks one replica, and then the node that this names: one confirmation
 * is enough. If that finds nobody it asks a majority, which it takes to call a name vacant. Only if
 * that fails too, or is slow, does it ask the rest.
 */
final class Lookup {
  private final Site site;
  private final Predicate<NodeId> responsive;
  private final Question.Confirm confirm;
  private final Consumer<Sighting> then;
  private final boolean live;
  private final View view;
  private final Group group;
  final long startedAt;

  /** One entry for each replica that named the node. */
  private final List<NodeId> named = new ArrayList<>(0);

  /** The same, less those of replicas that have a newer view, and so may have lost their seats. */
  private final List<NodeId> namedBySeats = new ArrayList<>(0);

  private final List<NodeId> denied = new ArrayList<>(0);
  private @Nullable NodeId lostHolder;
  private long lapsesAt = Long.MAX_VALUE;

  /** One bit for each seat that has been asked. */
  private int asked;

  private boolean wide;
  private int outstanding;
  private int vacancies;
  private boolean orphan;
  private boolean done;

  Lookup(
      Site site,
      Predicate<NodeId> responsive,
      String name,
      boolean caching,
      boolean live,
      Consumer<Sighting> then) {
    this.site = site;
    this.responsive = responsive;
    this.live = live;
    this.then = then;
    confirm = new Question.Confirm(name, caching);
    startedAt = site.now();
    view = site.view();
    group = view.group(view.shardOf(name));
  }

  /** Must be followed by {@link #widen}, in case the first replica or the holder is silent. */
  void start() {
    if (!askUpTo(1, responsive)) {
      widen();
    }
  }

  /** Asks one more replica if none has named a holder yet, since one may just have died. */
  void hedge() {
    if (!done && named.isEmpty()) {
      askUpTo(Integer.bitCount(asked) + 1, responsive);
    }
  }

  /** Asks the other replicas, unless there is no need. */
  void widen() {
    if (wide || done) {
      return;
    }
    wide = true;
    askUpTo(group.seats().size(), _ -> true);
    if (outstanding == 0) {
      site.soon(this::review);
    }
  }

  boolean isDone() {
    return done;
  }

  /**
   * Asks more replicas until {@code total} have been asked, and tells whether it asked any. This
   * node's own seat is the first, and the name decides the order of the others.
   */
  private boolean askUpTo(int total, Predicate<NodeId> fit) {
    List<String> seats = group.seats();
    int before = asked;
    int own = seats.indexOf(site.self().name());
    int first = Math.floorMod(confirm.name().hashCode(), seats.size());
    for (int i = own < 0 ? 0 : -1; i < seats.size() && Integer.bitCount(asked) < total; i++) {
      int place = i < 0 ? own : (first + i) % seats.size();
      NodeId replica = site.reachable(seats.get(place));
      if ((asked & 1 << place) == 0 && replica != null && fit.test(replica)) {
        asked |= 1 << place;
        outstanding++;
        site.askIfRoom(replica, live, new Question.Find(confirm.name()), this::onReplica);
      }
    }
    return asked != before;
  }

  private void onReplica(Answer answer) {
    outstanding--;
    if (done) {
      return;
    }
    // In a view that this node has not seen, the replica may have lost its seat.
    if (answer instanceof Answer.Free free && free.view() <= view.number()) {
      vacancies++;
      orphan |= free.orphan();
    } else if (answer instanceof Answer.GrantedTo(NodeId node, int millisLeft, long itsView)) {
      if (!site.isUp(node)) {
        lostHolder = node;
        lapsesAt = Math.min(lapsesAt, site.now() + MILLISECONDS.toNanos(millisLeft));
      }
      onNamed(node, itsView <= view.number());
    }
    review();
  }

  private void onNamed(NodeId node, boolean hasItsSeat) {
    if (denied.contains(node)) {
      vacancies += hasItsSeat ? 1 : 0;
      return;
    }
    if (hasItsSeat) {
      namedBySeats.add(node);
    }
    if (!named.contains(node)) {
      outstanding++;
      site.askIfRoom(node, live, confirm, answer -> onHolder(node, answer));
    }
    named.add(node);
  }

  private void onHolder(NodeId node, Answer answer) {
    outstanding--;
    switch (answer) {
      case Answer.Here(long process) -> finish(new Sighting.Found(node, process));
      case Answer.GivenUp(var reason) -> finish(new Sighting.GivenUp(node, reason));
      case Plain.BUSY -> finish(new Sighting.Busy(node));
      case Plain.DORMANT -> finish(new Sighting.Dormant(node));
      case Plain.NO -> {
        denied.add(node);
        vacancies += Collections.frequency(namedBySeats, node);
      }
      default -> {}
    }
    review();
  }

  private void review() {
    if (vacancies >= group.majority()) {
      finish(new Sighting.Vacant(orphan, site.now() - startedAt < Holder.GRANTS_OUTLAST_HOLDS));
    } else if (outstanding > 0 || done) {
      return;
    } else if (wide || Collections.frequency(named, lostHolder) >= group.majority()) {
      finish(new Sighting.Unsure(lostHolder, lapsesAt));
    } else if (!askUpTo(group.majority(), responsive)) {
      widen();
    }
  }

  private void finish(Sighting sighting) {
    if (!done) {
      done = true;
      then.accept(sighting);
    }
  }
}
