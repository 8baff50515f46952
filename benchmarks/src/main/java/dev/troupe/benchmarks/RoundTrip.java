package dev.troupe.benchmarks;

import dev.troupe.cluster.Factory;
import dev.troupe.process.Behavior;
import dev.troupe.process.Bytes;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Processes;
import dev.troupe.process.runtime.Engine;
import dev.troupe.process.runtime.EngineSettings;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/** Two processes play ping-pong for 3 seconds, after a warm-up. */
final class RoundTrip {
  static final Factory<String, Ping> ECHO = new Factory<>("echo", String.class, Ping.class);

  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final Bytes TEXT = Bytes.copyOf(new byte[120]);

  record Ping(Pid<Pong> replyTo, long sequence, Bytes text) {}

  record Pong(long sequence, Bytes text) {}

  private static final class Client implements Behavior<Pong> {
    private final Pid<Ping> echo;
    private final CompletableFuture<Histogram> result;
    private final Histogram nanos = new Histogram(3);
    private final long measuredFrom;
    private long sentAt = System.nanoTime();
    private long sequence;

    Client(Pid<Ping> echo, long warmUpNanos, CompletableFuture<Histogram> result) {
      this.echo = echo;
      this.measuredFrom = System.nanoTime() + warmUpNanos;
      this.result = result;
    }

    @Override
    public void onStart(Context<Pong> self) {
      echo.send(new Ping(self.pid(), sequence, TEXT));
    }

    @Override
    public void onMessage(Context<Pong> self, Pong pong) {
      long now = System.nanoTime();
      if (pong.sequence() != sequence++) {
        result.completeExceptionally(new IllegalStateException("Out of order: " + pong));
      } else if (now - measuredFrom > PERIOD_NANOS) {
        result.complete(nanos);
      } else {
        if (now - measuredFrom > 0) {
          nanos.recordValue(now - sentAt);
        }
        sentAt = now;
        echo.send(new Ping(self.pid(), sequence, TEXT));
      }
    }
  }

  private RoundTrip() {}

  static Map<String, Number> local(String key) throws Exception {
    try (Engine engine = Engine.start(EngineSettings.named("micro"))) {
      return play(key, engine, engine.spawn(echo()), PERIOD_NANOS);
    }
  }

  static Map<String, Number> remote(String key) throws Exception {
    try (Nodes nodes = Nodes.withFar(1)) {
      // At a few thousand trips a second, the JIT needs longer to see enough of them.
      return play(key, nodes.near(), nodes.startFar(ECHO), 5 * PERIOD_NANOS);
    }
  }

  static Behavior<Ping> echo() {
    return (_, ping) -> ping.replyTo().send(new Pong(ping.sequence(), ping.text()));
  }

  private static Map<String, Number> play(
      String key, Processes processes, Pid<Ping> echo, long warmUpNanos) throws Exception {
    var result = new CompletableFuture<Histogram>();
    processes.spawn(new Client(echo, warmUpNanos, result));
    Histogram nanos = result.get(1, TimeUnit.MINUTES);
    return Map.of(
        key,
        nanos.getValueAtPercentile(50) / 1e3,
        key.replace("_us", "_p99_us"),
        nanos.getValueAtPercentile(99) / 1e3);
  }
}
