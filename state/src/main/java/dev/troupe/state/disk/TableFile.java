package dev.troupe.state.disk;

import java.math.BigInteger;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/**
 * One file of a RocksDB, read by itself and around its damaged blocks. A seek fails just if its key
 * falls into such a block, so the end of one is found by a search among all possible keys.
 */
final class TableFile implements AutoCloseable {
  /** Keys are searched as numbers of so many bytes. */
  private static final int KEY_BYTES = 320;

  private static final BigInteger BEYOND_ALL = BigInteger.ONE.shiftLeft(Byte.SIZE * KEY_BYTES);

  /** A file with more is given up, since each costs thousands of seeks. */
  private static final int MOST_HOLES = 1000;

  private final SstFileReader reader;
  private final ReadOptions reading;

  /** From a key whose seek fails to the next whose seek does not. That is empty if none is. */
  private final NavigableMap<byte[], byte[]> holes = new TreeMap<>(Arrays::compareUnsigned);

  private TableFile(SstFileReader reader, ReadOptions reading) {
    this.reader = reader;
    this.reading = reading;
  }

  /** Null if the few bytes at its end that lead to all others are damaged. */
  static @Nullable TableFile open(Path file, Options options, ReadOptions reading) {
    var reader = new SstFileReader(options);
    try {
      reader.open(file.toString());
      return new TableFile(reader, reading);
    } catch (RocksDBException _) {
      reader.close();
      return null;
    }
  }

  RemnantFolder.Cursor cursorAt(byte[] from) {
    SstFileReaderIterator rows = reader.newIterator(reading);
    return new RemnantFolder.Cursor() {
      private byte @Nullable [] key = seek(rows, from);

      @Override
      public byte @Nullable [] key() {
        return key;
      }

      @Override
      public byte[] value() {
        return rows.value();
      }

      @Override
      public void next() {
        byte[] last = rows.key();
        rows.next();
        key = rows.isValid() ? rows.key() : seek(rows, Arrays.copyOf(last, last.length + 1));
      }

      @Override
      public void close() {
        rows.close();
      }
    };
  }

  /** Goes to the first sound row from a key on, and returns its key. */
  private byte @Nullable [] seek(SstFileReaderIterator rows, byte[] from) {
    byte[] at = from;
    while (!trySeek(rows, at)) {
      var known = holes.floorEntry(at);
      if (known != null && (known.getValue().length == 0 || isBelow(at, known.getValue()))) {
        at = known.getValue();
      } else {
        byte[] end = holes.size() < MOST_HOLES ? endOfHole(rows, at) : new byte[0];
        holes.put(at, end);
        at = end;
      }
      if (at.length == 0) {
        return null;
      }
    }
    return rows.isValid() ? rows.key() : null;
  }

  /** Its steps double, so that it seldom leaps into a later hole. */
  private static byte[] endOfHole(SstFileReaderIterator rows, byte[] within) {
    var failing = new BigInteger(1, Arrays.copyOf(within, KEY_BYTES));
    BigInteger sound = failing.add(BigInteger.ONE);
    for (BigInteger step = BigInteger.TWO;
        sound.compareTo(BEYOND_ALL) < 0 && !trySeek(rows, keyOf(sound));
        step = step.shiftLeft(1)) {
      failing = sound;
      sound = failing.add(step).min(BEYOND_ALL);
    }
    while (sound.subtract(failing).compareTo(BigInteger.ONE) > 0) {
      BigInteger middle = sound.add(failing).shiftRight(1);
      if (trySeek(rows, keyOf(middle))) {
        sound = middle;
      } else {
        failing = middle;
      }
    }
    return sound.equals(BEYOND_ALL) ? new byte[0] : keyOf(sound);
  }

  private static byte[] keyOf(BigInteger number) {
    byte[] bytes = number.add(BEYOND_ALL).toByteArray();
    return Arrays.copyOfRange(bytes, 1, bytes.length);
  }

  private static boolean isBelow(byte[] key, byte[] other) {
    return Arrays.compareUnsigned(key, other) < 0;
  }

  private static boolean trySeek(SstFileReaderIterator rows, byte[] key) {
    try {
      rows.seek(key);
      rows.status();
      return true;
    } catch (RocksDBException _) {
      return false;
    }
  }

  @Override
  public void close() {
    reader.close();
  }
}
