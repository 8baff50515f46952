package dev.troupe.process.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.InvalidMessageException;
import dev.troupe.process.Pid;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * F2: whatever piles up at slow receivers, the node lives on. Each flood has a JVM with a heap of
 * 256 MiB and the default limits. The flood's own state is bounded, and it ends early if its
 * receivers have died.
 */
class UncountedMailTest {
  private enum Flood {
    SENDS,
    CALLS,
    CALLBACKS,
    LINKS,
    SUBLISTS
  }

  record Plain(long number) {}

  record Get(Pid<String> replyTo) {}

  record Latest(List<Long> numbers) {}

  @TempDir Path folder;

  /** The control. */
  @Test
  void plainMessages() throws Exception {
    assertThatTheNodeSurvives(Flood.SENDS);
  }

  /** R2. */
  @Test
  void requestsWhoseCallsHaveTimedOut() throws Exception {
    assertThatTheNodeSurvives(Flood.CALLS);
  }

  /** R2. One slow receiver is enough if the callbacks hold something. */
  @Test
  void requestsWhoseCallbacksHaveRun() throws Exception {
    assertThatTheNodeSurvives(Flood.CALLBACKS);
  }

  /** R7. */
  @Test
  void exitsOfProcessesThatHadLinkedToTheReceiver() throws Exception {
    assertThatTheNodeSurvives(Flood.LINKS);
  }

  /** R16. */
  @Test
  void shortViewsOfLongLists() throws Exception {
    assertThatTheNodeSurvives(Flood.SUBLISTS);
  }

  private void assertThatTheNodeSurvives(Flood flood) throws Exception {
    Path log = folder.resolve("log");
    java.lang.Process node =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:+UseG1GC",
                "-XX:+UseCompactObjectHeaders",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                Flooded.class.getName(),
                flood.name())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      assertThat(node.waitFor(55, TimeUnit.SECONDS)).as("it has ended").isTrue();
      assertThat(node.exitValue()).as(Files.readString(log)).isZero();
    } finally {
      node.destroyForcibly();
    }
  }

  static final class Flooded {
    private static final Duration TIMEOUT = Duration.ofMillis(20);

    private final Engine engine = Engine.start(EngineSettings.named("flooded"));
    private final Semaphore underWay = new Semaphore(5_000);

    public static void main(String[] arguments) throws Exception {
      new Flooded().run(Flood.valueOf(arguments[0]));
      System.exit(0);
    }

    private void run(Flood flood) throws Exception {
      switch (flood) {
        case SENDS -> flood(50, 3_000_000, pid -> pid.send(new Plain(System.nanoTime())));
        case CALLS ->
            flood(
                50,
                3_000_000,
                pid -> {
                  underWay.acquire();
                  var _ = pid.<String>ask(Get::new, TIMEOUT).whenComplete((_, _) -> done());
                });
        case CALLBACKS -> {
          Pid<Pid<Object>> caller =
              engine.spawn(
                  (self, server) -> {
                    byte[] page = new byte[4_000]; // To be filled in with the answer.
                    self.<Object, String>ask(
                        server,
                        Get::new,
                        TIMEOUT,
                        _ -> {
                          page[0]++;
                          done();
                        });
                  });
          flood(
              1,
              300_000,
              pid -> {
                underWay.acquire();
                caller.send(pid);
              });
        }
        case LINKS ->
            flood(
                1,
                5_000_000,
                pid -> {
                  underWay.acquire();
                  engine.spawn(visitor(pid));
                });
        case SUBLISTS ->
            flood(
                1,
                300_000,
                pid -> {
                  List<Long> history = LongStream.range(0, 1_000).boxed().toList();
                  try {
                    pid.send(new Latest(history.subList(990, 1_000)));
                  } catch (InvalidMessageException _) {
                    pid.send(new Latest(List.copyOf(history.subList(990, 1_000))));
                  }
                });
      }
    }

    private void done() {
      underWay.release();
    }

    private void flood(int receivers, int times, Context.Callback<Pid<Object>> step)
        throws Exception {
      List<Pid<Object>> slow =
          Stream.generate(() -> engine.spawn(stuck())).limit(receivers).toList();
      slow.forEach(pid -> pid.send("get stuck"));
      for (int count = 0; count < times; count++) {
        Pid<Object> pid = slow.get(count % receivers);
        if (engine.isAlive(pid)) {
          step.accept(pid);
        }
      }
    }

    private Behavior<Object> visitor(Pid<?> host) {
      return new Behavior<>() {
        @Override
        public void onStart(Context<Object> self) {
          try {
            self.link(host);
          } finally {
            done(); // Not earlier, or any number of visitors could be waiting to link.
          }
          self.stop();
        }

        @Override
        public void onMessage(Context<Object> self, Object message) {}
      };
    }

    private static Behavior<Object> stuck() {
      return new Behavior<>() {
        @Override
        public void onStart(Context<Object> self) {
          self.trapExits(true);
        }

        @Override
        public void onMessage(Context<Object> self, Object message) throws Exception {
          new CountDownLatch(1).await();
        }
      };
    }
  }
}
