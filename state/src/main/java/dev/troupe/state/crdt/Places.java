package dev.troupe.state.crdt;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.cluster.codec.Varints;
import dev.troupe.process.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A place is the name of a key's type, a NUL, and then one segment for each map key or set element
 * on the way down. A segment starts with its length, so whatever lies within a value has that
 * value's place as a prefix, and nothing else has. The empty place stands for the whole key. A
 * row's place may have one more segment, for its {@link Omissions}.
 */
public final class Places {
  private Places() {}

  /** The place of the whole value of a type. */
  public static Bytes root(String type) {
    return Bytes.copyOf((type + '\0').getBytes(UTF_8));
  }

  /** The type that a place other than the empty one belongs to. */
  public static String type(Bytes place) {
    return new String(place.toArray(), 0, rootLength(place) - 1, UTF_8);
  }

  /** How much of a place other than the empty one is its {@link #root}. */
  public static int rootLength(Bytes place) {
    int length = 1;
    while (place.get(length - 1) != 0) {
      length++;
    }
    return length;
  }

  /** One step down. */
  public static Bytes child(Bytes parent, byte[] segment) {
    return new ByteSink().write(parent).writeVarint(segment.length).write(segment).toBytes();
  }

  /** The segment of {@code place} that follows a parent of the given length. */
  public static byte[] segment(Bytes place, int parentLength) {
    ByteBuffer in = place.asBuffer().position(parentLength);
    byte[] segment = new byte[Varints.read(in)];
    in.get(segment);
    return segment;
  }

  /** The elements and keys on the way to a leaf, or to a place above one. */
  public static List<byte[]> segments(Bytes place) {
    var segments = new ArrayList<byte[]>();
    for (int end = rootLength(place); end < place.length(); end = childLength(place, end)) {
      segments.add(segment(place, end));
    }
    return segments;
  }

  /** The child, of a parent of the given length, within which {@code place} lies. */
  public static Bytes childToward(Bytes place, int parentLength) {
    return first(childLength(place, parentLength), place);
  }

  /** The length of that child. */
  public static int childLength(Bytes place, int parentLength) {
    ByteBuffer in = place.asBuffer().position(parentLength);
    return Varints.read(in) + in.position();
  }

  static Bytes first(int length, Bytes place) {
    return length == place.length() ? place : Bytes.copyOf(place.toArray(), 0, length);
  }

  /** The root of a leaf's type, and each place on the way down from there, but not the leaf. */
  public static List<Bytes> above(Bytes leaf) {
    var above = new ArrayList<Bytes>(2);
    Bytes place = Bytes.copyOf(leaf.toArray(), 0, rootLength(leaf));
    for (; place.length() < leaf.length(); place = childToward(leaf, place.length())) {
      above.add(place);
    }
    return above;
  }

  /** Whether {@code place} is {@code scope} or lies within it. */
  public static boolean isWithin(Bytes place, Bytes scope) {
    return place.startsWith(scope);
  }

  /** The place that lies within {@code to} as {@code place} does within {@code from}. */
  public static Bytes moved(Bytes place, Bytes from, Bytes to) {
    byte[] rest = Arrays.copyOfRange(place.toArray(), from.length(), place.length());
    return new ByteSink().write(to).write(rest).toBytes();
  }

  /** The least position after everything within a place other than the empty one. */
  public static Bytes after(Bytes place) {
    return Bytes.copyOf(after(place.toArray()));
  }

  /** The least bytes that sort after all that start with {@code prefix}. */
  public static byte[] after(byte[] prefix) {
    int length = prefix.length;
    while (prefix[length - 1] == (byte) 0xff) {
      length--;
    }
    byte[] after = Arrays.copyOf(prefix, length);
    after[length - 1]++;
    return after;
  }

  /** A place followed by eight bytes. */
  public static Bytes withNumber(Bytes place, long number) {
    byte[] longer = new byte[place.length() + Long.BYTES];
    place.copyTo(longer, 0);
    ByteBuffer.wrap(longer).putLong(place.length(), number);
    return Bytes.copyOf(longer);
  }
}
