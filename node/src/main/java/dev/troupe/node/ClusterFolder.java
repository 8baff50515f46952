package dev.troupe.node;

import dev.troupe.cluster.security.CertificateAuthority;
import dev.troupe.cluster.security.Security;
import dev.troupe.cluster.text.TextFile;
import dev.troupe.cluster.view.Address;
import dev.troupe.node.admin.Token;
import dev.troupe.node.settings.Setting;
import dev.troupe.node.settings.Settings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/**
 * What {@code bin/troupe init} makes: a certificate authority, tokens, and a folder for each node
 * with its settings and certificate, to be copied to its machine. Nothing that exists is
 * overwritten.
 */
public final class ClusterFolder {
  private static final String SHARED = "cluster.properties";

  /** Each is kept in a file of the setting's name. */
  private static final List<Setting> TOKENS = List.of(Setting.ADMIN_TOKEN, Setting.METRICS_TOKEN);

  /**
   * A node's folder lies beside the cluster's files, and its certificate beside the authority's.
   */
  private static final Set<String> RESERVED =
      Set.of(
          "ca", "ca.pem", "ca.key", SHARED, Setting.ADMIN_TOKEN.key(), Setting.METRICS_TOKEN.key());

  /**
   * One node to be.
   *
   * @param dataFolder if relative, it lies in the node's own folder and is copied with that
   */
  public record Plan(String name, Address address, String zone, Path dataFolder) {
    /** Checks what a node would refuse at its start. */
    public Plan {
      Settings.word(name);
      if (RESERVED.contains(name.toLowerCase(Locale.ROOT))) {
        throw new IllegalArgumentException(
            "A node named '"
                + name
                + "' would clash with the cluster's files; choose another name");
      }
      Settings.word(zone);
      Settings.reachable(address.toString());
    }
  }

  private final Path folder;

  private ClusterFolder(Path folder) {
    this.folder = folder;
  }

  /**
   * Makes a new cluster, which forms once all these nodes have started. Their data folders get a
   * mark that allows this once; it is removed when they are in the cluster.
   *
   * @throws UncheckedIOException if a cluster was made here before, or a file cannot be written
   */
  public static ClusterFolder init(Path folder, List<Plan> founders) {
    requireDistinct(founders);
    var cluster = new ClusterFolder(folder);
    try {
      for (Plan founder : founders) {
        cluster.requireUnused(founder);
      }
      cluster.writeShared(founders);
      for (Plan founder : founders) {
        cluster.add(founder);
        try (var data = DataFolder.open(cluster.dataFolder(founder))) {
          data.markFounders(founders.size());
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(
          "Cannot make a cluster: " + DataFolder.explain(failure), failure);
    }
    return cluster;
  }

  /** The folder of an earlier {@link #init}. */
  public static ClusterFolder open(Path folder) {
    if (!Files.exists(folder.resolve(SHARED))) {
      throw new IllegalArgumentException(folder + " holds no cluster; run 'bin/troupe init' first");
    }
    return new ClusterFolder(folder);
  }

  /** Prepares a node that joins later, and returns its {@link #configuration}. */
  public Path add(Plan node) {
    Path own = folder.resolve(node.name);
    try {
      requireUnused(node);
      Security.MutualTls tls = CertificateAuthority.open(folder).issue(node.name, own);
      Path authority = Files.copy(tls.authority(), own.resolve(tls.authority().getFileName()));
      for (Setting token : TOKENS) {
        Token.read(folder.resolve(token.key())).write(own.resolve(token.key()));
      }
      return Files.writeString(
          configuration(node.name),
          line(Setting.NAME, node.name)
              + line(Setting.ZONE, node.zone)
              + line(Setting.ADDRESS, node.address)
              + TextFile.read(folder.resolve(SHARED))
              + line(Setting.DATA, node.dataFolder)
              + line(Setting.TLS_CERTIFICATE, tls.certificate().getFileName())
              + line(Setting.TLS_KEY, tls.key().getFileName())
              + line(Setting.TLS_AUTHORITY, authority.getFileName()));
    } catch (IOException failure) {
      throw new UncheckedIOException(
          "Cannot add " + node.name + ": " + DataFolder.explain(failure), failure);
    }
  }

  /** The file to start a node {@linkplain Node#fromFile from}. */
  public Path configuration(String name) {
    return folder.resolve(name).resolve("troupe.properties");
  }

  private void writeShared(List<Plan> founders) throws IOException {
    String name = "troupe-" + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextInt());
    String seeds =
        founders.stream().map(plan -> plan.address.toString()).collect(Collectors.joining(", "));
    CertificateAuthority.create(folder, name);
    var shared = new StringBuilder(line(Setting.CLUSTER, name) + line(Setting.SEEDS, seeds));
    for (Setting token : TOKENS) {
      Token.generate().write(folder.resolve(token.key()));
      shared.append(line(token, token.key()));
    }
    Files.writeString(folder.resolve(SHARED), shared);
  }

  private void requireUnused(Plan node) throws IOException {
    if (Files.exists(configuration(node.name))) {
      throw new IOException(configuration(node.name) + " already exists");
    }
    if (DataFolder.isClaimed(dataFolder(node))) {
      throw new IOException(dataFolder(node) + " already holds a node's data");
    }
  }

  private Path dataFolder(Plan node) {
    return folder.resolve(node.name).resolve(node.dataFolder);
  }

  private static void requireDistinct(List<Plan> founders) {
    if (founders.isEmpty()) {
      throw new IllegalArgumentException("A cluster needs at least one node");
    }
    var seen = new HashSet<Object>();
    for (Plan founder : founders) {
      for (Object mark : List.of(founder.name, founder.address)) {
        if (!seen.add(mark)) {
          throw new IllegalArgumentException("Two nodes cannot both be " + mark);
        }
      }
    }
  }

  private static String line(Setting setting, Object value) {
    return setting.key() + " = " + value.toString().replace("\\", "\\\\") + "\n";
  }
}
