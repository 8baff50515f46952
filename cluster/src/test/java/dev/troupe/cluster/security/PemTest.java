package dev.troupe.cluster.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** D54. No part of a bundle is dropped in silence. */
class PemTest {
  @TempDir Path folder;
  private String old;
  private String fresh;

  @BeforeEach
  void makeTwoAuthorities() throws IOException {
    old = authority("old");
    fresh = authority("fresh");
  }

  @Test
  void aBundleIsWholeHoweverItWasJoined() throws IOException {
    var both = Pem.readCertificates(bundle(old + fresh));
    assertThat(both).hasSize(2);

    for (String text :
        List.of(
            old.strip() + fresh.strip(),
            "\uFEFF" + old + "\uFEFF" + fresh,
            (old + fresh).replace("\n", "\r\n"),
            "# the old one\n" + old + "subject=CN = fresh\n" + fresh.indent(2))) {
      assertThat(Pem.readCertificates(bundle(text))).as(text).isEqualTo(both);
    }
  }

  @Test
  void aBundleWithAPartThatCannotBeUsedIsRefused() throws IOException {
    for (String part :
        List.of(
            fresh.substring(1),
            fresh.substring(fresh.indexOf('\n')),
            fresh.substring(0, fresh.indexOf("-----END")),
            fresh.replace("CERTIFICATE", "TRUSTED CERTIFICATE"))) {
      Path file = bundle(old + part);

      assertThatIOException()
          .as(part)
          .isThrownBy(() -> Pem.readCertificates(file))
          .withMessageContaining(file.toString());
    }
  }

  private String authority(String name) throws IOException {
    CertificateAuthority.create(folder.resolve(name), name);
    return Files.readString(folder.resolve(name).resolve("ca.pem"));
  }

  private Path bundle(String text) throws IOException {
    return Files.writeString(folder.resolve("bundle.pem"), text);
  }
}
