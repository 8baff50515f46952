package dev.troupe.node;

import static java.nio.file.attribute.PosixFilePermissions.fromString;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrivacyTest {
  @Test
  void aDataFolderIsItsOwnersAloneWhetherItIsNewOrNot(@TempDir Path folder) throws IOException {
    Path data = folder.resolve("data");
    Node.builder().dataFolder(data).start().close();
    assertThat(Files.getPosixFilePermissions(data)).isEqualTo(fromString("rwx------"));

    Files.setPosixFilePermissions(data, fromString("rwxr-xr-x"));
    Node.builder().dataFolder(data).start().close();
    assertThat(Files.getPosixFilePermissions(data)).isEqualTo(fromString("rwx------"));
  }

  @Test
  void aFolderThatEverybodyUsesIsLeftAsItIs(@TempDir Path shared) throws IOException {
    Files.createFile(shared.resolve("somebody else's"));
    Files.setPosixFilePermissions(shared, fromString("rwxrwxrwx"));

    Node.builder().dataFolder(shared).start().close();

    assertThat(Files.getPosixFilePermissions(shared)).isEqualTo(fromString("rwxrwxrwx"));
  }
}
