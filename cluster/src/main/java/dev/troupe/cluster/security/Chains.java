package dev.troupe.cluster.security;

import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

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

  private static boolean standForOneKey(X509Certificate one, X509Certificate other) {
    return one.getSubjectX500Principal().equals(other.getSubjectX500Principal())
        && one.getPublicKey().equals(other.getPublicKey());
  }

  /** Its names do not tell, since a link to an authority's new key has the same. */
  private static boolean isRoot(X509Certificate certificate) {
    try {
      certificate.verify(certificate.getPublicKey());
      return true;
    } catch (GeneralSecurityException _) {
      return false;
    }
  }
}
