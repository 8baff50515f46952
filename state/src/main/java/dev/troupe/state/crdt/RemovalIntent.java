package dev.troupe.state.crdt;

import dev.troupe.cluster.codec.Varints;
import dev.troupe.process.Bytes;
import dev.troupe.state.State;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A row that says which dots a delta has removed within a scope. Once a row is gone nothing else
 * tells where it was, so a later removal there could not name it, and would rest on the few disks
 * that the first may have reached. As a row, a removal intent survives restarts and travels by
 * repair, ahead of the removal that it tells of. It lies in its key's shard, under a key that no
 * reader asks for.
 *
 * <p>Invariant: a removal intent is removed only when its dots are removed on three disks, or by a
 * delta with another removal intent of the same scope that names them.
 */
public final class RemovalIntent {
  /** What the keys of all removal intents start with. */
  public static final String KEYS = State.RESERVED_PREFIX + "trace/";

  /** The place within which all removal intents of a key lie. */
  public static final Bytes ROOT = Places.root("trace");

  private RemovalIntent() {}

  /** The key under which the removal intents of {@code key} lie. */
  public static String keyFor(String key) {
    return KEYS + key;
  }

  /** A new removal intent of the removal of {@code dots}, all of which lie within a scope. */
  public static Row of(
      DotAllocator dotAllocator,
      int shard,
      String key,
      Bytes scope,
      Dots dots,
      List<Row> baselines) {
    long serial = dotAllocator.next(shard);
    return dotAllocator.row(keyFor(key), place(scope, serial), serial, value(dots, baselines));
  }

  /** Whether a row is one. */
  public static boolean is(Row row) {
    return row.key().startsWith(KEYS);
  }

  /** The key whose removal intents lie under {@code intentKey}. */
  public static String subject(String intentKey) {
    return intentKey.substring(KEYS.length());
  }

  /**
   * The value of a removal intent: the dots that a delta removes, and the baselines that go with
   * that.
   */
  public static Bytes value(Dots dots, List<Row> baselines) {
    var out = new ByteSink();
    write(out, dots.encode());
    for (Row baseline : baselines) {
      write(out, baseline.place());
      out.writeLong(baseline.writer()).writeVarint(baseline.counter());
      write(out, baseline.value());
    }
    return out.toBytes();
  }

  /** The dots that a removal intent names. */
  public static Dots dots(Row intent) {
    return Dots.decode(read(intent.value().asBuffer()));
  }

  /**
   * The {@linkplain Baseline baselines} without which a removal intent's dots must not be removed.
   */
  public static List<Row> baselines(Row intent) {
    ByteBuffer in = intent.value().asBuffer();
    var _ = read(in);
    var baselines = new ArrayList<Row>();
    while (in.hasRemaining()) {
      String key = Baseline.keyFor(subject(intent.key()));
      baselines.add(new Row(key, read(in), in.getLong(), Varints.read(in), read(in)));
    }
    return baselines;
  }

  private static void write(ByteSink out, Bytes bytes) {
    out.writeVarint(bytes.length()).write(bytes);
  }

  private static Bytes read(ByteBuffer in) {
    byte[] bytes = new byte[Varints.read(in)];
    in.get(bytes);
    return Bytes.copyOf(bytes);
  }

  /**
   * The place of a removal intent. Its writer's {@code serial} keeps it from displacing another.
   */
  public static Bytes place(Bytes scope, long serial) {
    return Places.withNumber(exactly(scope), serial);
  }

  /**
   * The places that hold the removal intents of all removals that may have touched {@code scope}:
   * those of each scope above it, and those within it.
   */
  public static List<Bytes> around(Bytes scope) {
    var places = new ArrayList<Bytes>();
    for (Bytes above = Bytes.EMPTY; above.length() < scope.length(); ) {
      places.add(exactly(above));
      above =
          above.length() == 0
              ? Places.root(Places.type(scope))
              : Places.childToward(scope, above.length());
    }
    places.add(Bytes.copyOf(rooted(scope, 0)));
    return places;
  }

  /**
   * The place that holds the removal intents of one scope, and of none below it. Neither a type nor
   * a segment is empty, so no place below a scope goes on with a zero.
   */
  public static Bytes exactly(Bytes scope) {
    return Bytes.copyOf(rooted(scope, 1));
  }

  private static byte[] rooted(Bytes scope, int zeros) {
    byte[] place = Arrays.copyOf(ROOT.toArray(), ROOT.length() + scope.length() + zeros);
    scope.copyTo(place, ROOT.length());
    return place;
  }
}
