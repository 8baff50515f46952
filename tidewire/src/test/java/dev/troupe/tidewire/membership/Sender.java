package dev.troupe.tidewire.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.stays.Effect;
import dev.troupe.tidewire.stays.EndedStay;
import dev.troupe.tidewire.stays.Intent;
import dev.troupe.tidewire.stays.Stay;
import dev.troupe.tidewire.stays.Stays;
import dev.troupe.tidewire.stays.Verdict;
import dev.troupe.tidewire.stays.Version;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * The requests for one user and room, which follow one another. Each gives up the one before, whose
 * tries may still arrive at any time, and more than once.
 */
final class Sender {
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private final World world;
  private final World.User state;
  private final String user;
  private final String room;

  /** Each try has its own head. These are of the joins that were told to have had no effect. */
  private final Set<Position> refused = new HashSet<>();

  private long heads;
  private int requests;
  private int tries;
  private boolean wantsIn;
  private boolean isOwn;
  private boolean isDone;
  private int done;

  Sender(World world, String user, String room) {
    this.world = world;
    this.user = user;
    this.room = room;
    state = world.user(user);
  }

  int done() {
    return done;
  }

  boolean isWaiting() {
    return requests > 0 && !isDone;
  }

  void beginAnother() {
    requests++;
    isDone = false;
    wantsIn = world.agenda.random.nextBoolean();
    isOwn = world.agenda.random.nextBoolean();
    boolean hasACopy = !wantsIn && world.agenda.random.nextBoolean();
    send(hasACopy ? state.replicas.chosen().asBase() : Version.NONE);
  }

  void check() {
    Stay stay = state.replicas.chosen().open().get(room);
    if (isDone && ((stay != null) != wantsIn || state.listed.contains(room) != wantsIn)) {
      throw new AssertionError(
          "%s's last request for %s is done, but does not stand: %s, listed in %s"
              .formatted(user, room, stay, state.listed));
    }
    if (stay != null && refused.contains(stay.from())) {
      throw new AssertionError("A join that was refused has taken effect: " + stay);
    }
  }

  private void send(Version base) {
    int request = requests;
    int attempt = ++tries;
    var head = new Position(1, ++heads);
    var effect = wantsIn ? new Effect.In(room, head) : new Effect.Out(room, head, !isOwn);
    boolean comesTwice = world.agenda.strikes();
    var amend =
        new ClerkMessage.Amend(
            user,
            new Intent(effect, base, isOwn),
            World.PATIENCE,
            World.pid(
                verdict -> {
                  checkAsItIsGiven(verdict);
                  if (!(verdict instanceof Verdict.Done) && !comesTwice) {
                    refused.add(head);
                  }
                  world.agenda.send(() -> onVerdict(request, attempt, verdict));
                }));
    world.agenda.send(() -> world.deliver(amend));
    if (comesTwice) {
      world.agenda.later(() -> world.deliver(amend));
    }
    world.agenda.after(
        PATIENCE,
        () -> {
          if (attempt == tries && !isDone) {
            send(base);
          }
        });
  }

  private void checkAsItIsGiven(Verdict verdict) {
    if (verdict instanceof Verdict.Done(var revision)) {
      state.checkTold(revision);
      checkEndsUpTo(revision.version());
      assertThat(
              state.replicas.copiesOf(revision.version()) >= 3 || state.spares.contains(revision))
          .as("done means three disks")
          .isTrue();
    } else if (verdict instanceof Verdict.Stale stale) {
      checkEndsUpTo(stale.touched().number());
    }
  }

  private void checkEndsUpTo(long version) {
    Stays stays = state.replicas.chosen();
    assertThat(version).as("a base is committed").isLessThanOrEqualTo(stays.version());
    for (EndedStay stay : stays.ended()) {
      if (stay.ended() <= version && stay.ended() > state.spread) {
        throw new AssertionError("An answer has come before the spread of " + stay);
      }
    }
  }

  private void onVerdict(int request, int attempt, Verdict verdict) {
    if (request != requests || isDone) {
      return;
    }
    if (verdict instanceof Verdict.Done) {
      isDone = true;
      done++;
    } else if (verdict instanceof Verdict.Stale stale && attempt == tries) {
      send(stale.touched());
    }
  }
}
