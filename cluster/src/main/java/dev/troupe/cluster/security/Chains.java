package dev.troupe.cluster.security;

import java.security.GeneralSecurityException;
import java.security.cert.Certificate;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** Tells for how long other nodes will accept a chain of certificates. */
public final class Chains {
  private Chains() {}

  /**
   * A chain ends with its first certificate to end. TLS ignores a copy of the root in it, and reads
   * it only as far as the first key that it trusts.
   */
  public static Instant expiry(List<X509Certificate> certificates, List<X509Certificate> trusted) {
    Stream<X509Certificate> issuers =
        certificates.stream()
            .skip(1)
            .takeWhile(it -> trusted.stream().noneMatch(anchor -> standForOneKey(it, anchor)))
            .filter(it -> !isRoot(it));
    return Stream.concat(Stream.of(certificates.getFirst()), issuers)
        .map(it -> it.getNotAfter().toInstant())
        .min(Instant::compareTo)
        .orElseThrow();
  }

  /** When the last of the trusted authorities ends that have signed a part of a chain. */
  public static Optional<Instant> endOfAuthority(
      List<X509Certificate> certificates, List<X509Certificate> trusted) {
    return trusted.stream()
        .filter(anchor -> certificates.stream().anyMatch(it -> isSignedBy(it, anchor)))
        .map(it -> it.getNotAfter().toInstant())
        .max(Instant::compareTo);
  }

  /**
   * Throws unless a chain is in date, and leads to an authority that is. A handshake checks no
   * authority's dates, and none at all if it resumes a session.
   */
  public static void requireInDate(Certificate[] chain, List<X509Certificate> trusted)
      throws GeneralSecurityException {
    Set<TrustAnchor> anchors =
        trusted.stream()
            .filter(it -> it.getNotAfter().toInstant().isAfter(Instant.now()))
            .map(it -> new TrustAnchor(it, null))
            .collect(Collectors.toSet());
    var rules = new PKIXBuilderParameters(anchors, null);
    rules.setRevocationEnabled(false);
    var factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(new CertPathTrustManagerParameters(rules));
    ((X509TrustManager) factory.getTrustManagers()[0])
        .checkClientTrusted(Arrays.copyOf(chain, chain.length, X509Certificate[].class), "UNKNOWN");
  }

  private static boolean standForOneKey(X509Certificate one, X509Certificate other) {
    return one.getSubjectX500Principal().equals(other.getSubjectX500Principal())
        && one.getPublicKey().equals(other.getPublicKey());
  }

  /** Its names do not tell, since a link to an authority's new key has the same. */
  private static boolean isRoot(X509Certificate certificate) {
    return isSignedBy(certificate, certificate);
  }

  private static boolean isSignedBy(X509Certificate certificate, X509Certificate issuer) {
    try {
      certificate.verify(issuer.getPublicKey());
      return true;
    } catch (GeneralSecurityException _) {
      return false;
    }
  }
}
