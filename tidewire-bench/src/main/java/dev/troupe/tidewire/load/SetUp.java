package dev.troupe.tidewire.load;

import dev.troupe.names.Placement;
import dev.troupe.tidewire.chat.Backend;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.workload.Share;
import java.time.Duration;
import java.util.Arrays;
import java.util.OptionalInt;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds this node's share of the world, in step with the other nodes. */
record SetUp(Stage stage, Traffic traffic, Barrier barrier) {
  private static final Logger LOG = LoggerFactory.getLogger(SetUp.class);
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  /** A sign-in that waited behind millions would run out of time. */
  private static final int USERS_PER_WAVE = 20_000;

  private static final int LULL = 20_000;
  private static final int CHANGES_AT_ONCE = 512;
  private static final Duration TO_CHANGE = Duration.ofSeconds(30);

  /** Returns when the memberships are saved, and this node's rooms run. */
  void buildWorld() throws InterruptedException {
    await(stage, "lists of members", stage.chat().whenMembersAreListed()::isDone);
    barrier.pass("joined");
    saveMemberships();
    barrier.pass("memberships");
    startRooms();
    // A room that a user asks for first would start beside that user.
    barrier.pass("rooms");
    if (stage.workload().pastMemberShare() > 0) {
      makePastMemberships();
      barrier.pass("past memberships");
    }
  }

  /** Returns when every session here is live in all its rooms. */
  void openSessions() throws InterruptedException {
    Crowd crowd = traffic.crowd();
    int[] users = traffic.residents().users();
    for (int from = 0; from < users.length; from += USERS_PER_WAVE) {
      await(stage, "a wave of sessions to sign in", () -> stage.witness().waiting() < LULL);
      crowd.admit(Arrays.copyOfRange(users, from, Math.min(users.length, from + USERS_PER_WAVE)));
    }
    LOG.info("Sessions are open");
    await(stage, "sessions to be live in all their rooms", crowd::isSettled);
  }

  /** Returns when the presence of this node's sessions is on disk. */
  void awaitPresence() throws InterruptedException {
    await(stage, "presence to be saved", () -> writesInFlight() == 0);
    LOG.info("Sessions are live and present");
  }

  private long writesInFlight() {
    return stage.node().state().metrics().writesInFlight() + stage.chat().sessionsNotYetPresent();
  }

  private void saveMemberships() throws InterruptedException {
    Share share = traffic.residents().posters().share();
    Window window = new Window("Saving memberships");
    // A user's rooms go together, so that they share the writes of its record.
    long[] byUser = new long[share.size()];
    Arrays.setAll(byUser, it -> (long) share.user(it) << Integer.SIZE | share.room(it));
    Arrays.sort(byUser);
    for (long membership : byUser) {
      String user = Ids.user((int) (membership >> Integer.SIZE));
      String room = Ids.room((int) membership);
      window.run(() -> stage.chat().preload(user, room).retrying(PATIENCE));
    }
    window.finish();
    LOG.info("{} memberships are saved", share.size());
  }

  private void makePastMemberships() throws InterruptedException {
    Backend backend = stage.chat().backend();
    Window window = new Window("Making past memberships", CHANGES_AT_ONCE);
    for (int number : traffic.residents().users()) {
      OptionalInt past = stage.world().pastRoom(number);
      if (past.isPresent()) {
        String user = Ids.user(number);
        String room = Ids.room(past.getAsInt());
        window.run(
            () ->
                backend
                    .addMember(user, room, TO_CHANGE)
                    .thenComposeAsync(_ -> backend.removeMember(user, room, TO_CHANGE)));
      }
    }
    window.finish();
    LOG.info("Past memberships have ended");
  }

  void startRooms() throws InterruptedException {
    Chat chat = stage.chat();
    Window window = new Window("Starting rooms");
    for (int room = stage.index();
        room < stage.workload().rooms();
        room += stage.workload().nodes()) {
      String name = Ids.room(room);
      window.run(() -> chat.room(name).start(Placement.NEAR_CALLER));
    }
    window.finish();
    LOG.info("Rooms are running");
  }

  static void await(Stage stage, String what, BooleanSupplier condition)
      throws InterruptedException {
    if (!RunClock.await(condition, PATIENCE)) {
      throw new IllegalStateException(
          "Waited %s for %s: %d clients are not live in all their rooms"
              .formatted(PATIENCE, what, stage.witness().waiting()));
    }
  }
}
