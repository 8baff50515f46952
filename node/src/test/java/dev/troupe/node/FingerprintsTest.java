package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.membership.NodeLocation;
import dev.troupe.cluster.view.Address;
import dev.troupe.node.settings.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which later starts prove that a first one has ended, on a machine made of ordinary files. */
class FingerprintsTest {
  private static final String BOOT = "proc/sys/kernel/random/boot_id";
  private static final String CARD = "sys/class/net/eth0/address";

  @TempDir Path root;
  private NodeLocation first = Fingerprints.ALONE;
  private Optional<String> machine = Optional.empty();

  @BeforeEach
  void startOnce() throws IOException {
    write(BOOT, "first boot");
    write(CARD, "0a:00:00:00:00:01");
    write("sys/class/net/eth0/device", "");
    enterNamespace("net:[1]");
    first = start("data", 7400);
  }

  @Test
  void theSamePortOrTheSameFolderIsProofWithinOneBoot() throws IOException {
    assertThat(start("empty", 7400).excludes(first)).isTrue();
    assertThat(start("data", 7401).excludes(first)).isTrue();
    assertThat(start("empty", 7401).excludes(first)).isFalse();
  }

  @Test
  void aCopyOfTheFolderInAnotherContainerIsNoProofEvenAtTheSameAddress() throws IOException {
    enterNamespace("net:[2]");

    assertThat(start(copyOfData(), 7400).excludes(first)).isFalse();
  }

  @Test
  void afterARebootOnlyTheSameFolderIsProof() throws IOException {
    write(BOOT, "second boot");

    assertThat(start("data", 7401).excludes(first)).isTrue();
    assertThat(start(copyOfData(), 7400).excludes(first)).isFalse();
    assertThat(start("empty", 7400).excludes(first)).isFalse();
  }

  @Test
  void anExactCopyOfTheDiskOnOtherHardwareIsNoProof() throws IOException {
    write(CARD, "0a:00:00:00:00:02");
    assertThat(start("data", 7400).excludes(first)).isFalse();

    write(BOOT, "another machine's boot");
    assertThat(start("data", 7400).excludes(first)).isFalse();
  }

  @Test
  void whereNoHardwareCanBeSeenARebootIsProofOnlyIfTheMachineIsNamed() throws IOException {
    Files.delete(root.resolve("sys/class/net/eth0/device"));
    NodeLocation unnamed = start("data", 7400);
    assertThat(start("data", 7400).excludes(unnamed)).isTrue();
    write(BOOT, "second boot");
    assertThat(start("data", 7400).excludes(unnamed)).isFalse();

    machine = Optional.of("host-7");
    NodeLocation named = start("data", 7400);
    write(BOOT, "third boot");
    assertThat(start("data", 7400).excludes(named)).isTrue();
  }

  private NodeLocation start(String data, int port) throws IOException {
    var address = new Address("n1.example", port);
    var network = new Settings.Network("c", address, address, List.of(), Optional.empty(), machine);
    try (var folder = DataFolder.open(root.resolve(data))) {
      folder.claim("n1", new Codec(), Optional.empty());
      return new Fingerprints(root).take(network, folder);
    }
  }

  private String copyOfData() throws IOException {
    try (var files = Files.walk(root.resolve("data"))) {
      for (Path file : files.toList()) {
        Path copy = root.resolve("copy").resolve(root.resolve("data").relativize(file));
        Files.copy(file, copy, StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
    return "copy";
  }

  private void enterNamespace(String name) throws IOException {
    Path link = Files.createDirectories(root.resolve("proc/self/ns")).resolve("net");
    Files.deleteIfExists(link);
    Files.createSymbolicLink(link, Path.of(name));
  }

  private void write(String file, String text) throws IOException {
    Files.createDirectories(root.resolve(file).getParent());
    Files.writeString(root.resolve(file), text);
  }
}
