package dev.troupe.cluster.security;

import dev.troupe.cluster.text.TextFile;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import org.bouncycastle.asn1.cms.ContentInfo;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.X509TrustedCertificateBlock;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;

/** Certificates and keys in PEM files. Errors name the file. */
public final class Pem {
  private static final Pattern BOUNDARY = Pattern.compile("-----(BEGIN|END) [^-\n]*-----");
  private static final Pattern TRACE_OF_A_BOUNDARY = Pattern.compile("- ?(BEGIN|END) ");

  private Pem() {}

  /** The certificates in a file, in its order; at least one. */
  public static List<X509Certificate> readCertificates(Path file) throws IOException {
    var certificates = new ArrayList<X509Certificate>();
    for (Object entry : read(file)) {
      if (entry instanceof X509CertificateHolder holder) {
        try {
          certificates.add(new JcaX509CertificateConverter().getCertificate(holder));
        } catch (CertificateException failure) {
          throw new IOException(file + " holds a damaged certificate", failure);
        }
      } else if (entry instanceof X509TrustedCertificateBlock || entry instanceof ContentInfo) {
        throw new IOException(
            file + " holds certificates in another form. Convert them to 'BEGIN CERTIFICATE'");
      }
    }
    if (certificates.isEmpty()) {
      throw new IOException(file + " holds no certificate in PEM format");
    }
    return certificates;
  }

  /** The first private key in a file: PKCS #8, or OpenSSL's older forms for RSA and EC. */
  public static PrivateKey readKey(Path file) throws IOException {
    for (Object entry : read(file)) {
      if ((entry instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : entry)
          instanceof PrivateKeyInfo key) {
        return new JcaPEMKeyConverter().getPrivateKey(key);
      }
    }
    throw new IOException(file + " holds no private key in PEM format, or only an encrypted one");
  }

  private static List<Object> read(Path file) throws IOException {
    try {
      return parse(TextFile.read(file));
    } catch (NoSuchFileException failure) {
      throw new IOException(file + " does not exist; 'troupe init' makes certificates", failure);
    } catch (AccessDeniedException failure) {
      throw new IOException(file + " may not be read by this user", failure);
    } catch (IOException | RuntimeException failure) {
      throw new IOException(file + " cannot be read as PEM: " + failure.getMessage(), failure);
    }
  }

  /** The parser takes whatever is not a boundary at the start of a line for a comment. */
  private static List<Object> parse(String text) throws IOException {
    var entries = new ArrayList<Object>();
    try (var parser =
        new PEMParser(new StringReader(BOUNDARY.matcher(text).replaceAll("\n$0\n")))) {
      for (Object entry = parser.readObject(); entry != null; entry = parser.readObject()) {
        entries.add(entry);
      }
    }
    if (TRACE_OF_A_BOUNDARY.matcher(text).results().count() != 2L * entries.size()) {
      throw new IOException("a BEGIN or END line is damaged or missing");
    }
    return entries;
  }

  /** Never replaces a file. */
  static void writeCertificate(Path file, byte[] encoded) throws IOException {
    Files.writeString(Files.createFile(file), armor("CERTIFICATE", encoded));
  }

  /** Never replaces a file. Only its owner may read the new one. */
  static void writeKey(Path file, PrivateKey key) throws IOException {
    if (file.getFileSystem().supportedFileAttributeViews().contains("posix")) {
      Files.createFile(
          file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    } else {
      Files.createFile(file);
    }
    Files.writeString(file, armor("PRIVATE KEY", key.getEncoded()));
  }

  private static String armor(String label, byte[] encoded) {
    String text = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(encoded);
    return "-----BEGIN " + label + "-----\n" + text + "\n-----END " + label + "-----\n";
  }
}
