package dev.troupe.cluster.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileDiskTest {
  @Test
  void theLastWriteIsReadAfterARestartEvenBesideHalfADraft(@TempDir Path folder)
      throws IOException {
    Path data = folder.resolve("new/folder");
    var disk = new FileDisk(data);
    assertThat(disk.read("view")).isEmpty();
    disk.write("view", new byte[] {1, 2, 3});
    disk.write("view", new byte[] {4});
    Files.write(data.resolve("view~"), new byte[100]);

    var restarted = new FileDisk(data);
    assertThat(restarted.read("view").orElseThrow()).containsExactly(4);
    restarted.write("view", new byte[0]);
    assertThat(restarted.read("view").orElseThrow()).isEmpty();
  }

  /** D380. */
  @Test
  void overwritingAtTheSameLengthNeedsNoNewFile(@TempDir Path folder) throws IOException {
    var disk = new FileDisk(folder);
    disk.overwrite("starts", new byte[] {1, 2, 3});
    disk.overwrite("starts", new byte[] {4, 5});
    Files.createDirectory(folder.resolve("starts~"));

    disk.overwrite("starts", new byte[] {6, 7});

    assertThat(disk.read("starts").orElseThrow()).containsExactly(6, 7);
  }

  /** D23. */
  @Test
  void itsFolderIsMadeAgainOnADiskThatWasReplaced(@TempDir Path folder) throws IOException {
    var disk = new FileDisk(folder.resolve("data/membership"));
    Files.move(folder.resolve("data"), folder.resolve("old disk"));

    disk.write("view", new byte[] {1});

    assertThat(disk.read("view").orElseThrow()).containsExactly(1);
  }

  @Test
  void everyFlippedByteAndEveryTruncationIsNoticed(@TempDir Path folder) throws IOException {
    var disk = new FileDisk(folder);
    disk.write("view", new byte[] {1, 2, 3, 4, 5});
    byte[] whole = Files.readAllBytes(folder.resolve("view"));

    for (int index = 0; index < whole.length; index++) {
      byte[] flipped = whole.clone();
      flipped[index] ^= 1;
      for (byte[] damaged : new byte[][] {flipped, Arrays.copyOf(whole, index)}) {
        Files.write(folder.resolve("view"), damaged);
        assertThatThrownBy(() -> disk.read("view")).hasMessageContaining("is damaged");
      }
    }
  }

  @Test
  void aNameCannotLeaveTheFolder(@TempDir Path folder) {
    assertThatThrownBy(() -> new FileDisk(folder).write("../view", new byte[0]))
        .isInstanceOf(IllegalArgumentException.class);
  }
}
