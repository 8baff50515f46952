package dev.troupe.topics.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The pages of all {@link FiledKeys} of a node, in one file. They only copy what the logs have, so
 * the file is never synced, and vanishes with the node. Only {@link #execute} is thread-safe, and
 * all else belongs in the tasks that it runs.
 */
public final class KeyFile implements Executor {
  static final int PAGE_BYTES = 4096;

  /** Where a page lies, and how to tell that it has come back as it was written. */
  record Page(int number, int checksum) {}

  /** A page does not come back as it was written. */
  public static final class DamageException extends IOException {
    private static final long serialVersionUID = 1;

    DamageException(@Nullable IOException cause) {
      super("The file of keys is damaged", cause);
    }
  }

  private final Callable<FileChannel> opener;
  private final Executor oneAtATime;
  private final BitSet used = new BitSet();
  private @Nullable FileChannel channel;
  private int firstFree;

  /** The file is made only once a page is written. */
  public KeyFile(Path path, Executor oneAtATime) {
    this(() -> FileChannel.open(path, CREATE, READ, WRITE, DELETE_ON_CLOSE), oneAtATime);
  }

  public KeyFile(Callable<FileChannel> opener, Executor oneAtATime) {
    this.opener = opener;
    this.oneAtATime = oneAtATime;
  }

  @Override
  public void execute(Runnable task) {
    oneAtATime.execute(task);
  }

  /** Writes all of a page's buffer. */
  Page write(ByteBuffer bytes) throws IOException {
    int number = used.nextClearBit(firstFree);
    for (bytes.clear(); bytes.hasRemaining(); ) {
      channel().write(bytes, (long) number * PAGE_BYTES + bytes.position());
    }
    used.set(number);
    firstFree = number + 1;
    return new Page(number, checksumOf(bytes.clear()));
  }

  void read(Page page, ByteBuffer into) throws DamageException {
    try {
      for (into.clear(); into.hasRemaining(); ) {
        if (channel().read(into, (long) page.number() * PAGE_BYTES + into.position()) < 0) {
          throw new EOFException();
        }
      }
    } catch (IOException failure) {
      throw new DamageException(failure);
    }
    if (checksumOf(into.clear()) != page.checksum()) {
      throw new DamageException(null);
    }
  }

  void free(int[] numbers) {
    for (int number : numbers) {
      used.clear(number);
      firstFree = Math.min(firstFree, number);
    }
    try {
      if (channel != null) {
        channel.truncate((long) used.length() * PAGE_BYTES);
      }
    } catch (IOException _) {
      // The pages are used again in any case.
    }
  }

  public void close() {
    try {
      if (channel != null) {
        channel.close();
      }
    } catch (IOException _) {
      // Nothing in it is needed any more.
    }
  }

  private FileChannel channel() throws IOException {
    if (channel == null) {
      try {
        channel = opener.call();
      } catch (Exception failure) {
        throw new IOException("The file of keys cannot be made", failure);
      }
    }
    return channel;
  }

  private static int checksumOf(ByteBuffer page) {
    var sum = new CRC32C();
    sum.update(page.array());
    return (int) sum.getValue();
  }
}
