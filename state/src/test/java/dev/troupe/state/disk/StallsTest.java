package dev.troupe.state.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class StallsTest {
  private final Stalls stalls = new Stalls();

  @Test
  void theTimeThatWritesWaitForFlushesAddsUpOverOpenings(@TempDir Path folder) throws Exception {
    RocksLibrary.load();

    writeUntilStalled(folder);
    Duration first = stalls.total();
    writeUntilStalled(folder);

    assertThat(first).isPositive();
    assertThat(stalls.total()).isGreaterThan(first);
  }

  /** Each write fills one of the two buffers. */
  private void writeUntilStalled(Path folder) throws RocksDBException {
    Duration before = stalls.total();
    try (var options = new Options().setCreateIfMissing(true).setWriteBufferSize(64 << 10);
        RocksDB database = RocksDB.open(options, folder.toString())) {
      stalls.onOpened();
      for (int key = 0; key < 2_000 && stalls.total().equals(before); key++) {
        database.put(ByteBuffer.allocate(Integer.BYTES).putInt(key).array(), new byte[128 << 10]);
        stalls.afterWrite(database, Long.MAX_VALUE);
      }
    }
  }
}
