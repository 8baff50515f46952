package dev.troupe.topics.owner;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.log.runtime.LogRecord;
import dev.troupe.log.runtime.Records;
import dev.troupe.process.Bytes;
import dev.troupe.process.spi.TaskEngine;
import dev.troupe.topics.log.KeyFile;
import dev.troupe.topics.owner.StoredKeys.Answer;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SuppressWarnings("NullAway.Init") // Only some tests have a file.
class StoredKeysTest {
  private static final int PAGE = 100;

  private final Queue<Runnable> work = new ArrayDeque<>();
  private final StoredKeysPool shared = new StoredKeysPool(engine(), 90_000);
  @TempDir private Path folder;
  private FileChannel channel;
  private long now;
  private long goneThrough;
  private int reads;
  private int failingRead;

  @Test
  void itKnowsWhatIsStoredAndWhatComesWhileItReads() {
    goneThrough = 10;
    StoredKeys index = indexThrough(1000);

    assertThat(index.find(keyAt(11))).isEqualTo(new Answer.NotYet());
    index.add(keyAt(1001), 1001);
    finishWork();

    for (long offset = 11; offset <= 1001; offset++) {
      assertThat(index.find(keyAt(offset))).isEqualTo(new Answer.Found(offset));
    }
    assertThat(index.find(keyAt(10))).isEqualTo(new Answer.Absent(10));
  }

  @Test
  void afterAFailedReadTheNextRequestHasItGoOnFromThere() {
    failingRead = 4;
    StoredKeys index = whole(1000);

    assertThat(index.find(keyAt(1000))).isEqualTo(new Answer.NotYet());
    finishWork();

    assertThat(index.find(keyAt(1000))).isEqualTo(new Answer.Found(1000));
    assertThat(reads).isEqualTo(1000 / PAGE + 1);
  }

  @Test
  void itShedsWhatHasExpiredAndSaysSo() {
    StoredKeys index = whole(10);

    for (long offset = 11; offset <= 50_000; offset++) {
      goneThrough = Math.max(0, offset - 500);
      index.add(keyAt(offset), offset);
      finishWork();
    }

    assertThat(index.find(keyAt(goneThrough + 1))).isEqualTo(new Answer.Found(goneThrough + 1));
    assertThat(((Answer.Absent) index.find(keyAt(45_000))).above()).isBetween(45_000L, goneThrough);
  }

  @Test
  void theIndexThatHasBeenIdleTheLongestMakesRoom() {
    StoredKeys busy = whole(1500);
    StoredKeys idle = whole(1500);
    var _ = busy.find(1);

    StoredKeys newest = whole(1500);

    assertThat(idle.isSpent()).isTrue();
    assertThat(idle.find(keyAt(1))).isEqualTo(new Answer.NotYet());
    assertThat(busy.find(keyAt(1))).isEqualTo(new Answer.Found(1));
    assertThat(newest.find(keyAt(1))).isEqualTo(new Answer.Found(1));
  }

  @Test
  void withoutAFileOneThatCannotFitCallsNoKeyNew() {
    assertThat(whole(10_000).find(keyAt(10_001))).isEqualTo(new Answer.NotYet());
  }

  /** D2031. The heap has room for about 3,000 of them. */
  @Test
  void keysBeyondTheHeapAreFiledAndNoneIsReadTwice() throws IOException {
    useAFile();
    List<StoredKeys> all = List.of(whole(100_000), whole(20_000), whole(20_000));
    for (long offset = 20_001; offset <= 40_000; offset++) {
      all.getLast().add(keyAt(offset), offset);
      finishWork();
    }
    int readsBefore = reads;

    for (long offset = 1; offset <= 40_000; offset++) {
      assertThat(search(all.getLast(), offset)).isEqualTo(new Answer.Found(offset));
    }
    for (long offset = 1; offset <= 100_000; offset += 7) {
      assertThat(search(all.getFirst(), offset)).isEqualTo(new Answer.Found(offset));
      assertThat(search(all.getFirst(), offset + 100_000)).isEqualTo(new Answer.Absent(0));
    }
    assertThat(search(all.get(1), 20_001)).isEqualTo(new Answer.Absent(0));
    assertThat(reads).isEqualTo(readsBefore);

    all.forEach(StoredKeys::drop);
    finishWork();
    assertThat(channel.size()).isZero();
  }

  @Test
  void aSearchDoesNotHoldForAKeyThatIsFiledAfterIt() throws IOException {
    useAFile();
    StoredKeys index = whole(10_000);
    assertThat(search(index, 10_001)).isEqualTo(new Answer.Absent(0));

    for (long offset = 10_001; offset <= 20_000; offset++) {
      index.add(keyAt(offset), offset);
      finishWork();
    }

    assertThat(search(index, 10_001)).isEqualTo(new Answer.Found(10_001));
  }

  @Test
  void theFileShedsWhatHasExpiredAndNoMore() throws IOException {
    useAFile();
    StoredKeys index = whole(10);

    for (long offset = 11; offset <= 300_000; offset++) {
      goneThrough = Math.max(0, offset - 10_000);
      index.add(keyAt(offset), offset);
      finishWork();
    }

    for (long offset = goneThrough + 1; offset <= 300_000; offset++) {
      assertThat(search(index, offset)).isEqualTo(new Answer.Found(offset));
    }
    assertThat(((Answer.Absent) search(index, 200_000)).above()).isBetween(200_000L, goneThrough);
    assertThat(channel.size()).isLessThan(60_000 * 16);
  }

  @Test
  void aDamagedFileCallsNoKeyNew() throws IOException {
    useAFile();
    StoredKeys index = whole(10_000);
    channel.write(ByteBuffer.allocate((int) channel.size()), 0);

    assertThat(search(index, 1)).isEqualTo(new Answer.NotYet());
    assertThat(index.isSpent()).isTrue();
    assertThat(search(whole(10_000), 1)).isEqualTo(new Answer.Found(1));
  }

  @Test
  void besideAFileThatFailsTheKeysThatFitAreServed() {
    shared.spillInto(new KeyFile(folder.resolve("missing/keys"), work::add));
    StoredKeys small = whole(500);

    assertThat(search(whole(10_000), 10_001)).isEqualTo(new Answer.NotYet());
    assertThat(search(small, 501)).isEqualTo(new Answer.Absent(0));
  }

  @AfterEach
  void closeTheFile() throws IOException {
    if (channel != null) {
      channel.close();
    }
  }

  private void useAFile() throws IOException {
    channel = FileChannel.open(folder.resolve("keys"), CREATE, READ, WRITE);
    shared.spillInto(new KeyFile(() -> channel, work::add));
  }

  private Answer search(StoredKeys index, long offset) {
    var _ = index.find(keyAt(offset));
    finishWork();
    return index.find(keyAt(offset));
  }

  private StoredKeys whole(long head) {
    StoredKeys index = indexThrough(head);
    var _ = index.find(1);
    finishWork();
    return index;
  }

  private StoredKeys indexThrough(long head) {
    return new StoredKeys((after, through, _) -> read(after, through), shared, head);
  }

  private CompletableFuture<Records> read(long after, long through) {
    if (++reads == failingRead) {
      return failedFuture(new TimeoutException());
    }
    long from = Math.max(after, goneThrough);
    return completedFuture(
        new Records(
            from,
            LongStream.rangeClosed(from + 1, Math.min(through, from + PAGE))
                .mapToObj(it -> new LogRecord(it, 0, keyAt(it), Bytes.EMPTY))
                .toList()));
  }

  private static long keyAt(long offset) {
    return offset * 0x9E3779B97F4A7C15L;
  }

  private void finishWork() {
    while (work.poll() instanceof Runnable next) {
      next.run();
    }
  }

  /** It has only a clock and a queue of tasks. */
  private TaskEngine engine() {
    return (TaskEngine)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {TaskEngine.class},
            (_, method, arguments) ->
                method.getName().equals("nanoTime") ? ++now : work.add((Runnable) arguments[0]));
  }
}
