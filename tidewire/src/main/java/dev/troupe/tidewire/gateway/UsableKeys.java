package dev.troupe.tidewire.gateway;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.util.JSONObjectUtils;
import java.io.IOException;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The keys of a provider's set that can check a signature here. RFC 7517 advises to pass over the
 * others, but the library refuses the whole set for most of them.
 *
 * @param skipped each of the others, with its fault
 */
record UsableKeys(JWKSet keys, List<String> skipped) {
  private static final Set<Curve> CURVES = Set.of(Curve.P_256, Curve.P_384, Curve.P_521);

  static UsableKeys in(String json) throws IOException {
    var keys = new ArrayList<JWK>();
    var skipped = new ArrayList<String>();
    for (Object entry : entriesOf(json)) {
      String name =
          entry instanceof Map<?, ?> fields && fields.get("kid") instanceof String id
              ? "'" + id + "'"
              : "number " + (keys.size() + skipped.size() + 1);
      try {
        keys.add(forSignatures(entry));
      } catch (ParseException | JOSEException | RuntimeException fault) {
        skipped.add(name + " (" + fault.getMessage() + ")");
      }
    }
    return new UsableKeys(new JWKSet(keys), skipped);
  }

  private static List<?> entriesOf(String json) throws IOException {
    try {
      if (JSONObjectUtils.parse(json).get("keys") instanceof List<?> entries) {
        return entries;
      }
      throw new IOException("its answer has no array 'keys'");
    } catch (ParseException | RuntimeException failure) {
      throw new IOException("its answer is not a JSON object", failure);
    }
  }

  @SuppressWarnings("unchecked") // The names in JSON are strings.
  private static JWK forSignatures(Object entry) throws ParseException, JOSEException {
    if (!(entry instanceof Map<?, ?> fields)) {
      throw new JOSEException("it is no object");
    }
    if (fields.get("use") instanceof String use && !use.equals(KeyUse.SIGNATURE.identifier())) {
      throw new JOSEException("it is not for signatures");
    }
    JWK key = JWK.parse((Map<String, Object>) fields);
    var _ =
        switch (key) {
          case RSAKey rsa -> rsa.toPublicKey();
          case ECKey ec when CURVES.contains(ec.getCurve()) -> ec.toPublicKey();
          default -> throw new JOSEException("it is neither RSA nor on P-256, P-384 or P-521");
        };
    return key.toPublicJWK();
  }
}
