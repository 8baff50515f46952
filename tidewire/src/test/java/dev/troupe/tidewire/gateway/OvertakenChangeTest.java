package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.type;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.tidewire.chat.Hooks;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * W1. "The last join or leave that was answered with done stands, whatever was unconfirmed before
 * it." Ada's user and her laptop are on node 1, her phone and the hall on node 0. The link between
 * those two nodes stalls for under 1.5 s, which ends no stream.
 */
@SuppressWarnings("NullAway.Init")
class OvertakenChangeTest implements Hooks {
  private static final Duration LATE_IN_THE_THREE_SECONDS = Duration.ofMillis(2700);
  private static final Duration LONGEST_STALL = Duration.ofMillis(1400);

  private volatile CompletableFuture<Boolean> permission = CompletableFuture.completedFuture(true);
  private StallingServers servers;
  private Talker laptop;
  private Talker phone;

  @Override
  public CompletableFuture<Boolean> mayJoin(String user, String room) {
    return permission;
  }

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    servers = new StallingServers(folder, 5, this);
    servers.signIn(0, "host", "hall").say("hall", "open");
    laptop = servers.signIn(1, "ada", "attic");
    phone = servers.signIn(0, "ada");
    phone.first("live");
  }

  @AfterEach
  void stop() throws IOException {
    servers.close();
  }

  @Test
  @KnownBug("W1")
  void aLeaveThatIsDoneStandsThoughAnUnconfirmedJoinIsStillOnItsWay() throws Exception {
    beginASlowJoinAndStall();
    permission.complete(true);
    assertThat(type(phone.answerTo(100))).isIn("unconfirmed", "refused");

    assertThat(type(laptop.ask("leave", "hall"))).isEqualTo("done");
    assertThatAdaIsInTheAtticAlone("her leave of the hall");
  }

  /** The control: the join is held up in the hook, and not on the link. */
  @Test
  void andSoDoesOneAfterAJoinThatHasNotSetOut() throws Exception {
    beginASlowJoinAndStall();
    assertThat(type(phone.answerTo(100))).isIn("unconfirmed", "refused");
    permission.complete(true);

    assertThat(type(laptop.ask("leave", "hall"))).isEqualTo("done");
    assertThatAdaIsInTheAtticAlone("her leave of the hall");
  }

  /** A client has to take a close for "unconfirmed". This needs no slow hook. */
  @Test
  @KnownBug("W1")
  void aJoinThatIsDoneStandsThoughAClosedConnectionsLeaveIsStillOnItsWay() throws Exception {
    servers.stall(LONGEST_STALL, 0, 1);
    phone.send(Map.of("type", "leave", "id", 100, "room", "attic"));
    Thread.sleep(100);
    phone.close();
    await().pollInterval(Duration.ofMillis(10)).until(() -> servers.clientCount(0) == 1);

    assertThat(type(laptop.ask("join", "attic"))).isEqualTo("done");
    assertThatAdaIsInTheAtticAlone("her join of the attic");
  }

  private void beginASlowJoinAndStall() throws InterruptedException {
    permission = new CompletableFuture<>();
    phone.send(Map.of("type", "join", "id", 100, "room", "hall"));
    Thread.sleep(LATE_IN_THE_THREE_SECONDS);
    servers.stall(LONGEST_STALL, 0, 1);
  }

  private void assertThatAdaIsInTheAtticAlone(String change) throws InterruptedException {
    servers.heal();
    Thread.sleep(Duration.ofSeconds(3));

    assertThat(servers.signIn(2, "ada").first("signed_in").path("rooms").toString())
        .as("ada's rooms, after %s was done", change)
        .isEqualTo("[\"attic\"]");
  }
}
