package dev.troupe.tidewire.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.stays.Effect;
import dev.troupe.tidewire.stays.Intent;
import dev.troupe.tidewire.stays.Stays;
import dev.troupe.tidewire.stays.Version;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.LongToIntFunction;
import org.junit.jupiter.api.Test;

/**
 * The demands of {@code record.pml}, made of the real clerk, and with what that model leaves out:
 * five seats, many users and rooms, passes that overlap, early answers and marks that are dropped.
 * {@code -Dclerk.seeds} searches longer.
 */
class ClerkScenarioTest {
  private static final int SEEDS = Integer.getInteger("clerk.seeds", 400);

  @Test
  void theLastRequestThatIsDoneStandsWhileClerksAreReplacedAtAnyStep() {
    forSeeds(SEEDS, seed -> play(seed, false));
  }

  @Test
  void alsoWhileLeavesOfOtherRoomsPushItsMarkOut() {
    forSeeds(SEEDS / 10, seed -> play(seed, true));
  }

  private static void forSeeds(int seeds, LongToIntFunction scenario) {
    int done = 0;
    for (long seed = 1; seed <= seeds; seed++) {
      try {
        done += scenario.applyAsInt(seed);
      } catch (AssertionError broken) {
        throw new AssertionError("Seed " + seed + ": " + broken.getMessage(), broken);
      }
    }
    assertThat(done).as("requests that were done").isGreaterThan(10 * seeds);
  }

  private static int play(long seed, boolean withFloods) {
    var world = new World(seed, seed % 2 == 0 ? 3 : 5);
    Random random = world.agenda.random;
    var senders = new ArrayList<Sender>();
    List<String> users = List.of("ada", "bob").subList(0, 1 + random.nextInt(2));
    for (String user : users) {
      for (int room = random.nextInt(3); room >= 0; room--) {
        senders.add(new Sender(world, user, "room " + room));
      }
    }
    Runnable check =
        () -> {
          world.checkThatAllUnfinishedWorkIsNoted();
          senders.forEach(Sender::check);
        };

    for (int turn = 0; turn < 100; turn++) {
      if (turn % 10 == 0) {
        world.agenda.faults = 0.001 + random.nextInt(3) * 0.08;
        world.replacements = random.nextInt(3) * (withFloods ? 0.0003 : 0.03);
      }
      senders.get(random.nextInt(senders.size())).beginAnother();
      if (random.nextInt(4) == 0) {
        read(world, users.get(random.nextInt(users.size())));
      }
      if (seed % 3 == 0) {
        var expect =
            new ClerkMessage.Expect(users.get(random.nextInt(users.size())), World.pid(_ -> {}));
        world.agenda.send(() -> world.deliver(expect));
      }
      if (withFloods && turn % 20 == 10) {
        flood(world, turn);
      }
      world.agenda.run(Duration.ofMillis(random.nextInt(1 << random.nextInt(11))), check);
    }

    world.agenda.faults = 0;
    world.replacements = 0;
    world.deliver(new ClerkMessage.Resume());
    world.agenda.run(Duration.ofSeconds(30), check);
    assertThat(senders).as("in calm all is done").noneMatch(Sender::isWaiting);
    assertThat(world.note).isEqualTo(Note.NONE);
    assertThat(world.hasReminder || world.isClerkRunning()).as("the clerk has stopped").isFalse();
    return senders.stream().mapToInt(Sender::done).sum();
  }

  private static void read(World world, String user) {
    Replicas replicas = world.user(user).replicas;
    long before = replicas.chosen().version();
    world.deliver(
        new ClerkMessage.Settle(
            user,
            World.pid(
                stays ->
                    assertThat(stays.version())
                        .as("a read is recent and committed")
                        .isBetween(before, replicas.chosen().version()))));
  }

  private static void flood(World world, int turn) {
    boolean areOwn = world.agenda.random.nextBoolean();
    for (int room = 0; room <= Stays.MAX_MARKS; room++) {
      var leave =
          new Intent(new Effect.Out(turn + "/" + room, null, !areOwn), Version.NONE, areOwn);
      world.deliver(new ClerkMessage.Amend("ada", leave, World.PATIENCE, World.pid(_ -> {})));
    }
  }
}
