package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static dev.troupe.tidewire.gateway.Talker.type;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.process.Pid;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Scanner;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** W36. Ada's phone answers a ping only when the test says so. Her laptop is in the hall. */
class ChallengeTest {
  private final Socket phone = new Socket();
  private Server server;
  private Talker laptop;
  private Scanner heard;
  private int requests;

  @BeforeEach
  void signIn(@TempDir Path folder) throws IOException {
    var tokens = Tokens.fromFile(Files.writeString(folder.resolve("secret"), "s".repeat(32)));
    var anyPort = new InetSocketAddress("127.0.0.1", 0);
    server = Server.start(Node.builder().unsafeSingleCopy(), tokens, anyPort, Limits.DEFAULT);
    server.node().awaitReady(PATIENCE);
    laptop = Talker.signIn(server.gateway().uri(), tokens, "ada", "hall");
    RawClient.connect(phone, server.gateway().uri());
    heard = new Scanner(phone.getInputStream(), ISO_8859_1);
    send(
        "{\"type\":\"sign_in\",\"token\":\"%s\"}".formatted(tokens.sign("ada", Talker.TOKEN_LIFE)));
    hear("signed_in");
  }

  @AfterEach
  void stop() throws IOException {
    phone.close();
    server.close();
  }

  @Test
  void aChangeOfARoomThatNobodyElseHasChangedNeedsNoSecondPong() throws IOException {
    send("{\"type\":\"leave\",\"id\":0,\"room\":\"cellar\"}");
    RawClient.pong(phone, hear("(?s)\\x89\\x08(.{8})").getBytes(ISO_8859_1));
    assertThat(answer()).isEqualTo("done");

    assertThat(type(laptop.ask("join", "attic"))).isEqualTo("done");

    assertThat(ask("leave")).isEqualTo("done");
    assertThat(ask("join")).isEqualTo("done");
  }

  @Test
  void aJoinThatUndoesALeaveNeedsOne() throws IOException {
    assertThat(type(laptop.ask("leave", "hall"))).isEqualTo("done");

    request("join");
    byte[] challenge = hear("(?s)\\x89\\x08(.{8})").getBytes(ISO_8859_1);
    assertThat(answer()).isEqualTo("refused");
    assertThat(server.chat().roomsOf("ada").join()).isEmpty();

    RawClient.pong(phone, challenge);
    assertThat(ask("join")).isEqualTo("done");
  }

  @Test
  void aClientThatIsFarBehindCanLeaveOnceItHasReadThePing() throws IOException {
    assertThat(type(laptop.ask("join", "hall"))).isEqualTo("done");
    request("leave");
    byte[] challenge = hear("(?s)\\x89\\x08(.{8})").getBytes(ISO_8859_1);
    RawClient.pong(phone); // This one answers no challenge.
    assertThat(answer()).isIn("refused", "unconfirmed");
    assertThat(server.chat().roomsOf("ada").join()).containsKey("hall");

    RawClient.pong(phone, challenge);

    assertThat(ask("leave")).isEqualTo("done");
  }

  /** W3063. A push asks for a pong with each batch of posts. */
  @Test
  void alsoWhileLaterPingsForAPushAreOnTheirWay() throws IOException {
    assertThat(type(laptop.ask("join", "hall"))).isEqualTo("done");
    request("leave");
    byte[] challenge = hear("(?s)\\x89\\x08(.{8})").getBytes(ISO_8859_1);
    assertThat(answer()).isIn("refused", "unconfirmed");
    await().atMost(PATIENCE).until(() -> server.chat().sessionsNotYetPresent() == 0);
    var roll = server.chat().parts().witnesses().callRoll(List.of("ada"));
    roll.join().answering().join();

    RawClient.pong(phone, challenge);

    assertThat(ask("leave")).isEqualTo("done");
  }

  @Test
  void aLateLeaveDoesNotUndoAJoinThatAnEarlierRunOfTheClerkHasSaved() throws IOException {
    assertThat(type(laptop.ask("join", "hall"))).isEqualTo("done");
    Pid<?> user = server.chat().user("ada").reach().join();
    server.node().kill(user);
    server.node().whenDown(user).join();
    assertThat(type(laptop.ask("join", "attic"))).isEqualTo("done");
    hear("attic");

    assertThat(ask("leave")).isIn("refused", "unconfirmed");
    assertThat(server.chat().roomsOf("ada").join()).containsKey("hall");
  }

  private String ask(String type) throws IOException {
    request(type);
    return answer();
  }

  private void request(String type) throws IOException {
    send("{\"type\":\"%s\",\"id\":%d,\"room\":\"hall\"}".formatted(type, ++requests));
  }

  private String answer() {
    return hear("\"type\":\"(done|refused|unconfirmed)\"");
  }

  private void send(String text) throws IOException {
    RawClient.send(phone, text.getBytes(UTF_8));
  }

  /** Reads on to the pattern, and returns its last group. */
  private String hear(String pattern) {
    Objects.requireNonNull(heard.findWithinHorizon(pattern, 0), pattern);
    return heard.match().group(heard.match().groupCount());
  }
}
