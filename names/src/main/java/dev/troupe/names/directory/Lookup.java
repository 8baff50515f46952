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
 * One search for a holder. It asks one replica, and then the node that this names. Only if that
 * fails or is slow does it ask the rest: one confirmation is enough, but to call a name vacant
 * takes a majority that names no true holder.
 */
final class Lookup {
  private final Site site;
  private final Question.Confirm confirm;
  private final Consumer<Sighting> then;
  private final View view;
  private final Group group;
  final long startedAt;

  /** One entry for each replica that named the node. */
  private final List<NodeId> named = new ArrayList<>(0);

  private final List<NodeId> denied = new ArrayList<>(0);
  private @Nullable NodeId first;
  private @Nullable NodeId lostHolder;
  private long lapsesAt = Long.MAX_VALUE;
  private boolean wide;
  private int outstanding;
  private int vacancies;
  private boolean orphan;
  private boolean done;

  Lookup(Site site, String name, boolean caching, Consumer<Sighting> then) {
    this.site = site;
    this.then = then;
    confirm = new Question.Confirm(name, caching);
    startedAt = site.now();
    view = site.view();
    group = view.group(view.shardOf(name));
  }

  /** Must be followed by {@link #widen}, in case the first replica or the holder is silent. */
  void start(Predicate<NodeId> responsive) {
    List<String> seats = group.seats();
    int own = seats.indexOf(site.self().name());
    int place = own >= 0 ? own : Math.floorMod(confirm.name().hashCode(), seats.size());
    NodeId replica = site.reachable(seats.get(place));
    if (replica != null && responsive.test(replica)) {
      first = replica;
      ask(replica);
    } else {
      widen();
    }
  }

  /** Asks the other replicas, unless there is no need. */
  void widen() {
    if (wide || done) {
      return;
    }
    wide = true;
    for (String seat : group.seats()) {
      NodeId replica = site.reachable(seat);
      if (replica != null && (first == null || !first.name().equals(seat))) {
        ask(replica);
      }
    }
    if (outstanding == 0) {
      site.soon(this::review);
    }
  }

  boolean isDone() {
    return done;
  }

  private void ask(NodeId replica) {
    outstanding++;
    site.askIfRoom(replica, new Question.Find(confirm.name()), this::onReplica);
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
    } else if (answer instanceof Answer.GrantedTo(NodeId node, int millisLeft)) {
      if (!site.isUp(node)) {
        lostHolder = node;
        lapsesAt = Math.min(lapsesAt, site.now() + MILLISECONDS.toNanos(millisLeft));
      }
      onNamed(node);
    }
    review();
  }

  private void onNamed(NodeId node) {
    if (denied.contains(node)) {
      vacancies++;
      return;
    }
    if (!named.contains(node)) {
      outstanding++;
      site.askIfRoom(node, confirm, answer -> onHolder(node, answer));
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
        vacancies += Collections.frequency(named, node);
      }
      default -> {}
    }
    review();
  }

  private void review() {
    if (vacancies >= group.majority()) {
      finish(new Sighting.Vacant(orphan, site.now() - startedAt < Holder.GRANTS_OUTLAST_HOLDS));
    } else if (outstanding == 0 && !wide) {
      widen();
    } else if (outstanding == 0) {
      finish(new Sighting.Unsure(lostHolder, lapsesAt));
    }
  }

  private void finish(Sighting sighting) {
    if (!done) {
      done = true;
      then.accept(sighting);
    }
  }
}
