package dev.troupe.tidewire.gateway;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.proc.ConfigurableJWTProcessor;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import java.util.Date;
import java.util.HashSet;
import java.util.List;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** Who signs the tokens. */
sealed interface Issuer {
  /** Has the processor accept only what this issuer has signed for that audience. */
  void configure(ConfigurableJWTProcessor<SecurityContext> processor, String audience);

  /** Whoever knows the secret. That is for the chat alone, so a token need not name an audience. */
  record Secret(byte[] bytes) implements Issuer {
    @Override
    public void configure(ConfigurableJWTProcessor<SecurityContext> processor, String audience) {
      var keys = List.of(new SecretKeySpec(bytes, "HMAC"));
      var addressed = new Addressed(audience, new JWTClaimsSet.Builder().build());
      processor.setJWSKeySelector(
          (header, _) ->
              JWSAlgorithm.Family.HMAC_SHA.contains(header.getAlgorithm()) ? keys : List.of());
      processor.setJWTClaimsSetVerifier(
          (claims, context) -> {
            if (claims.getClaim("aud") != null) {
              addressed.verify(claims, context);
            }
          });
    }
  }

  /** An identity provider. It signs for other applications too, and other things than sign-ins. */
  record Provider(String name, JWKSource<SecurityContext> keys) implements Issuer {
    @Override
    public void configure(ConfigurableJWTProcessor<SecurityContext> processor, String audience) {
      var algorithms = new HashSet<>(JWSAlgorithm.Family.RSA);
      algorithms.addAll(JWSAlgorithm.Family.EC);
      processor.setJWSKeySelector(new JWSVerificationKeySelector<>(algorithms, keys));
      processor.setJWTClaimsSetVerifier(
          new Addressed(audience, new JWTClaimsSet.Builder().issuer(name).build()));
    }
  }

  /** Demands an audience and some exact claims. It leaves the times to {@link Tokens}. */
  final class Addressed extends DefaultJWTClaimsVerifier<SecurityContext> {
    Addressed(String audience, JWTClaimsSet exactly) {
      super(audience, exactly, null);
    }

    @Override
    protected @Nullable Date currentTime() {
      return null;
    }
  }
}
