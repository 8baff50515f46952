package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.cluster.security.CertificateAuthority;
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
    Path earlier = newAuthority("earlier");
    long second = Instant.now().getEpochSecond();
    await().until(() -> Instant.now().getEpochSecond() > second);
    String both = Files.readString(newAuthority("later")) + Files.readString(earlier);

    assertThat(Assembly.expiry(Files.writeString(folder.resolve("chain.pem"), both)))
        .isEqualTo(Pem.readCertificates(earlier).getFirst().getNotAfter().toInstant());
  }

  private Path newAuthority(String name) throws IOException {
    var _ = CertificateAuthority.create(folder.resolve(name), name);
    return folder.resolve(name).resolve("ca.pem");
  }
}
