package dev.troupe.names.lock;
import dev.troupe.names.wire.Spelling;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * A replica's table as a plain HashMap, beside the packed NameTable, in 512 shards.
 *
 * <pre>
 * javac -cp names/target/classes -d /tmp/x experiments/replica-table/MapTable.java
 * java -XX:+UseCompactObjectHeaders -cp names/target/classes:/tmp/x dev.troupe.names.lock.MapTable
 * </pre>
 */
final class MapTable {
  private static final int NAMES = 415_000;
  private static final int SHARDS = 512;
  private static final Object GRANT = new Object();

  public static void main(String[] arguments) {
    for (int round = 0; round < 3; round++) {
      MapTable.<Map<String, Object>>measure("HashMap", HashMap::new, (it, name) -> it.put(name, GRANT));
      MapTable.<NameTable<Object>>measure("NameTable", NameTable::new, (it, name) -> it.put(Spelling.of(name), GRANT));
    }
  }

  private static <T> void measure(String what, Supplier<T> empty, BiConsumer<T, String> put) {
    long before = liveHeap();
    var shards = java.util.stream.Stream.generate(empty).limit(SHARDS).toList();
    long text = 0;
    long start = System.nanoTime();
    for (int i = 0; i < NAMES; i++) {
      String name = "user/" + i;
      text += name.length();
      put.accept(shards.get((i * 0x9E3779B9) >>> 23), name);
    }
    long nanos = System.nanoTime() - start;
    long bytes = liveHeap() - before - text;
    System.out.printf("%s: %d bytes a name beside its text, %d ns a put%n", what, bytes / NAMES, nanos / NAMES);
    java.lang.ref.Reference.reachabilityFence(shards);
  }

  private static long liveHeap() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
