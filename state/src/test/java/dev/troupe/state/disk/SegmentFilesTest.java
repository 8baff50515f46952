package dev.troupe.state.disk;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentFilesTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void withOrWithoutDirectWritesASegmentGrowsAndIsCleared(boolean isDirect, @TempDir Path folder)
      throws IOException {
    Path directory = Files.createDirectory(folder.resolve("logs"));
    try (var files = new SegmentFiles(directory, new AtomicLong(), isDirect)) {
      int sector = files.sectorBytes();
      byte[] sevens = new byte[files.segmentBytes()];
      Arrays.fill(sevens, (byte) 7);
      files.write(3, 0, ByteBuffer.wrap(sevens, 0, sector));
      files.write(3, sector, ByteBuffer.wrap(sevens));
      files.clear(12, 0);

      assertThat(files.list()).containsExactly(3, 12);
      assertThat(files.read(3)).hasSize(sevens.length + sector).startsWith(sevens);
      files.clear(3, sevens.length + sector);
      assertThat(files.read(3)).isEqualTo(files.read(12)).isEqualTo(new byte[sevens.length]);
    }
  }

  @Test
  void aSegmentThatWasDeletedIsMadeAgain(@TempDir Path folder) throws IOException {
    Path directory = Files.createDirectory(folder.resolve("logs"));
    try (var files = new SegmentFiles(directory, new AtomicLong(), true)) {
      var sector = ByteBuffer.allocate(files.sectorBytes());
      files.write(0, 0, sector.put(0, (byte) 1));
      files.delete(0);
      files.write(0, 0, sector.clear().put(0, (byte) 2));

      assertThat(files.read(0)).startsWith(2);
    }
  }

  @Test
  void aJournalThatIsPutBackIsNoticedByThisStartAndTheNext(@TempDir Path folder)
      throws IOException {
    Path directory = folder.resolve("logs");
    var storage = RocksStorage.forBulk(directory, (byte) 'p');
    storage.open();
    Segments closed = storage.segments();
    closed.mark(5);
    Path old = Files.copy(directory.resolve("JOURNALED"), folder.resolve("old"));
    closed.mark(6);
    assertThat(RocksStorage.isBehindItsMark(directory)).isFalse();

    Files.copy(old, directory.resolve("JOURNALED"), REPLACE_EXISTING);
    storage.open();

    assertThatThrownBy(() -> closed.clear(0, 0)).isInstanceOf(StorageException.class);
    assertThat(storage.segments().marked()).isEqualTo(6);
    storage.close();
    assertThat(RocksStorage.isBehindItsMark(directory)).isTrue();
  }
}
