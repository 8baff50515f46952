package dev.troupe.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.troupe.cluster.host.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** The data folders that the three nodes of a {@link Theatre} have left on earlier builds. */
final class OldFolders {
  private OldFolders() {}

  /** Makes the folders {@code n0} to {@code n2} as a commit wrote them. */
  static void unpack(String commit, Path into) throws IOException {
    var archive = OldFolders.class.getResourceAsStream("/folders/" + commit + ".zip");
    try (var zip = new ZipInputStream(requireNonNull(archive, commit))) {
      for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
        if (entry.isDirectory()) {
          Files.createDirectories(into.resolve(entry.getName()));
        } else {
          Files.copy(zip, into.resolve(entry.getName()));
        }
      }
    }
  }

  static int formatOf(Path data) throws IOException {
    return Integer.parseInt(new String(new FileDisk(data).read("format").orElseThrow(), UTF_8));
  }
}
