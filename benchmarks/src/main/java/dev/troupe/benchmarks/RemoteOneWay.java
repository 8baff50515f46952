package dev.troupe.benchmarks;

import dev.troupe.cluster.Factory;
import dev.troupe.process.Behavior;
import dev.troupe.process.Bytes;
import dev.troupe.process.Context;
import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Script;
import dev.troupe.process.SpawnOptions;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * One process floods one on another node with messages of 120 bytes of text, timed from the first
 * sent to the last handled. With {@code send} the mailbox can hold a whole run, as the peers' can;
 * with {@code offer} it has the default bound.
 */
final class RemoteOneWay {
  static final Factory<String, Message> SINK = new Factory<>("sink", String.class, Message.class);

  private static final int MESSAGES = 2_000_000;
  private static final int WARM_UPS = 3;
  private static final int RUNS = 7;
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final Bytes TEXT = Bytes.copyOf(new byte[120]);

  sealed interface Message {}

  record Post(long sequence, Bytes text) implements Message {}

  record Count(Pid<Long> replyTo) implements Message {}

  static final class Sink implements Behavior<Message> {
    private long count;

    @Override
    public void onMessage(Context<Message> self, Message message) {
      switch (message) {
        case Post post when post.sequence == count && post.text.equals(TEXT) -> count++;
        case Post post -> throw new IllegalStateException(post + " is not number " + count);
        case Count(var replyTo) -> {
          replyTo.send(count);
          count = 0;
        }
      }
    }
  }

  private RemoteOneWay() {}

  static Map<String, Number> take(String key) throws Exception {
    long[] sent = new long[RUNS];
    long[] offered = new long[RUNS];
    try (Nodes nodes = Nodes.withFar(1)) {
      Script<String> sender =
          self -> {
            var roomy = SpawnOptions.DEFAULT.withMailbox(new MailboxLimit(4 * MESSAGES, 1 << 30));
            Pid<Message> large = nodes.startFar(self, SINK, roomy);
            measure(sent, large, large::send);
            Pid<Message> bounded = nodes.startFar(SINK);
            measure(offered, bounded, post -> bounded.offer(post, PATIENCE));
          };
      Reason end = nodes.near().whenDown(nodes.near().spawn(sender)).get(5, TimeUnit.MINUTES);
      if (end != Reason.NORMAL) {
        throw new IllegalStateException("The sender ended with " + end);
      }
    }
    return Map.of(
        key,
        sent[RUNS / 2],
        "remote_one_way_worst_per_s",
        sent[0],
        "remote_one_way_offered_per_s",
        offered[RUNS / 2]);
  }

  /** Fills {@code rates}, in rising order. */
  private static void measure(long[] rates, Pid<Message> sink, Consumer<Post> send) {
    for (int run = -WARM_UPS; run < RUNS; run++) {
      long start = System.nanoTime();
      for (int sequence = 0; sequence < MESSAGES; sequence++) {
        send.accept(new Post(sequence, TEXT));
      }
      long handled = sink.call(Count::new, PATIENCE);
      if (handled != MESSAGES) {
        throw new IllegalStateException(handled + " of " + MESSAGES + " messages arrived");
      }
      rates[Math.max(0, run)] = MESSAGES * 1_000_000_000L / (System.nanoTime() - start);
    }
    Arrays.sort(rates);
  }
}
