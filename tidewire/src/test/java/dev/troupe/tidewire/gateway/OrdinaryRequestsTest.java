package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.RawClient.HANDSHAKE;
import static dev.troupe.tidewire.gateway.Talker.type;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.chat.Hooks;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** W260. What browsers, proxies and JSON libraries send is taken, or the limit is named. */
@SuppressWarnings("NullAway.Init")
class OrdinaryRequestsTest {
  private static LoneServer server;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    server = LoneServer.start(folder, Hooks.none());
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  @Test
  void largeCookiesAreTaken() throws IOException {
    assertThat(handshake("Host", "Cookie: a=" + "x".repeat(60_000) + "\r\nHost")).contains(" 101 ");
  }

  @Test
  void aRequestPastALimitIsToldWhichOne() throws IOException {
    assertThat(handshake("Host", "Cookie: a=" + "x".repeat(1 << 16) + "\r\nHost"))
        .contains(" 431 ");
    assertThat(handshake("Host", "a:b\r\n".repeat(200) + "Host")).contains(" 431 ");
    assertThat(handshake("/chat", "/chat?" + "x".repeat(8192))).contains(" 414 ");
  }

  @Test
  void aTargetMayBeAbsoluteAndHaveAnyQuery() throws IOException {
    assertThat(handshake("/chat", "http://here:80/chat?v={1|2}%")).contains(" 101 ");
  }

  @Test
  void anotherVersionOrAShortKeyIsRefused() throws IOException {
    assertThat(handshake(": 13", ": 14")).contains(" 426 ", "sec-websocket-version: 13");
    assertThat(handshake("dGhl", "")).contains(" 400 ");
  }

  @Test
  void theLongestPostIsTakenWithAllItsCharactersEscaped() {
    String escaped = "\\ud83c\\udf0a";
    Talker ada = server.signIn("ada", "🌊".repeat(64));

    JsonNode answer =
        ada.request(
            "'type':'post','room':'%s','key':'%1$s','text':'%s','data':'%s'"
                .formatted(escaped.repeat(64), escaped.repeat(4000), escaped.repeat(1249)));

    assertThat(type(answer)).isEqualTo("accepted");
    assertThat(ada.hear("🌊".repeat(4000)).path("data").asString()).isEqualTo("🌊".repeat(1249));
  }

  /** The head of the response to a handshake in which one part is replaced. */
  private static String handshake(String part, String replacement) throws IOException {
    try (var socket = new Socket(server.uri().getHost(), server.uri().getPort())) {
      socket.setSoTimeout((int) Talker.PATIENCE.toMillis());
      socket.getOutputStream().write(HANDSHAKE.replace(part, replacement).getBytes(UTF_8));
      var response = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      return response.lines().takeWhile(line -> !line.isEmpty()).collect(joining("\n"));
    }
  }
}
