package dev.troupe.cluster.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateAuthorityTest {
  @Test
  void aReopenedAuthoritySignsForMoreNodesAndKeysArePrivate(@TempDir Path folder) throws Exception {
    CertificateAuthority.create(folder, "chat");
    var files = CertificateAuthority.open(folder).issue("n1", folder.resolve("n1"));

    var certificate = Pem.readCertificates(files.certificate()).getFirst();
    certificate.verify(Pem.readCertificates(files.authority()).getFirst().getPublicKey());
    assertThat(certificate.getBasicConstraints()).as("may not sign others").isEqualTo(-1);
    for (Path key : new Path[] {files.key(), folder.resolve("ca.key")}) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(key)))
          .isEqualTo("rw-------");
    }
  }

  /** D2615. */
  @Test
  void aNodesOwnCertificateIsNoAuthority(@TempDir Path folder) throws IOException {
    var node = CertificateAuthority.create(folder, "chat").issue("n1", folder.resolve("n1"));
    Files.write(folder.resolve("ca.pem"), Files.readAllBytes(node.certificate()));
    Files.write(folder.resolve("ca.key"), Files.readAllBytes(node.key()));

    assertThatThrownBy(() -> CertificateAuthority.open(folder).issue("n2", folder.resolve("n2")))
        .hasMessageContaining("ca.pem is not an authority's certificate");
    assertThat(folder.resolve("n2")).doesNotExist();
  }

  /** D1137. */
  @Test
  void anotherAuthoritysKeyMakesNoNode(@TempDir Path folder) throws IOException {
    CertificateAuthority.create(folder, "chat");
    CertificateAuthority.create(folder.resolve("other"), "chat");
    Files.write(folder.resolve("ca.key"), Files.readAllBytes(folder.resolve("other/ca.key")));

    assertThatThrownBy(() -> CertificateAuthority.open(folder).issue("n1", folder.resolve("n1")))
        .hasMessageContaining("ca.key is not the key of");
    assertThat(folder.resolve("n1")).doesNotExist();
  }

  @Test
  void noKeyIsEverReplaced(@TempDir Path folder) throws IOException {
    var authority = CertificateAuthority.create(folder, "chat");
    String key = Files.readString(folder.resolve("ca.key"));

    assertThatThrownBy(() -> CertificateAuthority.create(folder, "chat"))
        .hasMessageContaining("already exists");
    assertThatThrownBy(() -> authority.issue("ca", folder)).hasMessageContaining("already exists");
    assertThat(folder.resolve("ca.key")).hasContent(key);
  }
}
