package dev.troupe.log.seat;

import dev.troupe.cluster.protocol.*;
import dev.troupe.log.store.*;
import dev.troupe.log.wire.*;
import dev.troupe.process.*;
import dev.troupe.state.disk.*;
import java.lang.reflect.*;
import java.nio.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;
import java.util.function.*;

/** One seat of thirty.json with real threads and files, and no network. See README.md. */
public class SeatLoad {
  static final int ROOMS = 200_000, USERS = 800_000, SHARDS = 64;
  static final ScheduledExecutorService loop = Executors.newSingleThreadScheduledExecutor();
  static final ExecutorService helpers = Executors.newFixedThreadPool(12);
  static final SplittableRandom random = new SplittableRandom();
  static final Chain EMPTY = new Chain(new Epoch(1, 0, 30_000_000, 0), 0, 3_600_000, 1 << 30, 0, Block.origin(0));
  static final long[] last = new long[ROOMS], round = new long[ROOMS], before = new long[ROOMS];
  static final CommitEncoder encoder = new CommitEncoder();
  static final Map<String, List<Long>> waits = new TreeMap<>();
  static final Map<String, LongAdder> cpu = new ConcurrentSkipListMap<>();
  static final AtomicInteger open = new AtomicInteger();
  static final long AUTHOR = 0x1234_5678_9ABC_DEF1L;
  static StorePipeline store;
  static Storage storage;

  public static void main(String[] args) throws Exception {
    Arrays.fill(round, 1);
    start(args[0]);
    loop.execute(() -> Adapter.tidy(store));
    for (int id = 0; id < USERS; id += 200) {
      List<LogMessage.Request> all = new ArrayList<>();
      for (int user = id; user < id + 200; user++) {
        var head = new Head(new Version(new Ballot(1, 1), 1), Bytes.copyOf(bytes(120)));
        all.add(new LogMessage.Request(user % SHARDS, 1, encoder.pack(name("user/", user), head)));
      }
      while (open.get() > 20) LockSupport.parkNanos(200_000);
      write("fill", all);
    }
    phase("warm", Integer.getInteger("warm", 50), 40_000, 0, 0, 0);
    phase("calm", Integer.getInteger("calm", 60), 40_000, 800, 400, 0);
    phase("recovery", 10, 40_000, 50_000, 10_000, 15_000);
    storage.close();
    long began = System.nanoTime();
    start(args[0]);
    write("restart", List.of(post(0)));
    while (open.get() > 0) Thread.sleep(1);
    System.out.printf("restart %.2f s%n", (System.nanoTime() - began) / 1e9);
    Runtime.getRuntime().halt(0);
  }

  static void phase(String name, int seconds, int posts, int records, int fetches, int promises) throws Exception {
    while (open.get() > 0) Thread.sleep(1);
    loop.submit(() -> { waits.clear(); cpu.clear(); }).get();
    long began = System.nanoTime(), cpuBefore = processNanos(), writtenBefore = written(), rocksBefore = rocksTicks();
    for (int tick = 0; tick < seconds * 200; tick++) {
      LockSupport.parkNanos(began + tick * 5_000_000L - System.nanoTime());
      List<LogMessage.Request> all = new ArrayList<>(), reads = new ArrayList<>();
      for (int i = 0; i < posts / 200; i++) all.add(post(room()));
      for (int i = 0; i < promises / 200; i++) {
        int id = random.nextInt(ROOMS);
        all.add(new LogMessage.Request(id % SHARDS, 1, new LogOperation.Promise(name("room/", id), new Ballot(++round[id], 1))));
      }
      write("commit", all);
      if (tick % 200 == 0) loop.execute(() -> Adapter.tidy(store));
      for (int i = 0; i < records / 200; i++) {
        int id = random.nextInt(USERS);
        reads.add(new LogMessage.Request(id % SHARDS, 1, new LogOperation.Read(name("user/", id))));
        if (reads.size() == 25 || i == records / 200 - 1) {
          var some = List.copyOf(reads);
          job("record", done -> Adapter.lookUp(store, some, done));
          reads.clear();
        }
      }
      for (int i = 0; i < fetches / 200; i++) {
        int id = room();
        var fetch = new LogQuestion.Fetch(name("room/", id), EMPTY.epoch(), new Mark(last[id], AUTHOR), Math.max(0, last[id] - 16), last[id], 1 << 17, false);
        job("history", done -> Adapter.fetch(store, id % SHARDS, fetch, done));
      }
    }
    while (open.get() > 0) Thread.sleep(1);
    double took = (System.nanoTime() - began) / 1e9;
    loop.submit(() -> {
      System.out.printf("%s: %.1f s, %.2f cores", name, took, (processNanos() - cpuBefore) / 1e9 / took);
      System.out.printf(", RocksDB %.3f, %.0f B a commit", (rocksTicks() - rocksBefore) / 100.0 / took, (written() - writtenBefore) / took / posts);
      cpu.forEach((kind, nanos) -> System.out.printf(", %s %.3f", kind, nanos.sum() / 1e9 / took));
      waits.forEach((kind, all) -> {
        Collections.sort(all);
        System.out.printf("; %s %.1f/%.1f ms", kind, all.get(all.size() / 2) / 1e6, all.get(all.size() * 99 / 100) / 1e6);
      });
      System.out.println();
    }).get();
  }

  static void write(String kind, List<LogMessage.Request> all) {
    job(kind, done -> Adapter.write(store, all, done));
  }

  static void job(String kind, Consumer<Consumer<Object>> submit) {
    long began = System.nanoTime();
    open.incrementAndGet();
    loop.execute(() -> submit.accept(result -> {
      waits.computeIfAbsent(result == null ? kind + " refused" : kind, _ -> new ArrayList<>()).add(System.nanoTime() - began);
      open.decrementAndGet();
    }));
  }

  /** A room's share is proportional to its rank to the power of -0.6. */
  static int room() {
    return (int) Math.pow(random.nextDouble(1, Math.pow(ROOMS, 0.4)), 2.5) - 1;
  }

  static LogMessage.Request post(int id) {
    byte[] payload = bytes(random.nextInt(100, 260));
    var record = ByteBuffer.allocate(Block.RECORD_HEADER_BYTES + payload.length);
    Block.putRecord(record, random.nextLong(), payload, 0, payload.length);
    long after = last[id]++;
    long now = System.currentTimeMillis();
    var block = new Block(after, after == 0 ? 0 : AUTHOR, AUTHOR, 1, now, before[id], Bytes.copyOf(record.array()));
    before[id] = block.bytesThrough();
    Head head = Head.NONE.with(new Version(new Ballot(round[id], 1), last[id])).with(EMPTY.with(block).dated(now));
    return new LogMessage.Request(id % SHARDS, 1, encoder.pack(name("room/", id), head));
  }

  static byte[] bytes(int length) {
    var bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  static Bytes name(String kind, int id) {
    return Bytes.copyOf((kind + id).getBytes());
  }

  static long written() {
    try {
      return Files.readAllLines(Path.of("/proc/self/io")).stream().filter(it -> it.startsWith("write_bytes")).mapToLong(it -> Long.parseLong(it.split(" ")[1])).sum();
    } catch (java.io.IOException failure) {
      throw new java.io.UncheckedIOException(failure);
    }
  }

  static long rocksTicks() {
    try (var threads = Files.list(Path.of("/proc/self/task"))) {
      long sum = 0;
      for (Path thread : threads.toList()) {
        String stat = Files.readString(thread.resolve("stat"));
        String[] fields = stat.substring(stat.lastIndexOf(')')).split(" ");
        sum += stat.contains("(rocksdb") ? Long.parseLong(fields[12]) + Long.parseLong(fields[13]) : 0;
      }
      return sum;
    } catch (java.io.IOException failure) {
      throw new java.io.UncheckedIOException(failure);
    }
  }

  static long processNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  @SuppressWarnings("unchecked")
  static void start(String folder) {
    storage = RocksStorage.forBulk(Path.of(folder, "logs"), (byte) 'p');
    InvocationHandler host = (proxy, method, with) -> switch (method.getName()) {
      case "nanoTime" -> System.nanoTime();
      case "random" -> new SplittableRandom();
      case "execute" -> { loop.execute((Runnable) with[0]); yield null; }
      case "schedule" -> {
        var timer = loop.schedule((Runnable) with[1], ((Duration) with[0]).toNanos(), TimeUnit.NANOSECONDS);
        yield (Host.Scheduled) () -> timer.cancel(false);
      }
      case "offload" -> {
        boolean isBeside = with[0].getClass().getName().contains("StoreThreads");
        helpers.execute(() -> {
          var clock = java.lang.management.ManagementFactory.getThreadMXBean();
          long before = clock.getCurrentThreadCpuTime();
          try {
            Object result = ((Callable<?>) with[0]).call();
            String kind = !isBeside ? (result instanceof Integer ? "syncer" : "writer") : result instanceof List ? "lookups and syncs" : "stripes";
            cpu.computeIfAbsent(kind, _ -> new LongAdder()).add(clock.getCurrentThreadCpuTime() - before);
            loop.execute(() -> ((Consumer<Object>) with[1]).accept(result));
          } catch (Exception thrown) {
            thrown.printStackTrace();
          }
        });
        yield null;
      }
      default -> InvocationHandler.invokeDefault(proxy, method, with);
    };
    store = new StorePipeline((Host<?>) Proxy.newProxyInstance(Host.class.getClassLoader(), new Class<?>[] {Host.class}, host), storage, _ -> {});
  }
}
