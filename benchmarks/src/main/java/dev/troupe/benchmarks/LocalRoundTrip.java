package dev.troupe.benchmarks;

import dev.troupe.process.Behavior;
import dev.troupe.process.Bytes;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.runtime.Engine;
import dev.troupe.process.runtime.EngineSettings;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/** Two processes of one node play ping-pong for 3 seconds, after as long a warm-up. */
final class LocalRoundTrip {
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final Bytes TEXT = Bytes.copyOf(new byte[120]);

  record Ping(Pid<Pong> replyTo, long sequence, Bytes text) {}

  record Pong(long sequence, Bytes text) {}

  private static final class Client implements Behavior<Pong> {
    private final Pid<Ping> echo;
    private final CompletableFuture<Histogram> result;
    private final Histogram nanos = new Histogram(3);
    private final long measuredFrom = System.nanoTime() + PERIOD_NANOS;
    private long sentAt = System.nanoTime();
    private long sequence;

    Client(Pid<Ping> echo, CompletableFuture<Histogram> result) {
      this.echo = echo;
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

  private LocalRoundTrip() {}

  static Map<String, Number> take(String key) throws Exception {
    try (Engine engine = Engine.start(EngineSettings.named("micro"))) {
      Pid<Ping> echo =
          engine.spawn((_, ping) -> ping.replyTo().send(new Pong(ping.sequence(), ping.text())));
      var result = new CompletableFuture<Histogram>();
      engine.spawn(new Client(echo, result));
      Histogram nanos = result.get(1, TimeUnit.MINUTES);
      return Map.of(
          key,
          nanos.getValueAtPercentile(50) / 1e3,
          "local_round_trip_p99_us",
          nanos.getValueAtPercentile(99) / 1e3);
    }
  }
}
