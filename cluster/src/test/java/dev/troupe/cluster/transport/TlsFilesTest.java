package dev.troupe.cluster.transport;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.security.CertificateAuthority;
import dev.troupe.cluster.security.Security.MutualTls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** D272. */
class TlsFilesTest {
  @TempDir Path folder;

  @Test
  void filesThatAreReplacedOneByOneAreUsedOnlyOnceTheyFit() throws IOException {
    var authority = CertificateAuthority.create(folder.resolve("ca"), "test");
    MutualTls own = authority.issue("a", folder.resolve("own"));
    MutualTls renewed = authority.issue("a", folder.resolve("renewed"));
    try (var files = new TlsFiles(own)) {
      Tls first = files.current();
      files.look();
      assertThat(files.current()).as("with no change").isSameAs(first);

      Files.delete(own.certificate());
      files.look();
      assertThat(files.current()).as("with no certificate").isSameAs(first);

      Files.copy(renewed.certificate(), own.certificate());
      files.look();
      assertThat(files.current()).as("with the old key").isSameAs(first);

      Files.copy(renewed.key(), own.key(), REPLACE_EXISTING);
      files.look();
      assertThat(files.current()).isNotSameAs(first);
    }
  }
}
