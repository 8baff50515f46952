package dev.troupe.benchmarks;

import dev.troupe.names.KeepAlive;
import dev.troupe.names.Kept;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Recipient;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What a name adds to a message: a process passes a ball to itself, so that nothing else is timed.
 * It is a plain process, or a kept one that uses its pid, or a kept one that uses its name.
 */
final class SendByName {
  private static final int PASSES = 20_000_000;
  private static final int ROUNDS = 3;

  private SendByName() {}

  static Map<String, Number> take(String key) throws Exception {
    try (Node node = Node.start().awaitReady(Duration.ofMinutes(1))) {
      var plain = new Juggler();
      var named = new Juggler();
      KeepAlive<String> jugglers = node.keepAlive("juggler", _ -> named);
      Kept<String> name = jugglers.get("only");
      Recipient<String> plainPid = node.spawn(plain);
      Recipient<String> namedPid = name.start().join();
      Map<String, Number> figures = Map.of();
      for (int round = 0; round < ROUNDS; round++) {
        figures =
            Map.of(
                "unnamed_message_ns",
                plain.time(plainPid),
                "named_message_by_pid_ns",
                named.time(namedPid),
                key,
                named.time(name));
      }
      return figures;
    }
  }

  private static final class Juggler implements Behavior<String> {
    private record Round(Recipient<String> target, CompletableFuture<Long> end) {}

    private volatile @Nullable Round round;
    private int passes;

    double time(Recipient<String> target) throws Exception {
      var end = new CompletableFuture<Long>();
      round = new Round(target, end);
      long start = System.nanoTime();
      target.send("ball");
      return (end.get(2, TimeUnit.MINUTES) - start) / (double) PASSES;
    }

    @Override
    public void onMessage(Context<String> self, String ball) {
      Round current = Objects.requireNonNull(round);
      if (++passes % PASSES == 0) {
        current.end().complete(System.nanoTime());
      } else {
        current.target().send(ball);
      }
    }
  }
}
