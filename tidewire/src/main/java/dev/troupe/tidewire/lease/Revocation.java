package dev.troupe.tidewire.lease;

import dev.troupe.cluster.view.Group;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Outcome;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.tidewire.lease.LeaseMessage.Tally;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Has most of a shard's seats confirm one end.
 *
 * <p>A seat that has confirmed may go on to grant to a node that has missed the end, while that
 * node's term with another seat still runs. So the seats are asked once more, and count only if
 * they have admitted nobody meanwhile. Then there was a moment at which all their answers held.
 */
final class Revocation implements Behavior<Revocation.Step> {
  private static final Duration PATIENCE = Duration.ofSeconds(4);
  private static final Duration BETWEEN_TRIES = Duration.ofMillis(100);

  /** Its timers. */
  enum Step {
    TRY,
    GIVE_UP
  }

  private record Confirmation(Pid<LeaseMessage> grantor, long admissions) {}

  private final Leases leases;
  private final End end;
  private final CompletableFuture<Boolean> done;

  /** The seats that owe an answer, or have confirmed. */
  private final Set<String> asked = new HashSet<>();

  private final Map<String, Confirmation> confirmed = new HashMap<>();

  Revocation(Leases leases, End end, CompletableFuture<Boolean> done) {
    this.leases = leases;
    this.end = end;
    this.done = done;
  }

  @Override
  public void onStart(Context<Step> self) {
    self.sendAfter(PATIENCE, Step.GIVE_UP);
    self.sendEvery(BETWEEN_TRIES, Step.TRY);
    spread(self);
  }

  @Override
  public void onMessage(Context<Step> self, Step step) {
    if (step == Step.GIVE_UP) {
      self.stop();
    } else {
      spread(self);
      recount(self);
    }
  }

  @Override
  public void onStop(Context<Step> self, Reason reason) {
    done.complete(false);
  }

  private void spread(Context<Step> self) {
    for (Group group : leases.recentGroupsOf(end.user())) {
      for (String seat : group.seats()) {
        if (leases.grantorOn(seat) instanceof Pid<LeaseMessage> grantor && asked.add(seat)) {
          self.<LeaseMessage, Tally>ask(
              grantor,
              reply -> new LeaseMessage.Spread(end, reply),
              PATIENCE,
              outcome -> {
                if (outcome instanceof Outcome.Replied<Tally>(var tally)) {
                  confirmed.put(seat, new Confirmation(grantor, tally.admissions()));
                  recount(self);
                } else {
                  asked.remove(seat);
                }
              });
        }
      }
    }
  }

  private void recount(Context<Step> self) {
    if (!areMost(confirmed.keySet())) {
      return;
    }
    var standing = new HashSet<String>();
    Map.copyOf(confirmed)
        .forEach(
            (seat, first) ->
                self.<LeaseMessage, Tally>ask(
                    first.grantor(),
                    LeaseMessage.Recount::new,
                    PATIENCE,
                    outcome -> {
                      if (!stands(first, outcome)) {
                        if (confirmed.remove(seat, first)) {
                          asked.remove(seat);
                        }
                      } else if (standing.add(seat) && areMost(standing)) {
                        done.complete(true);
                        self.stop();
                      }
                    }));
  }

  private boolean stands(Confirmation first, Outcome<Tally> second) {
    return second instanceof Outcome.Replied<Tally>(var tally)
        && tally.admissions() == first.admissions()
        && tally.view() <= leases.viewNumber();
  }

  private boolean areMost(Set<String> seats) {
    List<Group> groups = leases.recentGroupsOf(end.user());
    return !groups.isEmpty()
        && groups.stream()
            .allMatch(it -> it.seats().stream().filter(seats::contains).count() >= it.majority());
  }
}
