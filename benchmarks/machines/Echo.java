import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * The network's floor: a full mesh of bare TCP connections, on which each machine sends echoes to
 * random peers, open loop, and answers theirs. Run it on all machines at once:
 *
 * <pre>java Echo.java INDEX HOST:PORT,... ECHOES_PER_SECOND SECONDS [FILE]</pre>
 *
 * <p>FILE gets a line for each echo: when it came back in Unix milliseconds, and its microseconds.
 */
public final class Echo {
  private static final int BYTES = 200;
  private static final long SECOND = 1_000_000_000;
  private static final long WARM_UP = 8 * SECOND;
  private static final long LINGER = 5 * SECOND;
  private static final byte QUESTION = 0;
  private static final byte ANSWER = 1;

  private final List<SocketChannel> peers = new ArrayList<>();
  private final Selector selector = Selector.open();
  private final long[] roundTrips = new long[10_000_000];
  private final PrintStream each;
  private volatile int count;
  private long from;
  private long until;

  private Echo(PrintStream each) throws IOException {
    this.each = each;
  }

  public static void main(String[] args) throws Exception {
    var each =
        args.length > 4 ? new FileOutputStream(args[4], true) : OutputStream.nullOutputStream();
    Echo echo = new Echo(new PrintStream(each));
    echo.connect(Integer.parseInt(args[0]), args[1].split(","));
    echo.from = System.nanoTime() + WARM_UP;
    echo.until = echo.from + Long.parseLong(args[3]) * SECOND;
    Thread.ofPlatform().daemon().start(echo::listen);
    echo.ask(Double.parseDouble(args[2]));
    echo.report();
  }

  private void connect(int index, String[] addresses) throws Exception {
    try (var server = ServerSocketChannel.open()) {
      server.bind(new InetSocketAddress(parse(addresses[index]).getPort()), addresses.length);
      for (int peer = 0; peer < addresses.length; peer++) {
        if (peer != index) {
          SocketChannel channel = peer < index ? dial(parse(addresses[peer])) : server.accept();
          channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
          channel.register(selector, SelectionKey.OP_READ, ByteBuffer.allocateDirect(64 * BYTES));
          peers.add(channel);
        }
      }
    }
  }

  private static SocketChannel dial(InetSocketAddress address) throws Exception {
    for (int attempt = 1; ; attempt++) {
      try {
        return SocketChannel.open(address);
      } catch (IOException e) {
        if (attempt == 300) {
          throw e;
        }
        Thread.sleep(100);
      }
    }
  }

  private static InetSocketAddress parse(String address) {
    String[] parts = address.split(":");
    return new InetSocketAddress(parts[0], Integer.parseInt(parts[1]));
  }

  /** A round trip runs from when it was due, as a post's latency does. */
  private void ask(double perSecond) {
    SplittableRandom random = new SplittableRandom();
    ByteBuffer out = ByteBuffer.allocateDirect(BYTES);
    for (long due = System.nanoTime(); due < until + LINGER; ) {
      due += (long) (random.nextExponential() * SECOND / perSecond);
      while (System.nanoTime() < due) {
        LockSupport.parkNanos(due - System.nanoTime());
      }
      send(peers.get(random.nextInt(peers.size())), out, QUESTION, due);
    }
  }

  private void listen() {
    ByteBuffer out = ByteBuffer.allocateDirect(BYTES);
    try {
      while (true) {
        selector.select(key -> read(key, out));
      }
    } catch (IOException e) {
      throw new IllegalStateException(e);
    }
  }

  private void read(SelectionKey key, ByteBuffer out) {
    SocketChannel channel = (SocketChannel) key.channel();
    ByteBuffer in = (ByteBuffer) key.attachment();
    try {
      if (channel.read(in) < 0) {
        key.cancel();
      }
    } catch (IOException _) {
      key.cancel(); // The peer has finished.
    }
    for (in.flip(); in.remaining() >= BYTES; in.position(in.position() + BYTES)) {
      long due = in.getLong(in.position() + 1);
      if (in.get(in.position()) == QUESTION) {
        send(channel, out, ANSWER, due);
      } else if (due >= from && due < until) {
        roundTrips[count] = System.nanoTime() - due;
        each.print(System.currentTimeMillis() + " " + roundTrips[count] / 1000 + "\n");
        count++;
      }
    }
    in.compact();
  }

  private static void send(SocketChannel channel, ByteBuffer out, byte kind, long due) {
    out.clear().put(0, kind).putLong(1, due);
    synchronized (channel) {
      try {
        while (out.hasRemaining()) {
          channel.write(out);
        }
      } catch (IOException _) {
        // The peer has finished.
      }
    }
  }

  private void report() {
    long[] sorted = Arrays.copyOf(roundTrips, count);
    Arrays.sort(sorted);
    System.out.printf(
        Locale.ROOT,
        "{\"echoes\":%d,\"p50\":%.2f,\"p99\":%.2f,\"max\":%.1f}%n",
        sorted.length,
        sorted[sorted.length / 2] / 1e6,
        sorted[(int) (sorted.length * 0.99)] / 1e6,
        sorted[sorted.length - 1] / 1e6);
  }
}
