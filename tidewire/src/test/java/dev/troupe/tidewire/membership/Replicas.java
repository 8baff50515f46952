package dev.troupe.tidewire.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.log.RecordCommit;
import dev.troupe.log.RecordPromise;
import dev.troupe.tidewire.stays.Stays;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** One record on its seats, as in Paxos. Each message to a seat and back has its own fate. */
final class Replicas {
  private static final long FIRST_ERA = 7;

  private static final class Seat {
    long promised;
    long ballot;
    Stays value = Stays.NONE;
    boolean isAway;
  }

  private record Head(long ballot, Stays value) {}

  private final Agenda agenda;
  private final String user;
  private final List<Seat> seats = new ArrayList<>();
  private long ballots;
  private long era = FIRST_ERA;
  private Head chosen = new Head(0, Stays.NONE);

  Replicas(Agenda agenda, String user, int count) {
    this.agenda = agenda;
    this.user = user;
    Stream.generate(Seat::new).limit(count).forEach(seats::add);
  }

  /** The last value that a majority has taken. */
  Stays chosen() {
    return chosen.value();
  }

  boolean haveLostDisks() {
    return era != FIRST_ERA;
  }

  long copiesOf(long version) {
    return seats.stream().filter(it -> it.value.version() >= version).count();
  }

  void setFirstAway(boolean isAway) {
    seats.getFirst().isAway = isAway;
  }

  /** The others are filled again from the first, in a new era. */
  void loseAllDisksButTheFirst() {
    era++;
    chosen = new Head(nextBallot(), seats.getFirst().value);
    for (Seat seat : seats) {
      seat.promised = chosen.ballot();
      seat.ballot = chosen.ballot();
      seat.value = chosen.value();
    }
  }

  CompletableFuture<RecordPromise<Stays>> promise() {
    CompletableFuture<RecordPromise<Stays>> result = withTimeout();
    agenda.later(() -> gatherPromises(nextBallot(), result));
    return result;
  }

  /** The numbers between two ballots order the commits of the first. */
  private long nextBallot() {
    return ++ballots << 20;
  }

  private void gatherPromises(long ballot, CompletableFuture<RecordPromise<Stays>> result) {
    var heads = new ArrayList<Head>();
    for (Seat seat : seats) {
      agenda.send(
          () -> {
            if (!seat.isAway && seat.promised < ballot) {
              seat.promised = ballot;
              var head = new Head(seat.ballot, seat.value);
              agenda.send(
                  () -> {
                    heads.add(head);
                    if (heads.size() == majority()) {
                      heads.sort(Comparator.comparingLong(Head::ballot));
                      result.complete(new Promise(ballot, heads.getLast().value(), era));
                    }
                  });
            }
          });
    }
  }

  private void choose(Head head) {
    if (head.ballot() > chosen.ballot()) {
      assertThat(head.value().version()).isGreaterThanOrEqualTo(chosen().version());
      if (head.value().version() == chosen().version()) {
        assertThat(head.value().open()).as("a version has one value").isEqualTo(chosen().open());
      }
      chosen = head;
    }
  }

  private int majority() {
    return seats.size() / 2 + 1;
  }

  private <T> CompletableFuture<T> withTimeout() {
    var result = new CompletableFuture<T>();
    Duration patience = Duration.ofMillis(agenda.faults > 0 ? 200 : 5000);
    agenda.after(patience, () -> result.completeExceptionally(new TimeoutException()));
    return result;
  }

  private final class Promise implements RecordPromise<Stays> {
    private final long ballot;
    private final Stays value;
    private final long eraThen;
    private int commits;

    Promise(long ballot, Stays value, long era) {
      this.ballot = ballot;
      this.value = value;
      eraThen = era;
    }

    @Override
    public String id() {
      return user;
    }

    @Override
    public Stays value() {
      return value;
    }

    @Override
    public long era() {
      return eraThen;
    }

    @Override
    public CompletableFuture<RecordCommit> commit(Stays next) {
      CompletableFuture<RecordCommit> result = withTimeout();
      var head = new Head(ballot + commits++, next);
      var copies = new AtomicInteger();
      agenda.later(
          () -> seats.forEach(seat -> agenda.send(() -> accept(seat, head, copies, result))));
      return result;
    }

    @Override
    public CompletableFuture<RecordCommit> delete() {
      return commit(Stays.NONE);
    }

    private void accept(
        Seat seat, Head head, AtomicInteger copies, CompletableFuture<RecordCommit> result) {
      if (!seat.isAway && seat.promised <= ballot) {
        seat.promised = ballot;
        if (head.ballot() > seat.ballot) {
          seat.ballot = head.ballot();
          seat.value = head.value();
        }
        if (copies.incrementAndGet() == majority()) {
          choose(head);
          agenda.send(() -> result.complete(new RecordCommit(copies.get() >= 3)));
        }
      }
    }
  }
}
