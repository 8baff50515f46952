package dev.troupe.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.cluster.membership.NodeLocation;
import dev.troupe.node.settings.Settings;
import java.io.IOException;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the {@link NodeLocation} of this start from the operating system. Whatever cannot be read
 * is replaced by a random number, which matches nothing: that may cost a wait, but no promise.
 */
final class Fingerprints {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  /** A node without a network has no peers, so none could count two starts of it. */
  static final NodeLocation ALONE = new NodeLocation(0, 0, 0, 0);

  private final Path root;

  /** {@code root} is where {@code proc} and {@code sys} are found. */
  Fingerprints(Path root) {
    this.root = root;
  }

  /** Call this while the node has the port and the folder. */
  NodeLocation take(Settings.Network network, DataFolder folder) throws IOException {
    Optional<String> boot = read("proc/sys/kernel/random/boot_id");
    Optional<String> machine =
        network.machine().or(() -> boot.isPresent() ? linuxMachine() : firstNetworkCard());
    if (machine.isEmpty()) {
      LOG.warn(
          "Nothing identifies this machine, so after a power cut the cluster may wait for an"
              + " operator. Set 'machine' to a name that no other machine has");
    }
    String port = networkNamespace() + " " + network.bind() + " " + network.address();
    return new NodeLocation(
        hash(boot.or(() -> machine).map(it -> it + " " + machine.orElse(""))),
        hash(Optional.of(port).filter(_ -> network.bind().port() != 0)),
        hash(Optional.of(folder.identity() + " " + folder.device())),
        hash(machine.map(it -> it + " " + folder.identity())));
  }

  /**
   * The firmware's id, or else a network card's, or else a disk's, which is all that a container
   * without root can see. The system's own id is often copied with an image, so it is only added.
   */
  private Optional<String> linuxMachine() {
    return read("sys/class/dmi/id/product_uuid")
        .or(() -> ofFirstDevice("sys/class/net", List.of("address")))
        .or(() -> ofFirstDevice("sys/block", List.of("wwid", "device/wwid", "serial")))
        .map(hardware -> hardware + " " + read("etc/machine-id").orElse(""));
  }

  /** Virtual devices, which are made anew for each container, have no {@code device}. */
  private Optional<String> ofFirstDevice(String kind, List<String> attributes) {
    try (Stream<Path> devices = Files.list(root.resolve(kind))) {
      return devices
          .filter(device -> Files.exists(device.resolve("device")))
          .sorted()
          .flatMap(device -> attributes.stream().map(device::resolve))
          .flatMap(file -> read(file.toString()).stream())
          .findFirst();
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private static Optional<String> firstNetworkCard() {
    try {
      for (var card : Collections.list(NetworkInterface.getNetworkInterfaces()).reversed()) {
        byte[] address = card.getHardwareAddress();
        // The second bit marks an address that was made up, and may change.
        if (address != null && address.length > 0 && (address[0] & 2) == 0) {
          return Optional.of(HexFormat.of().formatHex(address));
        }
      }
      return Optional.empty();
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Containers on one machine can all listen on the same port, each in its own namespace. */
  private String networkNamespace() {
    try {
      return Files.readSymbolicLink(root.resolve("proc/self/ns/net")).toString();
    } catch (IOException _) {
      return Files.exists(root.resolve("proc/self")) ? UUID.randomUUID().toString() : "";
    }
  }

  private Optional<String> read(String file) {
    try {
      return Optional.of(Files.readString(root.resolve(file)).strip()).filter(it -> !it.isEmpty());
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private static long hash(Optional<String> text) {
    UUID id =
        text.map(it -> UUID.nameUUIDFromBytes(it.getBytes(UTF_8))).orElseGet(UUID::randomUUID);
    return id.getMostSignificantBits() ^ id.getLeastSignificantBits();
  }
}
