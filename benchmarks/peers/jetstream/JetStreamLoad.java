import static java.nio.charset.StandardCharsets.UTF_8;

import io.nats.client.Connection;
import io.nats.client.JetStreamApiException;
import io.nats.client.Message;
import io.nats.client.Nats;
import io.nats.client.Options;
import io.nats.client.api.StorageType;
import io.nats.client.api.StreamConfiguration;
import io.nats.client.impl.Headers;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Offers each rate for ten seconds in an open loop, and times each post from when it was due. */
public final class JetStreamLoad {
  private static final int CONNECTIONS = 6;
  private static final int ROOMS = 50_000;
  private static final int POST_BYTES = 120;
  private static final int SECONDS = 10;
  private static final int WARM_UP_RATE = 20_000;

  private final int streams;
  private final int rate;

  /** For each post, in nanoseconds. It is 0 until the post is acknowledged. */
  private final AtomicLongArray latencies;

  private final long began = System.nanoTime() + Duration.ofMillis(200).toNanos();

  private JetStreamLoad(int streams, int rate) {
    this.streams = streams;
    this.rate = rate;
    latencies = new AtomicLongArray(rate * SECONDS);
  }

  public static void main(String[] arguments) throws Exception {
    int streams = Integer.parseInt(arguments[0]);
    List<Connection> connections = new ArrayList<>();
    try {
      for (int i = 0; i < CONNECTIONS; i++) {
        var options = new Options.Builder().server("nats://127.0.0.1:1422" + i % 3);
        connections.add(
            Nats.connectReconnectOnConnect(options.maxMessagesInOutgoingQueue(1 << 20).build()));
      }
      for (int stream = 0; stream < streams; stream++) {
        addStream(connections.getFirst(), "s" + stream);
      }
      new JetStreamLoad(streams, WARM_UP_RATE).run(connections);
      for (int i = 1; i < arguments.length; i++) {
        var load = new JetStreamLoad(streams, Integer.parseInt(arguments[i]));
        load.run(connections);
        System.out.println(load.report());
      }
    } finally {
      for (Connection connection : connections) {
        connection.close();
      }
    }
  }

  /** It is refused until the servers have elected a leader. */
  private static void addStream(Connection connection, String name) throws Exception {
    var stream =
        StreamConfiguration.builder()
            .name(name)
            .subjects(name + ".>")
            .storageType(StorageType.File)
            .replicas(3)
            .duplicateWindow(Duration.ofSeconds(60));
    for (int tries = 1; ; tries++) {
      try {
        connection.jetStreamManagement().addStream(stream.build());
        return;
      } catch (IOException | JetStreamApiException failure) {
        if (tries == 20) {
          throw failure;
        }
        Thread.sleep(500);
      }
    }
  }

  private void run(List<Connection> connections) throws InterruptedException {
    List<Thread> posters =
        IntStream.range(0, CONNECTIONS)
            .mapToObj(i -> Thread.ofPlatform().start(() -> post(connections.get(i), i)))
            .toList();
    for (Thread poster : posters) {
      poster.join();
    }
    Thread.sleep(2000);
  }

  private void post(Connection connection, int first) {
    String inbox = connection.createInbox() + ".";
    connection.createDispatcher(reply -> onReply(inbox, reply)).subscribe(inbox + "*");
    var random = new SplittableRandom();
    for (int number = first; number < latencies.length(); number += CONNECTIONS) {
      LockSupport.parkNanos(dueOf(number) - System.nanoTime());
      // A room's share is proportional to its rank to the power of -0.8, as in the workloads.
      int room = (int) Math.pow(random.nextDouble(1, Math.pow(ROOMS, 0.2)), 5);
      var post = new byte[POST_BYTES];
      random.nextBytes(post);
      Headers key = new Headers().put("Nats-Msg-Id", Long.toString(dueOf(number), 36));
      connection.publish("s" + room % streams + "." + room, inbox + number, key, post);
    }
  }

  private void onReply(String inbox, Message reply) {
    String text = reply.getData() == null ? "" : new String(reply.getData(), UTF_8);
    if (!text.isEmpty() && !text.contains("error")) {
      int number = Integer.parseInt(reply.getSubject().substring(inbox.length()));
      latencies.set(number, System.nanoTime() - dueOf(number));
    }
  }

  private long dueOf(int number) {
    return began + number * 1_000_000_000L / rate;
  }

  private String report() {
    long[] sorted =
        IntStream.range(0, latencies.length())
            .mapToLong(latencies::get)
            .filter(nanos -> nanos != 0)
            .sorted()
            .toArray();
    return "{\"system\": \"jetstream\", \"rate\": %d, \"unacknowledged\": %d, \"p50_ms\": %s, \"p99_ms\": %s}"
        .formatted(
            rate, latencies.length() - sorted.length, millis(sorted, 0.5), millis(sorted, 0.99));
  }

  /** Of all posts, so it is null if too few were acknowledged. */
  private String millis(long[] sorted, double share) {
    int rank = (int) (latencies.length() * share);
    return rank < sorted.length ? String.format(Locale.ROOT, "%.1f", sorted[rank] / 1e6) : "null";
  }
}
