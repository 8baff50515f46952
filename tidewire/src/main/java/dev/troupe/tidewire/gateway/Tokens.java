package dev.troupe.tidewire.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.MACVerifier;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.troupe.tidewire.chat.Chat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Signs and checks the tokens that clients sign in with: JWTs under HS256 and a shared secret. */
public final class Tokens {
  private static final Logger LOG = LoggerFactory.getLogger(Tokens.class);
  private static final int MIN_SECRET_BYTES = 32;
  private static final String ADVICE =
      "Make one with: umask 077; head -c 32 /dev/urandom | base64 > ";

  private final byte[] secret;

  private Tokens(byte[] secret) {
    this.secret = secret;
  }

  /**
   * The secret is the file's text, without the white space around it.
   *
   * @throws IllegalArgumentException if it cannot be read, or is too short
   */
  public static Tokens fromFile(Path file) {
    byte[] secret;
    try {
      secret = Files.readString(file).strip().getBytes(UTF_8);
    } catch (IOException _) {
      throw new IllegalArgumentException(
          "Cannot read a secret from " + file + ". " + ADVICE + file);
    }
    if (secret.length < MIN_SECRET_BYTES) {
      throw new IllegalArgumentException(
          "A secret has at least " + MIN_SECRET_BYTES + " characters. " + ADVICE + file);
    }
    keepFromOthers(file);
    return new Tokens(secret);
  }

  /** Whoever reads the secret can sign in as anybody. Sharing it with a group may be intended. */
  private static void keepFromOthers(Path file) {
    try {
      var permissions = Files.getPosixFilePermissions(file);
      if (permissions.contains(PosixFilePermission.OTHERS_READ)) {
        LOG.warn("Every user of this machine could read {}, so it is made its owner's alone", file);
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
      }
    } catch (IOException denied) {
      LOG.warn("That has failed ({}). Run: chmod 600 {}", denied.toString(), file);
    } catch (UnsupportedOperationException _) {
      // This file system has no such permissions.
    }
  }

  /**
   * A token with which to sign in as {@code user}, for so long.
   *
   * @throws IllegalArgumentException unless the user {@link Chat#isName is a name}
   */
  public String sign(String user, Duration life) {
    if (!isName(user)) {
      throw new IllegalArgumentException(
          "A name has 1 to " + Chat.MAX_NAME_LENGTH + " characters and no control characters");
    }
    var expiry = Date.from(Instant.now().plus(life));
    var claims = new JWTClaimsSet.Builder().subject(user).expirationTime(expiry).build();
    var token = new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), claims);
    try {
      token.sign(new MACSigner(secret));
    } catch (JOSEException failure) {
      throw new IllegalStateException("Cannot sign a token", failure);
    }
    return token.serialize();
  }

  /** Whose token it is, if it is ours and is valid now. */
  Optional<String> userOf(String text) {
    try {
      SignedJWT token = SignedJWT.parse(text);
      if (!token.verify(new MACVerifier(secret))) {
        return Optional.empty();
      }
      return Optional.ofNullable(token.getJWTClaimsSet().getSubject())
          .filter(user -> isName(user) && isDue(token.getPayload().toJSONObject()));
    } catch (ParseException | JOSEException | RuntimeException _) {
      return Optional.empty(); // The parser has more than one way to say that it is no token.
    }
  }

  private static boolean isName(String user) {
    return Chat.isName(user) && Inbound.isUnicode(user);
  }

  /** The library's own dates are milliseconds in a long, where a time that is far off overflows. */
  private static boolean isDue(Map<String, Object> claims) {
    double now = System.currentTimeMillis() / 1000.0;
    boolean isEarly = claims.get("nbf") instanceof Number from && now < from.doubleValue();
    return !isEarly && claims.get("exp") instanceof Number until && now < until.doubleValue();
  }
}
