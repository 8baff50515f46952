package dev.troupe.tidewire.load;

import dev.troupe.names.Name;
import dev.troupe.names.Registration;
import dev.troupe.process.Bytes;
import dev.troupe.process.CallFailedException;
import dev.troupe.process.Pid;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;

/**
 * Copies each {@link Route}'s log to its node as it grows, for machines that share no disk. What a
 * client got in the last milliseconds before a kill does not get there. It is then as if it had
 * never left the dying machine, as happens on a real socket.
 */
final class Courier {
  private static final Duration POLL = Duration.ofMillis(2);
  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final Duration RETRY = Duration.ofMillis(200);

  /** Some of a log. The reply is how much of it the receiver has now. */
  record Chunk(Route route, long offset, Bytes bytes, Pid<Long> reply) {}

  private final Stage stage;
  private final Map<Route, ClientLog> received = new ConcurrentHashMap<>();
  private final Map<Route, Long> sent = new ConcurrentHashMap<>();

  Courier(Stage stage) {
    this.stage = stage;
  }

  /** Receives logs until it is interrupted. A cut may take its name away for a while. */
  void receive() throws InterruptedException, ExecutionException {
    while (true) {
      Pid<Chunk> receiver = stage.node().spawn((_, chunk) -> chunk.reply.send(store(chunk)));
      Registration<Chunk> registration = address(stage.index()).register(receiver).get();
      if (registration instanceof Registration.Held<Chunk>) {
        stage.node().whenDown(receiver).get();
      } else {
        stage.node().kill(receiver);
        Thread.sleep(RETRY);
      }
    }
  }

  /** Sends one log until it is interrupted. */
  void send(Route route, ClientLog log) throws IOException, InterruptedException {
    for (long offset = 0; ; sent.put(route, offset)) {
      if (offset >= log.length()) {
        Thread.sleep(POLL);
        continue;
      }
      long from = offset;
      ByteBuffer lines = ClientLog.read(route.file(stage), from, Route.CHUNK_BYTES);
      Bytes bytes = Bytes.copyOf(Arrays.copyOf(lines.array(), lines.limit()));
      try {
        offset =
            address(route.to()).<Long>call(reply -> new Chunk(route, from, bytes, reply), PATIENCE);
      } catch (CallFailedException _) {
        Thread.sleep(RETRY);
      }
    }
  }

  boolean hasSent(Route route, ClientLog log) {
    return sent.getOrDefault(route, 0L) == log.length();
  }

  private long store(Chunk chunk) throws IOException {
    ClientLog log = received.get(chunk.route);
    if (log == null) {
      log = new ClientLog(chunk.route.file(stage));
      received.put(chunk.route, log);
    }
    if (chunk.offset == log.length()) {
      log.append(ByteBuffer.wrap(chunk.bytes.toArray()));
    }
    return log.length();
  }

  private Name<Chunk> address(int node) {
    return stage.node().name("clients/" + node, Chunk.class);
  }
}
