package dev.troupe.cluster.security;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.SignatureException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * A cluster's own authority, kept in a folder as {@code ca.pem} and {@code ca.key}. Nodes need the
 * first; the second makes new nodes, and belongs somewhere safe. No file is ever replaced.
 */
public final class CertificateAuthority {
  private static final String CERTIFICATE_FILE = "ca.pem";
  private static final String KEY_FILE = "ca.key";
  private static final Duration LIFETIME = Duration.ofDays(3_653);
  private static final Duration CLOCK_SKEW = Duration.ofDays(1);

  private final Path certificateFile;
  private final X509Certificate certificate;
  private final PrivateKey key;

  private CertificateAuthority(Path folder) throws IOException {
    certificateFile = folder.resolve(CERTIFICATE_FILE);
    certificate = Pem.readCertificates(certificateFile).getFirst();
    if (certificate.getBasicConstraints() < 0) {
      throw new IOException(
          certificateFile
              + " is not an authority's certificate, so no node would trust what it signs");
    }
    key = Pem.readKey(folder.resolve(KEY_FILE));
  }

  /** Makes a new authority, valid for ten years. */
  public static CertificateAuthority create(Path folder, String cluster) throws IOException {
    requireAbsent(folder.resolve(CERTIFICATE_FILE), folder.resolve(KEY_FILE));
    try {
      KeyPair keys = newKeys();
      X500Name name = name("Troupe cluster " + cluster);
      var draft =
          draft(name, name, keys, Instant.now().plus(LIFETIME))
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      Files.createDirectories(folder);
      Pem.writeKey(folder.resolve(KEY_FILE), keys.getPrivate());
      Pem.writeCertificate(folder.resolve(CERTIFICATE_FILE), sign(draft, keys.getPrivate()));
    } catch (GeneralSecurityException | OperatorCreationException failure) {
      throw new IOException("cannot make a certificate authority: " + failure, failure);
    }
    return open(folder);
  }

  /** The authority that {@link #create} left in a folder. */
  public static CertificateAuthority open(Path folder) throws IOException {
    return new CertificateAuthority(folder);
  }

  /** Writes {@code NODE.pem} and {@code NODE.key} to a folder, valid as long as the authority. */
  public Security.MutualTls issue(String node, Path folder) throws IOException {
    var files =
        new Security.MutualTls(
            certificateFile, folder.resolve(node + ".pem"), folder.resolve(node + ".key"));
    requireAbsent(files.certificate(), files.key());
    try {
      KeyPair keys = newKeys();
      var issuer = X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded());
      var purposes =
          new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
      var draft =
          draft(issuer, name(node), keys, certificate.getNotAfter().toInstant())
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils()
                      .createAuthorityKeyIdentifier(certificate.getPublicKey()));
      byte[] signed = sign(draft, key);
      CertificateFactory.getInstance("X.509")
          .generateCertificate(new ByteArrayInputStream(signed))
          .verify(certificate.getPublicKey());
      Files.createDirectories(folder);
      Pem.writeKey(files.key(), keys.getPrivate());
      Pem.writeCertificate(files.certificate(), signed);
    } catch (SignatureException mismatch) {
      throw new IOException(KEY_FILE + " is not the key of " + certificateFile, mismatch);
    } catch (GeneralSecurityException | OperatorCreationException failure) {
      throw new IOException("cannot make a certificate for " + node + ": " + failure, failure);
    }
    return files;
  }

  private static X509v3CertificateBuilder draft(
      X500Name issuer, X500Name subject, KeyPair keys, Instant expiry)
      throws GeneralSecurityException, IOException {
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, new SecureRandom()),
            Date.from(Instant.now().minus(CLOCK_SKEW)),
            Date.from(expiry),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static byte[] sign(X509v3CertificateBuilder draft, PrivateKey key)
      throws OperatorCreationException, IOException {
    return draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)).getEncoded();
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    var generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X500Name name(String text) {
    // X.509 allows a common name 64 characters, and nothing relies on it.
    String common = text.substring(0, Math.min(text.length(), 64));
    return new X500NameBuilder().addRDN(BCStyle.CN, common).build();
  }

  private static void requireAbsent(Path... files) throws IOException {
    for (Path file : files) {
      if (Files.exists(file)) {
        throw new IOException(file + " already exists; remove it, or choose another folder");
      }
    }
  }
}
