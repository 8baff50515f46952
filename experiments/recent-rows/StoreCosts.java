import dev.troupe.process.Bytes;
import dev.troupe.state.disk.RocksStorage;
import dev.troupe.state.fact.*;
import dev.troupe.state.memory.Cells;
import dev.troupe.state.store.Store;
import java.lang.management.ManagementFactory;

/**
 * The thread's CPU time for each kind of work of one store with as many rows as a Tidewire node's.
 * With 0 MB every row is settled, which is how all were once stored.
 *
 * <p>java -cp 'verify/target/lib/*' StoreCosts.java MEGABYTES SHARDS FOLDER
 */
static final int ROWS = 1_200_000;
static final int WRITERS = 7;
static final Bytes ROOT = Places.root("presence<Boolean>");
final Random random = new Random(1);
int shards;
int[] counters;

void main(String[] arguments) {
  var cells = new Cells(Long.parseLong(arguments[0]) << 20);
  shards = Integer.parseInt(arguments[1]);
  counters = new int[shards * WRITERS];
  var storage = new RocksStorage(Path.of(arguments[2]));
  var store = new Store(storage.open(), cells, 0);
  time("write, 2,000 to a sync", ROWS, () -> write(store, ROWS, 2_000));
  time("write, 1 to a sync", 5_000, () -> write(store, 5_000, 1));
  var outlines = new ArrayList<Outline>();
  IntStream.range(0, shards).forEach(s -> outlines.add(Outline.decode(store.ledger(s).outline())));
  time("repair: merge", 110_000, () -> heal(store));
  time("repair: supply", 55_000, () -> IntStream.range(0, shards).forEach(s -> store.supply(s, outlines.get(s), 1 << 20)));
  time("subscribe", 66_000, () -> {
    for (int i = 0; i < 66_000; i++) {
      int user = random.nextInt(ROWS / 2);
      store.rows().within(user % shards, "online/u" + user, ROOT, Bytes.EMPTY, 64, true);
    }
  });
  time("list 100 keys", 20, () -> IntStream.range(0, 20).forEach(i -> store.rows().keys("online/", "online/u" + i, 100, _ -> true)));
  time("open", ROWS, () -> new Store(storage.open(), cells, 0));
  storage.close();
}

void write(Store store, int count, int perSync) {
  for (int i = 1; i <= count; i++) {
    int shard = random.nextInt(shards);
    var delta = new Delta(shard, List.of(row(shard)), Bytes.EMPTY);
    store.typeInsteadOf(delta);
    store.merge(delta);
    if (i % perSync == 0) {
      store.commit();
    }
  }
}

void heal(Store store) {
  for (int shard = 0; shard < shards; shard++) {
    var rows = new ArrayList<Row>();
    var removed = new Dots();
    while (rows.size() < 55_000 / shards) {
      int writer = random.nextInt(WRITERS);
      removed.add(2 * writer + 1, random.nextInt(counters[shard * WRITERS + writer] * 9 / 10));
      rows.add(row(shard));
    }
    store.merge(new Delta(shard, rows, removed.encode()));
    if (shard % Math.max(1, shards / 13) == 0) {
      store.commit();
    }
  }
  store.commit();
}

Row row(int shard) {
  int writer = random.nextInt(WRITERS);
  byte[] process = new byte[18];
  random.nextBytes(process);
  String key = "online/u" + (random.nextInt(ROWS / 2 / shards) * shards + shard);
  return new Row(key, Places.child(ROOT, process), 2 * writer + 1, counters[shard * WRITERS + writer]++, Bytes.copyOf(new byte[9]));
}

void time(String what, int count, Runnable work) {
  long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  work.run();
  long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
  IO.println("%-24s %6.1f us each, %6.2f s".formatted(what, nanos / 1e3 / count, nanos / 1e9));
}
