package dev.troupe.tidewire.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.MACSigner;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** W25. A token's times are seconds, which need not fit into a long once they are milliseconds. */
class TokensTest {
  private static final String SECRET = "s".repeat(32);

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
  void aTokenIsValidBetweenItsTimes(
      String from, String until, boolean isValid, @TempDir Path folder) throws Exception {
    var tokens = Tokens.fromFile(Files.writeString(folder.resolve("secret"), SECRET));
    var claims = new Payload("{\"sub\":\"ada\",\"nbf\":%s,\"exp\":%s}".formatted(from, until));
    var token = new JWSObject(new JWSHeader(JWSAlgorithm.HS256), claims);
    token.sign(new MACSigner(SECRET));

    assertThat(tokens.userOf(token.serialize()).isPresent()).isEqualTo(isValid);
  }
}
