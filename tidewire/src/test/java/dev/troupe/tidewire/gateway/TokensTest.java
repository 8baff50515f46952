package dev.troupe.tidewire.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.MACSigner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TokensTest {
  private static final String SECRET = "s".repeat(32);
  private static final String FOR_GOOD = ",'exp':99999999999";

  @TempDir Path folder;

  /** W25. Times are seconds, which need not fit into a long once they are milliseconds. */
  @ParameterizedTest
  @CsvSource({
    "0, -10000000000000000, false",
    "0, 9223372036854775807, true",
    "0, 1e30, true",
    "9223372036854775807, 99999999999, false",
    "-10000000000000000, 99999999999, true",
    "null, 99999999999, true",
    "0, 1, false",
    "0, null, false",
    "0, '\"99999999999\"', false",
    "'\"0\"', 99999999999, false"
  })
  void aTokenIsValidBetweenItsTimes(String from, String until, boolean isValid) throws Exception {
    String claims = "'sub':'ada','nbf':%s,'exp':%s".formatted(from, until);

    assertThat(userOf(tokens(SECRET), SECRET, claims).isPresent()).isEqualTo(isValid);
  }

  /** W48. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'sub':'10769150350006150715'             | 10769150350006150715
          'sub':9007199254740993                   | 9007199254740993
          'sub':10769150350006150715               |
          'sub':1.5                                |
          'sub':true                               |
          'sub':['ada']                            |
          'sub':'ada','aud':'tidewire'             | ada
          'sub':'ada','aud':['billing','tidewire'] | ada
          'sub':'ada','aud':'billing'              |
          'sub':'ada','aud':['billing',null]       |
          'sub':'ada','aud':[]                     |
          'sub':'ada','aud':7                      |
          """)
  void aTokenIsOfOneUserAndForThisServer(String claims, @Nullable String user) throws Exception {
    assertThat(userOf(tokens(SECRET), SECRET, claims + FOR_GOOD))
        .isEqualTo(Optional.ofNullable(user));
  }

  @Test
  void aServerMayBeAnotherAudience() throws Exception {
    Tokens billing = tokens(SECRET).withAudience("billing");

    assertThat(userOf(billing, SECRET, "'sub':'ada','aud':'billing'" + FOR_GOOD)).contains("ada");
    assertThat(userOf(billing, SECRET, "'sub':'ada','aud':'tidewire'" + FOR_GOOD)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"30, true", "600, false"})
  void theSignersClockMayBeALittleAhead(int seconds, boolean isValid) throws Exception {
    String claims = "'sub':'ada','nbf':" + (Instant.now().getEpochSecond() + seconds) + FOR_GOOD;

    assertThat(userOf(tokens(SECRET), SECRET, claims).isPresent()).isEqualTo(isValid);
  }

  /** W790. */
  @Test
  void aTokenOfAnotherTypeIsNoSignIn() throws Exception {
    Tokens tokens = tokens(SECRET);

    assertThat(tokens.check(ofType("JWT")).user()).isEqualTo("ada");
    assertThatThrownBy(() -> tokens.check(ofType("logout+jwt"))).isInstanceOf(Tokens.Refused.class);
  }

  private static String ofType(String type) throws JOSEException {
    var header = new JWSHeader.Builder(JWSAlgorithm.HS256).type(new JOSEObjectType(type));
    return MockProvider.sign(header.build(), new MACSigner(SECRET), "'sub':'ada'" + FOR_GOOD);
  }

  /** D54. */
  @Test
  void anEditorDoesNotChangeTheSecret() throws Exception {
    Tokens tokens = tokens("\uFEFF" + SECRET + "\r\nmore\r\n");

    assertThat(userOf(tokens, SECRET + "\nmore", "'sub':'ada'" + FOR_GOOD)).contains("ada");
  }

  private Tokens tokens(String saved) throws IOException {
    return Tokens.fromFile(Files.writeString(folder.resolve("secret"), saved));
  }

  private static Optional<String> userOf(Tokens tokens, String secret, String claims)
      throws JOSEException {
    var payload = new Payload("{" + claims.replace('\'', '"') + "}");
    var token = new JWSObject(new JWSHeader(JWSAlgorithm.HS256), payload);
    token.sign(new MACSigner(secret));
    try {
      return Optional.of(tokens.check(token.serialize()).user());
    } catch (Tokens.Refused _) {
      return Optional.empty();
    }
  }
}
