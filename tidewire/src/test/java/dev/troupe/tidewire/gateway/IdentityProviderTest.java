package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static dev.troupe.tidewire.gateway.Talker.type;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import dev.troupe.tidewire.chat.Hooks;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdentityProviderTest {
  private static final String ISSUER = "'iss':'" + MockProvider.NAME + "'";
  private static final String GOOD =
      ISSUER + ",'aud':'chat','sub':'u1','email':'ada@example.com','exp':99999999999";

  private RSAKey rsa;
  private MockProvider provider;
  private Tokens tokens;

  @BeforeEach
  void start() throws Exception {
    rsa = new RSAKeyGenerator(2048).keyID("first").generate();
    provider = new MockProvider(rsa);
    tokens = Tokens.fromProvider(provider.keySet(), MockProvider.NAME).withAudience("chat");
  }

  @AfterEach
  void stop() {
    provider.close();
  }

  @Test
  void keysAreFetchedOnceAndAgainWhenTheyAreRotated() throws Exception {
    JWK next = new ECKeyGenerator(Curve.P_256).keyID("next").generate();

    assertThat(tokens.check(token(rsa, GOOD)).user()).isEqualTo("u1");
    assertThat(tokens.withUserClaim("email").check(MockProvider.sign(rsa, "at+jwt", GOOD)).user())
        .isEqualTo("ada@example.com");
    assertThat(provider.fetches).hasValue(1);

    provider.keys = List.of(next);
    assertThat(tokens.check(token(next, GOOD)).user()).isEqualTo("u1");
    assertThatThrownBy(() -> tokens.check(token(rsa, GOOD))).isInstanceOf(Tokens.Refused.class);
  }

  /** W1882. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'kty':'EC','crv':'BP-256','use':'enc','kid':'odd','x':'AQ','y':'AQ'}",
        "{'kty':'EC','crv':'P-256','kid':'odd','x':'AQ','y':'AQ'}",
        "{'kty':'RSA','kid':'odd','e':'AQAB'}",
        "{'kty':'RSA','kid':'odd','e':'AQAB','n':'AQAB'}",
        "{'kty':'AKP','kid':'odd'}",
        "{'kid':'odd'}"
      })
  void aKeyThatCannotBeUsedIsSkippedAndNamed(String odd) throws Exception {
    provider.oddKeys = odd.replace('\'', '"') + ",null,7,";

    assertThat(tokens.check(token(rsa, GOOD)).user()).isEqualTo("u1");
    assertThat(UsableKeys.in("{\"keys\":[" + provider.oddKeys + rsa.toPublicJWK() + "]}").skipped())
        .map(it -> it.substring(0, it.indexOf(" (")))
        .containsExactly("'odd'", "number 2", "number 3");
  }

  /** W1886. */
  @Test
  void aHostThatJavaCannotCallIsExplained() {
    var address = URI.create("https://stack_login_1:8443/keys");

    assertThatThrownBy(() -> Tokens.fromProvider(address, "x")).hasMessageContaining("the '_'");
    assertThatThrownBy(() -> new WebhookCalls(address, new byte[32]))
        .hasMessageContaining("the '_'");
  }

  @Test
  void aTokenMustBeFromThisIssuerForThisAudienceAndValidNow() throws Exception {
    for (String claims :
        List.of(
            GOOD.replace("login", "other"),
            GOOD.replace("'iss'", "'x'"),
            GOOD.replace("'chat'", "'billing'"),
            GOOD.replace("'aud'", "'x'"),
            GOOD.replace("'sub'", "'x'"),
            GOOD.replace("'exp'", "'x'"),
            GOOD.replace("99999999999", "1"))) {
      assertIsRefusedForGood(token(rsa, claims));
    }
  }

  @Test
  void onlyTheProvidersOwnSignatureOnASignInCounts() throws Exception {
    var underThePublicKey = new MACSigner(rsa.toPublicKey().getEncoded());

    assertIsRefusedForGood(token(new RSAKeyGenerator(2048).keyID("first").generate(), GOOD));
    assertIsRefusedForGood(
        MockProvider.sign(new JWSHeader(JWSAlgorithm.HS256), underThePublicKey, GOOD));
    assertIsRefusedForGood(MockProvider.sign(rsa, "logout+jwt", GOOD));
  }

  @Test
  void theLastKeysServeWhileTheProviderIsDown() throws Exception {
    String unknown = token(new ECKeyGenerator(Curve.P_256).keyID("unknown").generate(), GOOD);
    tokens.check(token(rsa, GOOD));
    provider.isDown = true;

    for (int i = 0; i < 1000; i++) {
      assertThatThrownBy(() -> tokens.check(unknown)).isInstanceOf(Tokens.Refused.class);
    }

    assertThat(tokens.check(token(rsa, GOOD)).user()).isEqualTo("u1");
    assertThat(provider.fetches).hasValueBetween(2, 100);
  }

  /** W2572. Every check that finds the cache outdated waits for that fetch. */
  @Test
  void anAnswerThatNeverEndsCountsAsAnOutage() throws Exception {
    String unknown = token(new ECKeyGenerator(Curve.P_256).keyID("unknown").generate(), GOOD);
    tokens.check(token(rsa, GOOD));
    provider.trickles = true;

    assertThat(CompletableFuture.supplyAsync(() -> catchThrowable(() -> tokens.check(unknown))))
        .succeedsWithin(Duration.ofSeconds(20))
        .isInstanceOfSatisfying(Tokens.Refused.class, it -> assertThat(it.isUndecided).isTrue());
    assertThat(tokens.check(token(rsa, GOOD)).user()).isEqualTo("u1");
  }

  /** W788. */
  @Test
  void aKeyThatCannotBeLookedUpMayBeGood() throws Exception {
    String fresh = token(new ECKeyGenerator(Curve.P_256).keyID("next").generate(), GOOD);
    tokens.check(token(rsa, GOOD));
    provider.isDown = true;

    assertThatThrownBy(() -> tokens.check(fresh))
        .isInstanceOfSatisfying(Tokens.Refused.class, it -> assertThat(it.isUndecided).isTrue());
  }

  /** W781. */
  @Test
  void tokensThatWaitForTheProviderAreBoundedAndLeaveRoomForKnownKeys() throws Exception {
    JWK unknown = new ECKeyGenerator(Curve.P_256).keyID("unknown").generate();
    tokens = tokens.withWaitingBytes(Limits.MAX_MESSAGE_BYTES);
    String huge = token(unknown, "'x':'" + "x".repeat(Limits.MAX_MESSAGE_BYTES / 2) + "'");
    tokens.check(token(rsa, GOOD));
    provider.gate = new CompletableFuture<>();

    Thread.startVirtualThread(new FutureTask<>(() -> tokens.check(huge)));
    await().atMost(PATIENCE).until(() -> provider.fetches.get() == 2);

    assertThatThrownBy(() -> tokens.check(huge)).hasMessageContaining("too many tokens wait");
    assertThat(tokens.check(token(rsa, GOOD)).user()).isEqualTo("u1");
  }

  @Test
  void keysAreNotFetchedInTheClear() {
    assertThatThrownBy(() -> Tokens.fromProvider(URI.create("http://login.example/keys"), "x"))
        .hasMessageContaining("https://");
  }

  @Test
  void theRestOfASignInWaitsForTheKeysAndOtherClientsDoNot() throws Exception {
    try (var server = LoneServer.start(tokens, Hooks.none())) {
      String token = token(rsa, GOOD);
      server.server().chat().enroll("u1", "hall").join();
      Talker other = Talker.connect(server.uri());
      other.request("'type':'ping'");
      provider.gate = new CompletableFuture<>();

      Talker ada = Talker.connect(server.uri());
      ada.send(Map.of("type", "sign_in", "token", token, "left", Map.of(), "more", true));
      ada.send(
          Map.of(
              "type",
              "sign_in",
              "token",
              token,
              "positions",
              Map.of("hall", "0123456789abcdef-1")));
      await().atMost(PATIENCE).until(() -> provider.fetches.get() == 1);
      assertThat(type(other.request("'type':'ping'"))).isEqualTo("error");
      provider.gate.complete(true);

      assertThat(ada.first("gap").path("lost").asBoolean()).isTrue();
      assertThat(type(ada.request("'type':'refresh','token':'" + token + "'"))).isEqualTo("done");
      assertThat(Talker.connect(server.uri()).offer(token(rsa, ISSUER)).closeCode())
          .isEqualTo(4001);
    }
  }

  @Test
  void aNodeWithoutKeysSendsClientsElsewhere() throws Exception {
    provider.isDown = true;
    try (var server = LoneServer.start(tokens, Hooks.none())) {
      assertThat(Talker.connect(server.uri()).offer(token(rsa, GOOD)).closeCode()).isEqualTo(1013);

      provider.isDown = false;
      Talker.connect(server.uri()).offer(token(rsa, GOOD)).first("signed_in");
    }
  }

  private void assertIsRefusedForGood(String token) {
    assertThatThrownBy(() -> tokens.check(token))
        .isInstanceOfSatisfying(Tokens.Refused.class, it -> assertThat(it.isUndecided).isFalse());
  }

  private static String token(JWK key, String claims) throws JOSEException {
    return MockProvider.sign(key, "JWT", claims);
  }
}
