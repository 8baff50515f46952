package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.cluster.security.CertificateAuthority;
import dev.troupe.cluster.security.Chains;
import dev.troupe.cluster.security.Pem;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What will stop a node's next step shows in what it tells an operator. */
class AilmentsTest {
  @TempDir Path folder;

  /** D17. A folder in the place of its draft fails each save, while the store works. */
  @Test
  void aDiskOnWhichTheViewCannotBeSavedIsNotHealthy() throws IOException {
    NodeBuilder builder = Node.builder().dataFolder(folder).unsafeSingleCopy();
    builder.start().awaitReady(Duration.ofSeconds(30)).close();
    Path obstacle = Files.createDirectories(folder.resolve("membership/membership~"));
    try (Node node = builder.start()) {
      var registry = new SimpleMeterRegistry();
      node.metrics().bindTo(registry);
      var healthy = registry.get("troupe.disk.healthy").gauge();

      await().until(() -> node.state().metrics().diskHealthy() && healthy.value() == 0);
      Files.delete(obstacle);
      await().until(() -> healthy.value() == 1);
    }
  }

  /** D17. No view is due to be saved, and nobody writes to the store. */
  @Test
  void norIsOneThatFailsWhileItsNodeIsIdle() throws IOException {
    try (Node node = Node.builder().dataFolder(folder).unsafeSingleCopy().start()) {
      node.awaitReady(Duration.ofSeconds(30));
      var registry = new SimpleMeterRegistry();
      node.metrics().bindTo(registry);
      var healthy = registry.get("troupe.disk.healthy").gauge();

      Path obstacle = folder.resolve("membership/pulse~");
      await().ignoreExceptions().until(() -> Files.isDirectory(Files.createDirectory(obstacle)));

      await().atMost(Duration.ofSeconds(30)).until(() -> healthy.value() == 0);
    }
  }

  /** D18. */
  @Test
  void aChainEndsWithItsEarliestCertificate() throws IOException {
    Path earlier = newCertificate("earlier");
    Path later = newCertificate("later");

    assertThat(expiry(chainOf(later, earlier))).isEqualTo(endOf(earlier));
  }

  /** D26. */
  @Test
  void butNotWithAnOldCopyOfItsRoot() throws IOException {
    var _ = newCertificate("earlier");
    Path later = newCertificate("later");

    assertThat(expiry(chainOf(later, folder.resolve("earlier/ca.pem")))).isEqualTo(endOf(later));
  }

  /** D27. A link gives an authority's new key under its old name, and TLS needs it. */
  @Test
  void thoughItDoesWithALinkThatHasTheNameOfItsRoot() throws IOException {
    var _ = newCertificate("earlier");
    Path own = folder.resolve("earlier");
    Path link = CertificateAuthority.open(own).issue("Troupe cluster earlier", own).certificate();

    assertThat(expiry(chainOf(newCertificate("later"), link))).isEqualTo(endOf(link));
  }

  /** D31. */
  @Test
  void untilTheKeyThatTheLinkGivesIsTrustedItself() throws IOException {
    Path link = newCertificate("earlier");
    Path later = newCertificate("later");

    assertThat(expiry(chainOf(later, link), link)).isEqualTo(endOf(later));
  }

  private Instant expiry(Path chain) throws IOException {
    return expiry(chain, folder.resolve("later/ca.pem"));
  }

  private static Instant expiry(Path chain, Path authority) throws IOException {
    return Chains.expiry(Pem.readCertificates(chain), Pem.readCertificates(authority));
  }

  /** It ends with its authority, and before any that is made later. */
  private Path newCertificate(String name) throws IOException {
    Path own = folder.resolve(name);
    Path certificate = CertificateAuthority.create(own, name).issue("n0", own).certificate();
    long second = Instant.now().getEpochSecond();
    await().until(() -> Instant.now().getEpochSecond() > second);
    return certificate;
  }

  private Path chainOf(Path first, Path second) throws IOException {
    return Files.writeString(
        folder.resolve("chain.pem"), Files.readString(first) + Files.readString(second));
  }

  private static Instant endOf(Path certificate) throws IOException {
    return Pem.readCertificates(certificate).getFirst().getNotAfter().toInstant();
  }
}
