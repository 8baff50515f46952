package dev.troupe.tidewire.gateway;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.BadJWTException;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.Naming;
import java.net.URI;
import java.nio.file.Path;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the JWTs that clients sign in with. They are signed with a shared secret, which this can
 * do too, or by an identity provider.
 */
public final class Tokens {
  /** The {@code aud} that a token must have, if it has any. */
  public static final String DEFAULT_AUDIENCE = "tidewire";

  /** The claim that names the user. */
  public static final String DEFAULT_USER_CLAIM = "sub";

  private static final Logger LOG = LoggerFactory.getLogger(Tokens.class);

  /** The signer's clock may be so far ahead, and a token is often used as soon as it is made. */
  private static final int LEEWAY_SECONDS = 60;

  private static final int BYTES_OF_A_CHECK = 2 << 10;
  private static final Duration LOG_EVERY = Duration.ofSeconds(10);

  /**
   * Leave to act as a user.
   *
   * @param expiry in seconds since 1970
   */
  record Grant(String user, double expiry) {}

  /** Why a token is not accepted. It quotes nothing that a stranger can choose. */
  static final class Refused extends Exception {
    /** Whether the token could not be judged, and may be good. */
    final boolean isUndecided;

    private Refused(String why) {
      this(why, false);
    }

    private Refused(String why, boolean isUndecided) {
      super(why, null, false, false);
      this.isUndecided = isUndecided;
    }
  }

  private final Issuer issuer;
  private final String audience;
  private final String userClaim;
  private final DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();
  private final AtomicLong loggedAt = new AtomicLong(System.nanoTime() - LOG_EVERY.toNanos());

  /** The ids of keys that have signed a good token. Their tokens seldom wait for the provider. */
  private final Set<String> provenKeys = ConcurrentHashMap.newKeySet();

  private final Semaphore roomForProvenKeys;
  private final Semaphore roomForOtherKeys;

  private Tokens(Issuer issuer, String audience, String userClaim) {
    this(issuer, audience, userClaim, Limits.SIGN_IN_BYTES);
  }

  private Tokens(Issuer issuer, String audience, String userClaim, int waitingBytes) {
    roomForProvenKeys = new Semaphore(waitingBytes);
    roomForOtherKeys = new Semaphore(waitingBytes);
    this.issuer = issuer;
    this.audience = audience;
    this.userClaim = userClaim;
    processor.setJWSTypeVerifier(
        new DefaultJOSEObjectTypeVerifier<>(
            JOSEObjectType.JWT,
            new JOSEObjectType("application/jwt"),
            new JOSEObjectType("at+jwt"),
            new JOSEObjectType("application/at+jwt"),
            null));
    issuer.configure(processor, audience);
  }

  /**
   * Tokens under HS256. The secret is the file's text, without the white space around it.
   *
   * @throws IllegalArgumentException if it cannot be read, or is too short
   */
  public static Tokens fromFile(Path file) {
    return new Tokens(
        new Issuer.Secret(SecretFile.read(file)), DEFAULT_AUDIENCE, DEFAULT_USER_CLAIM);
  }

  /**
   * Tokens of an identity provider, whose keys are fetched when they are needed.
   *
   * @param keySet where it publishes them: its {@code jwks_uri}
   * @param name the {@code iss} of its tokens
   * @throws IllegalArgumentException unless the address is HTTPS, or HTTP on this machine
   */
  public static Tokens fromProvider(URI keySet, String name) {
    return new Tokens(
        new Issuer.Provider(name, ProviderKeys.at(keySet)), DEFAULT_AUDIENCE, DEFAULT_USER_CLAIM);
  }

  /** The same, with another bound on the tokens that wait for keys. Call it last. */
  Tokens withWaitingBytes(int bytes) {
    return new Tokens(issuer, audience, userClaim, bytes);
  }

  /** The same, for a server that tokens know by another {@code aud}. */
  public Tokens withAudience(String audience) {
    return new Tokens(issuer, audience, userClaim);
  }

  /**
   * The same, with the user's name in another claim. Users must not be able to choose its value.
   */
  public Tokens withUserClaim(String userClaim) {
    return new Tokens(issuer, audience, userClaim);
  }

  /**
   * A token with which to sign in as {@code user}, for so long.
   *
   * @throws IllegalArgumentException unless the user {@link Chat#isName is a name}
   * @throws IllegalStateException if tokens come from an identity provider
   */
  public String sign(String user, Duration life) {
    if (!(issuer instanceof Issuer.Secret(byte[] secret))) {
      throw new IllegalStateException("Only the identity provider can sign these tokens");
    }
    if (!isName(user)) {
      throw new IllegalArgumentException(
          "A name has 1 to "
              + Chat.MAX_NAME_LENGTH
              + " characters and no control characters, and is not . or ..");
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
   * Whether a check can take long: a provider's keys may have to be fetched, and are slow to use.
   */
  boolean mayBlock() {
    return issuer instanceof Issuer.Provider;
  }

  /**
   * What a token allows.
   *
   * @throws Refused unless it is signed by the issuer, meant for this audience, and valid now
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
      verify(token, text.length());
      return Objects.requireNonNull(token.getPayload().toJSONObject());
    } catch (BadJWTException wrongClaim) { // Claims are looked at after the signature.
      throw new Refused(
          "it is not for this server's --audience and --issuer: " + wrongClaim.getMessage());
    } catch (KeySourceException _) {
      throw new Refused("the identity provider's keys cannot be fetched just now", true);
    } catch (BadJOSEException | JOSEException _) {
      throw new Refused("its type, algorithm, key or signature is not one that this server trusts");
    } catch (ParseException | RuntimeException _) { // The parser has more than one way to say so.
      throw new Refused("it is not a well-formed, signed JWT");
    }
  }

  /** A check may wait for the provider long after its connection has closed. */
  private void verify(SignedJWT token, int length) throws Refused, BadJOSEException, JOSEException {
    if (!mayBlock()) {
      processor.process(token, null);
      return;
    }
    String key = String.valueOf(token.getHeader().getKeyID());
    Semaphore room = provenKeys.contains(key) ? roomForProvenKeys : roomForOtherKeys;
    int bytes = length + BYTES_OF_A_CHECK;
    if (!room.tryAcquire(bytes)) {
      throw new Refused("too many tokens wait for the identity provider's keys", true);
    }
    try {
      processor.process(token, null);
      provenKeys.add(key);
    } finally {
      room.release(bytes);
    }
  }

  /**
   * Reads the user and the times. The library would spell a large number as a rounded text, and
   * overflow with a time that is far off.
   */
  private Grant grant(Map<String, Object> claims) throws Refused {
    Object subject = claims.get(userClaim);
    if (!(subject instanceof String || subject instanceof Long) || !isName(subject.toString())) {
      throw new Refused("its '" + userClaim + "' is not a user's name, as a string");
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

  /** In seconds since 1970. */
  static double now() {
    return System.currentTimeMillis() / 1000.0;
  }

  private static boolean isName(String user) {
    return Chat.isName(user) && Naming.fitsAPath(user) && Inbound.isUnicode(user);
  }
}
