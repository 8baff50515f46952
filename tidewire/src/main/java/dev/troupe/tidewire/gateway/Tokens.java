package dev.troupe.tidewire.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.MACVerifier;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.troupe.cluster.text.TextFile;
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
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Signs and checks the tokens that clients sign in with: JWTs under HS256 and a shared secret. */
public final class Tokens {
  /** The {@code aud} that a token must have, if it has any. */
  public static final String DEFAULT_AUDIENCE = "tidewire";

  private static final Logger LOG = LoggerFactory.getLogger(Tokens.class);
  private static final int MIN_SECRET_BYTES = 32;
  private static final String ADVICE =
      "Make one with: umask 077; head -c 32 /dev/urandom | base64 > ";

  /** The signer's clock may be so far ahead, and a token is often used as soon as it is made. */
  private static final int LEEWAY_SECONDS = 60;

  private static final Duration LOG_EVERY = Duration.ofSeconds(10);

  /**
   * Leave to act as a user.
   *
   * @param expiry in seconds since 1970
   */
  record Grant(String user, double expiry) {
    boolean hasExpired() {
      return now() >= expiry;
    }
  }

  /** Why a token is not accepted. It quotes nothing from the token. */
  static final class Refused extends Exception {
    private Refused(String why) {
      super(why, null, false, false);
    }
  }

  private final byte[] secret;
  private final String audience;
  private final AtomicLong loggedAt = new AtomicLong(System.nanoTime() - LOG_EVERY.toNanos());

  private Tokens(byte[] secret, String audience) {
    this.secret = secret;
    this.audience = audience;
  }

  /** The same secret, for a server that tokens know by another {@code aud}. */
  public Tokens withAudience(String audience) {
    return new Tokens(secret, audience);
  }

  /**
   * The secret is the file's text, without the white space around it.
   *
   * @throws IllegalArgumentException if it cannot be read, or is too short
   */
  public static Tokens fromFile(Path file) {
    byte[] secret;
    try {
      secret = TextFile.read(file).strip().getBytes(UTF_8);
    } catch (IOException failure) {
      throw new IllegalArgumentException(
          "Cannot read a secret (" + failure + "). " + ADVICE + file, failure);
    }
    if (secret.length < MIN_SECRET_BYTES) {
      throw new IllegalArgumentException(
          "A secret has at least " + MIN_SECRET_BYTES + " characters. " + ADVICE + file);
    }
    keepFromOthers(file);
    return new Tokens(secret, DEFAULT_AUDIENCE);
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

  /**
   * What a token allows.
   *
   * @throws Refused unless it is signed with the secret, meant for this audience, and valid now
   */
  Grant check(String text) throws Refused {
    try {
      return grant(verifiedClaims(text));
    } catch (Refused refusal) {
      log(refusal);
      throw refusal;
    }
  }

  private Map<String, Object> verifiedClaims(String text) throws Refused {
    try {
      SignedJWT token = SignedJWT.parse(text);
      if (!token.verify(new MACVerifier(secret))) {
        throw new Refused("it is not signed with the secret");
      }
      return Objects.requireNonNull(token.getPayload().toJSONObject());
    } catch (ParseException | JOSEException | RuntimeException _) {
      // The parser has more than one way to say so.
      throw new Refused("it is not a JWT under HS256");
    }
  }

  /**
   * Checks the claims of RFC 7519, section 4.1. The library's own getters would spell a large
   * number as a rounded text, and overflow with a time that is far off.
   */
  private Grant grant(Map<String, Object> claims) throws Refused {
    Object subject = claims.get("sub");
    if (!(subject instanceof String || subject instanceof Long) || !isName(subject.toString())) {
      throw new Refused("its 'sub' is not a user's name, as a string");
    }
    Object intended = claims.get("aud");
    if (intended != null
        && !(intended instanceof List<?> all ? all : List.of(intended)).contains(audience)) {
      throw new Refused("its 'aud' is not '" + audience + "', which 'serve --audience' sets");
    }
    if (claims.get("nbf") instanceof Object from
        && !(from instanceof Number time && time.doubleValue() <= now() + LEEWAY_SECONDS)) {
      throw new Refused("its 'nbf' is not a time that has come");
    }
    if (!(claims.get("exp") instanceof Number until && now() < until.doubleValue())) {
      throw new Refused("its 'exp' is missing or has passed");
    }
    return new Grant(subject.toString(), until.doubleValue());
  }

  /** Anybody can send tokens, so only a sample is logged. */
  private void log(Refused refusal) {
    long last = loggedAt.get();
    long now = System.nanoTime();
    if (now - last >= LOG_EVERY.toNanos() && loggedAt.compareAndSet(last, now)) {
      LOG.info("A token was refused, since {}", refusal.getMessage());
    }
  }

  private static double now() {
    return System.currentTimeMillis() / 1000.0;
  }

  private static boolean isName(String user) {
    return Chat.isName(user) && Inbound.isUnicode(user);
  }
}
