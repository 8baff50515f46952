package dev.troupe.tidewire.command;

import dev.troupe.tidewire.gateway.Tokens;
import java.net.URI;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Whose tokens a server takes. */
final class TokenOptions {
  @Mixin final SecretOption secret = new SecretOption();

  @Option(
      names = "--jwks",
      paramLabel = "URL",
      description =
          "Takes the tokens of the identity provider whose keys are here, and none that the secret signs.")
  @Nullable URI keySet;

  @Option(
      names = "--issuer",
      paramLabel = "ISS",
      description = "The 'iss' of that provider's tokens.")
  @Nullable String issuer;

  @Option(
      names = "--audience",
      paramLabel = "NAME",
      description = "What a token's 'aud' must name. Default: ${DEFAULT-VALUE}.")
  String audience = Tokens.DEFAULT_AUDIENCE;

  @Option(
      names = "--user-claim",
      paramLabel = "CLAIM",
      description = "The claim that names the user. Default: ${DEFAULT-VALUE}.")
  String userClaim = Tokens.DEFAULT_USER_CLAIM;

  Tokens tokens() {
    if ((keySet == null) != (issuer == null)) {
      throw new IllegalArgumentException(
          "Give both --jwks and --issuer: the 'jwks_uri' and the 'issuer' in the provider's /.well-known/openid-configuration");
    }
    Tokens tokens =
        keySet != null && issuer != null ? Tokens.fromProvider(keySet, issuer) : secret.tokens();
    return tokens.withAudience(audience).withUserClaim(userClaim);
  }
}
