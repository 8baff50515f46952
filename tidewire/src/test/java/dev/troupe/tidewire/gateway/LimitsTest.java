package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.process.Pid;
import dev.troupe.process.supervision.Children;
import dev.troupe.process.supervision.DynamicSupervisor;
import dev.troupe.process.supervision.DynamicSupervisorSpec;
import dev.troupe.state.Write;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.stays.Stays;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What takes other limits, or a hand inside the node, to bring about. */
@SuppressWarnings("NullAway.Init")
class LimitsTest {
  private static final long PLENTY = Long.MAX_VALUE;
  private static final Duration AGES = Duration.ofHours(1);

  @TempDir Path folder;
  private Tokens tokens;
  private Server server;

  @AfterEach
  void stop() {
    server.close();
  }

  @Test
  void aSessionsDeathClosesItsConnectionAndLeavesNoSessionBehind() throws IOException {
    start(AGES, PLENTY);
    var ada = signIn("ada", "hall");
    Pid<?> session = Objects.requireNonNull(sessions().getFirst().pid());

    server.node().kill(session);

    assertThat(ada.closeCode()).isEqualTo(1011);
    await().atMost(PATIENCE).until(() -> sessions().isEmpty());
  }

  @Test
  void connectionsThatVanishWhileSigningInLeaveNoSessionsBehind() throws IOException {
    start(AGES, PLENTY);
    for (int i = 0; i < 200; i++) {
      Talker.connect(server.gateway().uri())
          .offer(tokens.sign("user " + i, Talker.TOKEN_LIFE))
          .close();
    }
    signIn("last");

    await()
        .atMost(PATIENCE)
        .until(() -> server.gateway().clientCount() == 1 && sessions().size() == 1);
  }

  @Test
  void aClientThatAnswersNoPingIsClosedAndAQuietOneIsNot() throws IOException {
    start(Duration.ofSeconds(2), PLENTY);
    var quiet = signIn("quiet", "hall");
    var frozen = signIn("frozen", "attic");
    frozen.stopReading();
    frozen.post("attic", "its echo is the last that is read");

    await().atMost(PATIENCE).until(() -> server.gateway().clientCount() == 1);
    quiet.say("hall", "still here");
  }

  @Test
  void clientsThatTogetherLeaveTooMuchUnreadAreClosedAndTheRoomIsGivenBack() throws IOException {
    start(AGES, 1 << 20);
    var poster = signIn("poster", "hall");
    for (int round = 0; round < 2; round++) {
      Stream.of("a", "b", "c").forEach(user -> signIn(user, "hall").stopReading());
      for (int i = 0; i < 2000 && server.gateway().clientCount() > 1; i++) {
        poster.say("hall", "x".repeat(3000));
      }
      await().atMost(PATIENCE).until(() -> server.gateway().clientCount() == 1);
    }
    assertThat(poster.isOpen()).isTrue();
  }

  @Test
  void aLongPostThatWaitsForManyClientsCountsOnce() throws IOException {
    start(AGES, 4 << 20);
    var poster = signIn("poster", "hall");
    var members = IntStream.range(0, 20).mapToObj(i -> signIn("member " + i, "hall")).toList();
    members.forEach(Talker::stopReading);
    var said = Stream.generate(() -> poster.say("hall", "語".repeat(4000))).limit(100).toList();
    members.forEach(Talker::readOn);

    for (Talker member : members) {
      await()
          .pollDelay(Duration.ZERO)
          .atMost(PATIENCE)
          .until(() -> !member.isOpen() || member.numbersHeard().equals(said));
      assertThat(member.numbersHeard()).isEqualTo(said);
    }
  }

  @Test
  void aClientThatFallsBehindAndReadsOnFindsACloseAndNoHole() throws IOException {
    start(new Limits(100_000, AGES, AGES, AGES, 100_000, PLENTY));
    var poster = signIn("poster", "hall");
    var laggard = signIn("laggard", "hall");
    laggard.stopReading();
    var said = new ArrayList<Long>();
    for (int i = 0; i < 150; i++) {
      if (i == 100) {
        laggard.readOn();
      }
      said.add(poster.say("hall", "語".repeat(4000)));
    }

    await()
        .atMost(PATIENCE)
        .until(() -> !laggard.isOpen() || laggard.numbersHeard().contains(said.getLast()));
    List<Long> got = laggard.numbersHeard();
    assertThat(got).hasSizeBetween(1, 99).isEqualTo(said.subList(0, got.size()));
  }

  @Test
  void aLongReplayGoesAtTheClientsPace() throws IOException {
    start(new Limits(100_000, AGES, AGES, AGES, 100_000, PLENTY));
    var poster = signIn("poster", "hall");
    var away = signIn("away", "hall");
    away.close();
    var said = Stream.generate(() -> poster.say("hall", "語".repeat(4000))).limit(300).toList();

    var back = resume("away", away.positions());
    back.stopReading();
    long last = poster.say("hall", "meanwhile");
    await().during(Duration.ofMillis(500)).until(() -> back.heard("live").isEmpty());
    back.readOn();

    back.hear("meanwhile");
    assertThat(back.numbersHeard())
        .containsExactlyElementsOf(Stream.concat(said.stream(), Stream.of(last)).toList());
    assertThat(back.heard("gap")).isEmpty();
  }

  @Test
  void soDoesOneInAsManyRoomsAsAUserMayHave() throws IOException {
    start(Limits.DEFAULT.withFramesPerSecond(100_000));
    var rooms = IntStream.range(0, Stays.MAX_OPEN).mapToObj(i -> "room " + i).toList();
    rooms.stream().gather(Gatherers.windowFixed(1000)).forEach(some -> enroll("busy", some));
    var poster = signIn("busy");
    await().atMost(PATIENCE).until(() -> poster.heard("live").size() == rooms.size());
    Map<String, String> before = poster.positions();
    for (String room : rooms) {
      long id = poster.post(room, "missed");
      if (room.endsWith("99")) {
        poster.answerTo(id);
      }
    }
    await().atMost(PATIENCE).until(() -> poster.heard("post").size() == rooms.size());

    var back = resume("busy", before);

    await()
        .atMost(PATIENCE)
        .until(() -> back.heard("live").size() == rooms.size() || !back.isOpen());
    assertThat(back.heard("post")).hasSize(rooms.size());
    assertThat(back.positions()).isEqualTo(poster.positions());
    assertThat(back.heard("gap")).isEmpty();
  }

  @Test
  void aClientCannotSitOnAReplay() throws IOException {
    start(new Limits(100_000, AGES, AGES, Duration.ofSeconds(1), PLENTY, PLENTY));
    var poster = signIn("poster", "hall");
    signIn("hoarder", "hall").close();
    await().atMost(PATIENCE).until(() -> sessions().size() == 1);
    IntStream.range(0, 300).forEach(_ -> poster.say("hall", "語".repeat(4000)));

    // It stops before it signs in, or it could have read the replay by then.
    var hoarder = Talker.connect(server.gateway().uri());
    hoarder.stopReading();
    String token = tokens.sign("hoarder", Talker.TOKEN_LIFE);
    hoarder.send(Map.of("type", "sign_in", "token", token, "positions", Map.of()));
    hoarder.first("signed_in");

    await().atMost(PATIENCE).until(() -> sessions().size() == 1);
  }

  @Test
  void aClientInAThousandRoomsGetsWhatItMissedInEach() throws IOException {
    start(Limits.DEFAULT.withFramesPerSecond(100_000));
    var rooms = IntStream.range(0, 1000).mapToObj(i -> "room " + i).toList();
    enroll("busy", rooms);
    var poster = signIn("busy");
    await().atMost(PATIENCE).until(() -> poster.heard("live").size() == rooms.size());
    Map<String, String> before = poster.positions();
    // All of these together are more than a session's mailbox holds.
    for (int round = 1; round <= 5; round++) {
      for (String room : rooms) {
        long id = poster.post(room, "x".repeat(4000));
        if (room.endsWith("99")) {
          poster.answerTo(id);
        }
      }
    }
    await().atMost(PATIENCE).until(() -> poster.heard("post").size() == 5 * rooms.size());

    var back = resume("busy", before);

    await()
        .atMost(PATIENCE)
        .until(() -> back.heard("live").size() == rooms.size() || !back.isOpen());
    assertThat(back.heard("post")).hasSize(5 * rooms.size());
    assertThat(back.positions()).isEqualTo(poster.positions());
    assertThat(back.heard("gap")).isEmpty();
  }

  @Test
  void aClientCannotSitOnWhatWaitsForIt() throws IOException {
    start(new Limits(100_000, AGES, AGES, Duration.ofSeconds(2), PLENTY, PLENTY));
    var idle = signIn("idle", "attic");
    var hoarder = signIn("hoarder", "hall");
    hoarder.stopReading();
    for (int i = 0; i < 300; i++) {
      hoarder.post("hall", "x".repeat(4000));
    }

    await().atMost(PATIENCE).until(() -> server.gateway().clientCount() == 1);
    idle.say("attic", "still here");
  }

  @Test
  void oneUserCannotTakeAllConnections() throws IOException {
    start(AGES, PLENTY);
    var held =
        Stream.generate(() -> signIn("greedy")).limit(Limits.MAX_CONNECTIONS_OF_USER).toList();
    var extra =
        Talker.connect(server.gateway().uri()).offer(tokens.sign("greedy", Talker.TOKEN_LIFE));

    assertThat(extra.closeCode()).isEqualTo(4006);
    held.getFirst().close();
    await().atMost(PATIENCE).until(() -> server.gateway().clientCount() == held.size() - 1);
    signIn("greedy");
  }

  @Test
  void oneUserCannotJoinRoomsWithoutEnd() throws IOException {
    start(AGES, PLENTY);
    enroll(
        "joiner", IntStream.range(0, Chat.MAX_ROOMS_OF_USER).mapToObj(i -> "room " + i).toList());
    var joiner = signIn("joiner", "room 0");

    assertThat(joiner.ask("join", "one more").toString()).contains("refused", "too_many_rooms");
    joiner.ask("leave", "room 0");
    assertThat(Talker.type(joiner.ask("join", "one more"))).isEqualTo("done");
  }

  @Test
  void strangersWhoHoldConnectionsOpenKeepNobodyOut() throws IOException {
    start(AGES, PLENTY);
    var early = signIn("early", "hall");
    var held = new ArrayList<Socket>();
    try {
      while (held.size() < Limits.MAX_STRANGERS + 100) {
        held.add(new Socket("127.0.0.1", server.gateway().uri().getPort()));
      }
      held.getFirst().setSoTimeout((int) PATIENCE.toMillis());

      assertThat(held.getFirst().getInputStream().read()).isEqualTo(-1);
      signIn("late", "hall").say("hall", "in");
      early.hear("in");
    } finally {
      for (Socket socket : held) {
        socket.close();
      }
    }
  }

  @Test
  void aNewcomerWaitsForAPlaceUntilTheOldestStrangerHasHadItsSecond() throws IOException {
    start(AGES, PLENTY);
    var held = new ArrayList<Socket>();
    long began = System.nanoTime();
    try {
      while (held.size() <= Limits.MAX_STRANGERS) {
        held.add(new Socket("127.0.0.1", server.gateway().uri().getPort()));
      }
      held.getFirst().setSoTimeout((int) PATIENCE.toMillis());

      assertThat(held.getFirst().getInputStream().read()).isEqualTo(-1);
      assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThan(Duration.ofSeconds(1));
    } finally {
      for (Socket socket : held) {
        socket.close();
      }
    }
  }

  @Test
  void aTakenPortAndAWeakSecretAreExplained() throws IOException {
    start(AGES, PLENTY);
    var taken = new InetSocketAddress("127.0.0.1", server.gateway().uri().getPort());
    Path weak = Files.writeString(folder.resolve("weak"), "hunter2");

    assertThatThrownBy(() -> Server.start(Node.builder(), tokens, taken, Limits.DEFAULT))
        .hasMessageContainingAll("Cannot listen", ":" + taken.getPort());
    assertThatThrownBy(() -> Tokens.fromFile(weak)).hasMessageContaining("Make one with");
  }

  @Test
  void aSecretThatEverybodyMayReadBecomesItsOwnersAlone() throws IOException {
    Path secret = Files.createFile(folder.resolve("secret"));
    Files.setPosixFilePermissions(secret, PosixFilePermissions.fromString("rw-r--r--"));

    start(AGES, PLENTY);

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(secret)))
        .isEqualTo("rw-------");
  }

  private void start(Duration maxSilence, long maxUnreadOfAll) throws IOException {
    start(new Limits(100_000, AGES, maxSilence, AGES, PLENTY, maxUnreadOfAll));
  }

  private void start(Limits limits) throws IOException {
    tokens = Tokens.fromFile(Files.writeString(folder.resolve("secret"), "s".repeat(32)));
    var anyPort = new InetSocketAddress("127.0.0.1", 0);
    server = Server.start(Node.builder().unsafeSingleCopy(), tokens, anyPort, limits);
    server.node().awaitReady(PATIENCE);
  }

  private Talker signIn(String user, String... rooms) {
    return Talker.signIn(server.gateway().uri(), tokens, user, rooms);
  }

  private void enroll(String user, List<String> rooms) {
    rooms.stream()
        .map(room -> server.chat().preload(user, room).retrying(PATIENCE))
        .toList()
        .forEach(Write::join);
  }

  private Talker resume(String user, Map<String, String> positions) {
    return Talker.resume(server.gateway().uri(), tokens, user, positions);
  }

  private List<Children.Entry> sessions() {
    var spec = DynamicSupervisorSpec.<String, String>of("sessions", _ -> (_, _) -> {});
    return DynamicSupervisor.of(server.node(), spec).children(1000).join().listed();
  }
}
