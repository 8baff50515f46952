package dev.troupe.node;

import dev.troupe.node.settings.Setting;
import dev.troupe.node.settings.Settings;
import dev.troupe.node.settings.SettingsSheet;
import io.micrometer.observation.ObservationRegistry;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gathers a node's settings, which {@code docs/configuration.md} lists. A later call overrides an
 * earlier one. A node with an {@link #address} belongs to a cluster; any other is on its own.
 */
public final class NodeBuilder {

  private final SettingsSheet sheet = new SettingsSheet();
  private final List<Class<?>> messages = new ArrayList<>();
  private @Nullable ObservationRegistry observations;
  private int founders;
  private boolean shutdownHook = true;
  private Consumer<NodeFailedException> onFailure = new JvmExit();

  NodeBuilder() {}

  /** Reads a properties file. Paths in it are relative to its folder. */
  public NodeBuilder file(Path file) {
    sheet.readFile(file);
    return this;
  }

  /** Reads variables such as {@code TROUPE_NODE_SEEDS} and {@code TROUPE_NODE_TLS_KEY}. */
  public NodeBuilder environment() {
    sheet.readEnvironment(System.getenv());
    return this;
  }

  /** Any setting, by its name in a file. */
  public NodeBuilder set(String setting, String value) {
    sheet.set(setting, value);
    return this;
  }

  /**
   * Reads settings from a source of your own, such as a framework's, and checks them like a file's.
   *
   * @param origin names the source in errors
   */
  public NodeBuilder settings(Map<String, String> settings, String origin) {
    settings.forEach((key, text) -> sheet.set(key, text, origin));
    return this;
  }

  /** The names of all settings, as in a file. */
  public static List<String> settingNames() {
    return Stream.of(Setting.values()).map(Setting::key).toList();
  }

  /** The node's name, which no other node of the cluster has and which outlives restarts. */
  public NodeBuilder name(String name) {
    return set(Setting.NAME, name);
  }

  /** The cluster's name. Nodes that give another are turned away. */
  public NodeBuilder cluster(String name) {
    return set(Setting.CLUSTER, name);
  }

  /** Nodes of one zone may fail together, so copies are spread over zones. */
  public NodeBuilder zone(String zone) {
    return set(Setting.ZONE, zone);
  }

  /** The {@code host:port} where it listens, and where the others reach it. */
  public NodeBuilder address(String address) {
    return set(Setting.ADDRESS, address);
  }

  /** The {@code host:port} of some nodes to join through. A DNS name may stand for many. */
  public NodeBuilder seeds(String... addresses) {
    return set(Setting.SEEDS, String.join(",", addresses));
  }

  /** Where it keeps its share of the cluster's data. One node at a time may use a folder. */
  public NodeBuilder dataFolder(Path folder) {
    return set(Setting.DATA, folder);
  }

  /** PEM files: its certificate, its private key, and the authority that signs the cluster's. */
  public NodeBuilder tls(Path certificate, Path key, Path authority) {
    return set(Setting.TLS_CERTIFICATE, certificate)
        .set(Setting.TLS_KEY, key)
        .set(Setting.TLS_AUTHORITY, authority);
  }

  /**
   * Gives up TLS: whoever reaches the port can read the traffic, and join the cluster.
   *
   * <p>That is why it is off by default. It spares the certificates, and took a network thread from
   * 0.19-0.28 cores to 0.15 ({@code journal/flushing-a-stream.md}). Use it only where nobody else
   * can reach the port, as in a test on loopback.
   */
  public NodeBuilder insecurePlaintext() {
    return set(Setting.INSECURE_PLAINTEXT, true);
  }

  /**
   * Gives up durability, for development: a write is acknowledged once it is on one disk.
   *
   * <p>It lets fewer than three nodes take writes; any gain in speed was not measured. It is off by
   * default because one lost disk would lose acknowledged writes. No journal entry is about it;
   * {@code journal/storing-shared-state.md} has the figures for three copies.
   */
  public NodeBuilder unsafeSingleCopy() {
    return set(Setting.UNSAFE_SINGLE_COPY, true);
  }

  /**
   * For tests and demos whose nodes all listen on loopback: calls {@link Node#found} at the start.
   * Any other cluster refuses this, since after a loss of disks it would be founded a second time.
   * That is why it is off by default. It only spares a step, so there is no gain to measure ({@code
   * journal/founding-a-cluster-once.md}).
   */
  public NodeBuilder founders(int count) {
    founders = count;
    return this;
  }

  /**
   * Admits types of messages that cross between nodes or are stored, with every record and enum
   * that they name. No other class is ever decoded.
   */
  public NodeBuilder messages(Class<?>... types) {
    messages.addAll(List.of(types));
    return this;
  }

  /**
   * Has the caller's observation and MDC follow what it sends, asks and publishes, also to other
   * nodes. See {@code docs/tracing.md}.
   *
   * <p>It is off by default because each message within a trace costs two spans. Turn it on where
   * you collect traces; messages outside one cost next to nothing ({@code
   * journal/traces-and-timers.md}).
   */
  public NodeBuilder observations(ObservationRegistry registry) {
    observations = Objects.requireNonNull(registry, "registry");
    return this;
  }

  /**
   * Runs once the node has failed and stopped. By default the JVM exits with status 70, and runs no
   * shutdown hooks if it is out of memory.
   */
  public NodeBuilder onFailure(Consumer<NodeFailedException> handler) {
    onFailure = handler;
    return this;
  }

  /**
   * Leaves it to you to {@link Node#drain} and close the node when the JVM exits, so that a
   * framework can stop it in turn with its other parts. Without those calls, an exit is a crash.
   */
  public NodeBuilder withoutShutdownHook() {
    shutdownHook = false;
    return this;
  }

  /**
   * Starts the node, without {@linkplain Node#awaitReady waiting} for the cluster.
   *
   * @throws IllegalArgumentException if a setting is bad or missing, Netty is too old, or the JVM
   *     lacks a module or allows too little direct memory
   * @throws NodeFailedException if the port, the data folder or a certificate cannot be used
   */
  public Node start() {
    Settings settings = Settings.from(sheet);
    Prerequisites.check(settings);
    DirectMemory.requireRoomFor(settings.retention());
    if (founders != 0) {
      Founding.requireLoopback(settings);
      Founding.requireEnoughSeeds(settings, founders);
    }
    Node node = RunningNode.start(settings, messages, observations, shutdownHook, onFailure);
    if (founders != 0) {
      node.found(founders);
    }
    return node;
  }

  /**
   * Marks the data folder as put back from a backup, and starts nothing. The {@link #cluster} must
   * have been given a name that it has never had. Only marked folders and empty ones get into the
   * cluster of that name, so none that is newer than the backup can undo the restore.
   *
   * @throws IllegalArgumentException if the folder is empty or another node's, or if it belongs to
   *     the cluster of that name already
   * @throws java.io.UncheckedIOException if it is in use, or cannot be written
   */
  public void markRestored() {
    FolderOwnership.markRestored(Settings.from(sheet));
  }

  private NodeBuilder set(Setting setting, Object value) {
    return set(setting.key(), value.toString());
  }
}
