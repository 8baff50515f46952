package dev.troupe.cluster.codec;

import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;

/**
 * The first byte of every value, which says what follows. These bytes are stored on disks: never
 * change or reuse one.
 *
 * <p>A value can be skipped without knowing its class. Fixed-width numbers are big-endian; the
 * others are base-128 varints, zigzagged if signed.
 */
final class ValueKind {
  // Nothing follows.
  static final int NULL = 0;
  static final int FALSE = 1;
  static final int TRUE = 2;

  // A signed varint follows.
  static final int BYTE = 3;
  static final int SHORT = 4;
  static final int CHARACTER = 5;
  static final int INTEGER = 6;
  static final int LONG = 7;

  // 4 and 8 bytes follow.
  static final int FLOAT = 8;
  static final int DOUBLE = 9;

  /** The hash of the class's name and that of the constant's, 4 bytes each. */
  static final int ENUM = 10;

  /**
   * The hash of the class's name (4 bytes); then each field, as a tag (3 bytes) and a value or
   * {@link #DEFAULT}, by rising tag; then {@link #END}. The brief form leaves out the fields that
   * hold their default.
   */
  static final int RECORD = 11;

  /** The incarnation and the number, 8 bytes each; then the length and UTF-8 of the node's name. */
  static final int PID = 12;

  // A count follows, then that many values or pairs. Sets and maps are sorted by their bytes.
  static final int OPTIONAL = 13;
  static final int LIST = 14;
  static final int SET = 15;
  static final int MAP = 16;

  /** The pid for a call's reply: the caller's number (8 bytes), and then as for {@link #PID}. */
  static final int REPLY_PID = 17;

  /**
   * A signed varint, in a field that is declared as a whole number of any width, boxed or not. So
   * the same number has the same bytes after the field has been widened.
   */
  static final int WHOLE = 18;

  /**
   * In a field that holds its default. One byte follows, the kind of that default, so that a reader
   * whose field has another type does not take it for its own.
   */
  static final int DEFAULT = 19;

  /** From here on a length follows, then that many bytes, so an old node can skip a new kind. */
  static final int FIRST_SIZED = 32;

  static final int UTF8 = 32;

  /** For the rare string with half a surrogate pair, which UTF-8 cannot hold. */
  static final int UTF16 = 33;

  static final int BYTES = 34;
  static final int DURATION = 35;
  static final int INSTANT = 36;
  static final int UUID = 37;
  static final int BIG_INTEGER = 38;
  static final int BIG_DECIMAL = 39;
  static final int LOCAL_DATE = 40;
  static final int LOCAL_TIME = 41;
  static final int LOCAL_DATE_TIME = 42;
  static final int OFFSET_DATE_TIME = 43;
  static final int ZONED_DATE_TIME = 44;

  /** How many bytes the tag of a field takes. */
  static final int TAG_BYTES = 3;

  /** Closes a record. No tag begins with this byte. */
  static final int END = 0xFF;

  /**
   * Closes a Java record, except in the brief form, and so says that it has no {@linkplain
   * ValueClassMarks value class}. No tag begins with this byte either.
   */
  static final int END_OF_JAVA = 0xFE;

  private ValueKind() {}

  static boolean isEnd(int next) {
    return next >= END_OF_JAVA;
  }

  /** Whether this is the kind of a whole number of one width. */
  static boolean hasWidth(int kind) {
    return kind >= BYTE && kind <= LONG && kind != CHARACTER;
  }

  /** Stands for the name of a class or of an enum constant. */
  static int hash(String name) {
    CRC32C checksum = new CRC32C();
    checksum.update(name.getBytes(StandardCharsets.UTF_8));
    return (int) checksum.getValue();
  }

  /** Stands for the name of a field. */
  static int tag(String name) {
    return hash(name) & 0x7F_FFFF;
  }
}
