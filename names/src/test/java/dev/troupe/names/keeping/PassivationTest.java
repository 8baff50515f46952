package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An idle kept process stops, and no call fails for it. */
class PassivationTest {
  private static final Duration IDLE = ofMillis(20);

  /** How the process is passivated. Each is a kind. */
  enum Style {
    OPTION,
    STOP_IN_ON_IDLE,
    STOP_AFTER_SAVING,
    NEVER
  }

  /** It is answered after so long. */
  record Ping(long millis, Pid<Boolean> reply) {}

  private int idles;
  private int stops;
  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1,
          3,
          node -> {
            node.cluster().register(Ping.class);
            node.names().keepAlive("saver", millis -> saver(Long.parseLong(millis)));
            for (Style style : Style.values()) {
              KeepAliveOptions plain = KeepAliveOptions.DEFAULT;
              var options = style == Style.OPTION ? plain.withIdleTimeout(IDLE) : plain;
              node.names().keepAlive(style.name(), _ -> new Sleeper(style), options);
            }
          });

  @ParameterizedTest
  @EnumSource(names = "NEVER", mode = EnumSource.Mode.EXCLUDE)
  void callsThatRaceWithThePassivationAreAnswered(Style style) {
    IntStream.range(0, 12)
        .mapToObj(caller -> callAtRandom(caller % 3, style, "" + caller / 2, new Random(caller)))
        .toList()
        .forEach(cluster::await);

    assertThat(stops).isGreaterThan(100);
  }

  @ParameterizedTest
  @EnumSource(names = "NEVER", mode = EnumSource.Mode.EXCLUDE)
  void aProcessThatWaitsForACallbackStopsOnlyAfterIt(Style style) {
    Kept<Ping> sleeper = cluster.node(0).kept(style.name(), "a");

    assertThat(cluster.await(sleeper.<Boolean>ask(it -> new Ping(5000, it), ofSeconds(10))))
        .isTrue();

    cluster.simulation().runFor(ofSeconds(1));
    assertThat(stops).isOne();
  }

  @Test
  void anOnIdleThatDoesNotStopRunsOnceForEachTimeoutAndTheProcessStaysUsable() {
    Kept<Ping> sleeper = cluster.node(0).kept(Style.NEVER.name(), "a");
    Pid<Ping> first = cluster.await(sleeper.start(Placement.on("n1")));
    cluster.simulation().runFor(ofMillis(100));

    for (int i = 0; i < 10; i++) {
      cluster.await(sleeper.<Boolean>ask(it -> new Ping(0, it), ofMillis(100)));
      cluster.simulation().runFor(ofMillis(200));
    }

    assertThat(idles).isEqualTo(11);
    assertThat(cluster.await(sleeper.whereIs())).contains(first);
  }

  @ParameterizedTest
  @ValueSource(strings = {"400", "4000"})
  void aStopAfterASaveWaitsForOlderCallbacksWhenOneOfThemEndsDuringTheSave(String saveMillis) {
    Kept<Ping> saver = cluster.node(0).kept("saver", saveMillis);

    var early = saver.<Boolean>ask(it -> new Ping(200, it), ofSeconds(10));
    var late = saver.<Boolean>ask(it -> new Ping(5000, it), ofSeconds(10));

    assertThat(cluster.await(early)).isTrue();
    assertThat(cluster.await(late)).isTrue();
    cluster.simulation().runFor(ofSeconds(5));
    assertThat(cluster.await(saver.whereIs())).isEmpty();
  }

  private static Behavior<Ping> saver(long saveMillis) {
    return new Behavior<>() {
      @Override
      public void onMessage(Context<Ping> self, Ping ping) {
        self.onComplete(Delay.of(self, ping.millis()), ping.reply()::send);
        self.idleTimeout(IDLE);
      }

      @Override
      public void onIdle(Context<Ping> self) {
        self.onComplete(Delay.of(self, saveMillis), _ -> self.stop());
      }
    };
  }

  private CompletableFuture<?> callAtRandom(int node, Style style, String id, Random random) {
    Kept<Ping> sleeper = cluster.node(node).kept(style.name(), id);
    return cluster.spawn(
        node,
        self -> {
          for (int i = 0; i < 100; i++) {
            self.processes().sleep(Duration.ofNanos(random.nextLong(15_000_000, 150_000_000)));
            sleeper.<Boolean>call(reply -> new Ping(0, reply), ofSeconds(3));
          }
        });
  }

  private final class Sleeper implements Behavior<Ping> {
    private final Style style;
    private boolean closed;

    Sleeper(Style style) {
      this.style = style;
    }

    @Override
    public void onStart(Context<Ping> self) {
      setTimeout(self);
    }

    @Override
    public void onMessage(Context<Ping> self, Ping ping) {
      if (ping.millis() > 0) {
        self.onComplete(Delay.of(self, ping.millis()), ping.reply()::send);
      } else if (!closed) {
        ping.reply().send(true);
      }
      setTimeout(self);
    }

    @Override
    public void onIdle(Context<Ping> self) {
      idles++;
      closed = style != Style.NEVER;
      if (style == Style.STOP_IN_ON_IDLE) {
        self.stop();
      } else if (style == Style.STOP_AFTER_SAVING) {
        self.onComplete(Delay.of(self, 5), _ -> self.stop());
      }
    }

    @Override
    public void onStop(Context<Ping> self, Reason reason) {
      stops++;
      self.processes().sleep(ofMillis(2));
    }

    private void setTimeout(Context<Ping> self) {
      if (style != Style.OPTION) {
        self.idleTimeout(IDLE);
      }
    }
  }
}
