package dev.troupe.node;

import static java.nio.file.attribute.PosixFilePermission.OTHERS_READ;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_WRITE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a node's data and secrets from the other users of its machine. */
final class Privacy {
  private static final Logger LOG = LoggerFactory.getLogger(Privacy.class);
  private static final Set<PosixFilePermission> OWNER_ONLY =
      PosixFilePermissions.fromString("rwx------");

  private Privacy() {}

  /**
   * Lets only its owner into a folder, which protects every file in it whatever the umask. A folder
   * that everybody may write to and that holds anything, such as {@code /tmp}, may be shared, and
   * is left as it is.
   */
  static void closeToOthers(Path folder) throws IOException {
    if (!hasPermissions(folder) || Files.getPosixFilePermissions(folder).equals(OWNER_ONLY)) {
      return;
    }
    String advice = "Other users may read the data folder {}, {}. Use a folder of the node's own";
    if (Files.getPosixFilePermissions(folder).contains(OTHERS_WRITE) && !isEmpty(folder)) {
      LOG.warn(advice, folder, "since everybody may write to it");
      return;
    }
    try {
      Files.setPosixFilePermissions(folder, OWNER_ONLY);
    } catch (IOException denied) {
      LOG.warn(advice, folder, "and that cannot be changed (" + denied + ")");
    }
  }

  /** A secret is the operator's file, and may be shared with a group on purpose. */
  static void warnIfPublic(Path secret) throws IOException {
    if (hasPermissions(secret)
        && Files.exists(secret)
        && Files.getPosixFilePermissions(secret).contains(OTHERS_READ)) {
      LOG.warn("Every user of this machine may read {}. Run: chmod 600 {}", secret, secret);
    }
  }

  private static boolean hasPermissions(Path path) {
    return path.getFileSystem().supportedFileAttributeViews().contains("posix");
  }

  private static boolean isEmpty(Path folder) throws IOException {
    try (var entries = Files.list(folder)) {
      return entries.findAny().isEmpty();
    }
  }
}
