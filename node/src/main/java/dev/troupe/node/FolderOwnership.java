package dev.troupe.node;

import dev.troupe.node.settings.Settings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/**
 * Whose a data folder is: that of one node in one cluster, both by name.
 *
 * <p>Invariant: a folder gets into a cluster of another name only if an operator marks it as
 * restored. So a cluster that is restored under a new name never hears from any other folder of its
 * earlier self. With the old name that folder's node is turned away, and with the new one it does
 * not start.
 */
final class FolderOwnership {
  private FolderOwnership() {}

  /** The owner as a folder notes it. */
  static String of(Settings settings) {
    return settings
        .network()
        .map(network -> inSomeCluster(settings) + network.cluster() + "'")
        .orElse("node '%s' on its own".formatted(settings.name()));
  }

  /** See {@link NodeBuilder#markRestored}. */
  static void markRestored(Settings settings) {
    if (settings.network().isEmpty()) {
      throw new IllegalArgumentException("A node on its own is restored without a mark");
    }
    Path path = settings.dataFolder().orElseThrow();
    if (!DataFolder.isClaimed(path)) {
      throw new IllegalArgumentException(
          path + " holds no node's data. Put the backup there; an empty folder needs no mark");
    }
    try (var folder = DataFolder.open(path)) {
      String owner = folder.owner().orElseThrow();
      if (owner.equals(of(settings))) {
        throw new IllegalArgumentException(
            ("%s belongs to %s already. Unless you have just marked it, first give the cluster a"
                    + " name that it has never had, in the setting 'cluster' of every node")
                .formatted(path, owner));
      } else if (!owner.startsWith(inSomeCluster(settings))) {
        throw new IllegalArgumentException(
            "%s belongs to %s; put back the folder of '%s'"
                .formatted(path, owner, settings.name()));
      }
      folder.passTo(of(settings));
    } catch (IOException failure) {
      throw new UncheckedIOException(
          "Cannot mark the folder as restored: " + DataFolder.explain(failure), failure);
    }
  }

  private static String inSomeCluster(Settings settings) {
    return "node '%s' of cluster '".formatted(settings.name());
  }
}
