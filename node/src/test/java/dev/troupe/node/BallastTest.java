package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** D1081. */
class BallastTest {
  @Test
  void eachStartOnAFullDiskFreesHalfAndOneWithRoomPutsAllBack(@TempDir Path folder) {
    Path file = folder.resolve(Ballast.FILE);
    Node.builder().dataFolder(folder).start().close();
    assertThat(file).hasSize(Ballast.BYTES);

    Ballast.adjust(folder, 0);
    Ballast.adjust(folder, 0);
    assertThat(file).hasSize(Ballast.BYTES / 4);

    Ballast.adjust(folder, Ballast.BYTES);
    assertThat(file).as("on a disk that is nearly full").hasSize(Ballast.BYTES / 4);

    Node.builder().dataFolder(folder).start().close();
    assertThat(file).hasSize(Ballast.BYTES);
  }
}
