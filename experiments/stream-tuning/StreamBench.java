import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.security.*;
import dev.troupe.cluster.stream.*;
import dev.troupe.cluster.transport.Transport;
import dev.troupe.cluster.view.*;
import dev.troupe.process.NodeId;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;

/**
 * Frames of 120 bytes between two JVMs on loopback. Arguments: tls|plain, then any of flood:THREADS,
 * callers:THREADS (each waits for its echo), paced:FRAMES_PER_SECOND (echoed, at random times) and
 * urgent:THREADS (one caller on the urgent lane, beside a flood). With -Dpeers=N the far JVM holds N
 * nodes, and paced frames go to one at random.
 */
public class StreamBench {
  static final byte DROP = 0, ECHO = 1, REPLY = 2;
  static final long SECONDS = 3;
  static volatile Stream stream;
  static volatile boolean running;
  static final Semaphore[] callers = new Semaphore[1024];
  static final long[] latencies = new long[20_000_000];
  static volatile int replies;
  static Transport transport;
  static final int PEERS = Integer.getInteger("peers", 1);
  static final List<Stream> streams = new CopyOnWriteArrayList<>();

  public static void main(String[] arguments) throws Exception {
    boolean child = arguments[0].equals("child");
    Path folder = child ? Path.of(arguments[2]) : Files.createTempDirectory("bench");
    if (!child) CertificateAuthority.create(folder, "bench").issue("node", folder);
    String mode = arguments[child ? 1 : 0];
    Security security = mode.equals("plain") ? new Security.Plaintext()
        : new Security.MutualTls(folder.resolve("ca.pem"), folder.resolve("node.pem"), folder.resolve("node.key"));
    var any = new Address("127.0.0.1", 0);
    Arrays.setAll(callers, _ -> new Semaphore(0));
    var nodes = new ArrayList<Transport>();
    for (int i = 0; i < (child ? PEERS : 1); i++) {
      var self = new Member(new NodeId(child ? "b" + i : "a", 1), any, "z");
      nodes.add(transport = new Transport(StreamSettings.of("bench", self), any, security));
      transport.streams().serve(Channel.PROCESSES, StreamBench::receiver);
      transport.start();
    }
    if (child) {
      long start = System.nanoTime();
      nodes.forEach(node -> node.streams().dial(Address.parse(arguments[3])));
      while (streams.size() < PEERS) Thread.sleep(1);
      System.err.println(PEERS + " streams open after " + (System.nanoTime() - start) / 1_000_000 + " ms");
      System.in.read();
      return;
    }
    var command = new ArrayList<>(List.of(ProcessHandle.current().info().command().get()));
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), "StreamBench", "child", mode, folder.toString(), transport.streams().self().address().toString()));
    Process other = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    while (streams.size() < PEERS) Thread.sleep(10);
    run("flood:1", other, false);
    run("callers:4", other, false);
    for (int i = 1; i < arguments.length; i++) run(arguments[i], other, true);
    other.destroy();
  }

  static Receiver receiver(Stream opened) {
    stream = opened;
    streams.add(opened);
    long[] expected = new long[1024];
    return new Receiver() {
      public void onFrame(byte[] bytes, int offset, int length) {
        var frame = ByteBuffer.wrap(bytes);
        int sender = frame.getInt(offset + 1);
        long value = frame.getLong(offset + 5);
        switch (bytes[offset]) {
          case DROP -> {
            if (value != 0 && value != expected[sender]) throw new IllegalStateException("out of order");
            expected[sender] = value + 1;
          }
          case ECHO -> {
            bytes[offset] = REPLY;
            opened.send(sender == 1000 ? Lane.URGENT : Lane.LIVE, Channel.PROCESSES, bytes, offset, length);
          }
          default -> {
            latencies[replies] = System.nanoTime() - value;
            replies++;
            if (sender >= 0) callers[sender].release();
          }
        }
      }

      public void onEnded(Ending ending) {
        System.err.println("ended: " + ending);
        Runtime.getRuntime().halt(1);
      }
    };
  }

  static void run(String test, Process other, boolean report) throws Exception {
    String kind = test.split(":")[0];
    int amount = Integer.parseInt(test.split(":")[1]);
    replies = 0;
    running = true;
    Traffic before = transport.statistics().total();
    long cpu = other.info().totalCpuDuration().get().toNanos(), start = System.nanoTime();
    var threads = new ArrayList<Thread>();
    long own = networkThreadNanos();
    if (kind.equals("urgent")) threads.add(Thread.ofVirtual().start(() -> send("callers", 1000, 1)));
    for (int i = 0; i < (kind.equals("paced") ? 1 : amount); i++) {
      int id = i;
      threads.add((kind.equals("paced") ? Thread.ofPlatform() : Thread.ofVirtual()).start(() -> send(kind, id, amount)));
    }
    Thread.sleep(SECONDS * 1000);
    running = false;
    for (Thread thread : threads) thread.join();
    double seconds = (System.nanoTime() - start) / 1e9;
    cpu = other.info().totalCpuDuration().get().toNanos() - cpu;
    own = networkThreadNanos() - own;
    Traffic after = transport.statistics().total();
    long frames = after.lane(Lane.LIVE).framesSent() - before.lane(Lane.LIVE).framesSent();
    long arrived = frames - stream.backlog(Lane.LIVE) / 125;
    Thread.sleep(300);
    long[] sorted = Arrays.copyOf(latencies, Math.max(replies, 1));
    Arrays.sort(sorted);
    if (report) System.out.printf("%-14s %,11.0f frames/s %8.1f frames/flush  network thread %.2f, far JVM %.2f cores%s%n", test, arrived / seconds,
        frames / (double) (after.flushes() - before.flushes()), own / 1e9 / seconds, cpu / 1e9 / seconds,
        replies == 0 ? "" : "  round trip p50 %d p99 %d us".formatted(sorted[sorted.length / 2] / 1000, sorted[(int) (sorted.length * .99)] / 1000));
  }

  static long networkThreadNanos() {
    return Thread.getAllStackTraces().keySet().stream().filter(each -> each.getName().startsWith("troupe-network"))
        .mapToLong(each -> ManagementFactory.getThreadMXBean().getThreadCpuTime(each.threadId())).sum();
  }

  static void send(String kind, int id, int amount) {
    var frame = ByteBuffer.allocate(120);
    var random = new SplittableRandom();
    random.nextBytes(frame.array());
    long due = System.nanoTime();
    try {
      for (long number = 0; running; number++) {
        switch (kind) {
          case "flood", "urgent" -> frame.put(0, DROP).putInt(1, id).putLong(5, number);
          case "callers" -> frame.put(0, ECHO).putInt(1, id).putLong(5, System.nanoTime());
          default -> {
            due += (long) (random.nextExponential() * 1e9 / amount);
            LockSupport.parkNanos(due - System.nanoTime());
            frame.put(0, ECHO).putInt(1, -1).putLong(5, System.nanoTime());
          }
        }
        Stream to = kind.equals("paced") ? streams.get(random.nextInt(PEERS)) : stream;
        to.send(id == 1000 ? Lane.URGENT : Lane.LIVE, Channel.PROCESSES, frame.array(), 0, 120);
        if (id != 1000 && stream.isCongested(Lane.LIVE)) {
          var clear = new java.util.concurrent.CountDownLatch(1);
          stream.whenClear(Lane.LIVE, clear::countDown);
          clear.await(5, java.util.concurrent.TimeUnit.SECONDS);
        }
        if (kind.equals("callers")) callers[id].acquire();
      }
    } catch (InterruptedException _) {
    }
  }
}
