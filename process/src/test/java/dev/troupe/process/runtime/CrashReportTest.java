package dev.troupe.process.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Script;
import dev.troupe.process.SpawnOptions;
import dev.troupe.process.time.ManualClock;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class CrashReportTest {
  record Poison(int id) {}

  static final class Fragile implements Behavior<Poison> {
    @Override
    public void onMessage(Context<Poison> self, Poison poison) {
      throw new IllegalStateException("cannot digest " + poison.id());
    }
  }

  private final ManualClock clock = new ManualClock();
  private final Engine engine = Engine.start(EngineSettings.named("reports"), clock);
  private final Logger logger = (Logger) LoggerFactory.getLogger("dev.troupe.process");
  private final ListAppender<ILoggingEvent> log = new ListAppender<>();

  @BeforeEach
  void listen() {
    log.start();
    logger.addAppender(log);
  }

  @AfterEach
  void close() {
    logger.detachAppender(log);
    engine.close();
  }

  @Test
  void aReportNamesTheProcessItsSupervisorTheMessageTypeAndTheCause() {
    var child = new CompletableFuture<Pid<Poison>>();
    Pid<Object> supervisor =
        engine.spawn(
            Script.of(
                self -> {
                  child.complete(self.spawn(new Fragile(), SpawnOptions.LINKED));
                  child.join().send(new Poison(7));
                  self.receive(Duration.ofHours(1));
                }));
    settle();
    assertThat(lines())
        .singleElement()
        .asString()
        .contains(
            child.join().toString(),
            "Fragile",
            "supervised by " + supervisor,
            "Poison",
            "cannot digest 7");
    assertThat(log.list.getFirst().getThrowableProxy()).isNotNull();
  }

  @Test
  void aHundredThousandLikeCrashesMakeAFewLinesWithACount() {
    for (int i = 0; i < 100_000; i++) {
      engine.spawn(new Fragile()).send(new Poison(i));
    }
    clock.advance(Duration.ofMinutes(1), this::settle);
    assertThat(lines()).hasSize(2).last().asString().startsWith("99999 more times");
  }

  @Test
  void aCrashThatTheJvmHasStrippedGetsTheMessageAndStackOfTheMostCommonLikeOne() throws Exception {
    for (int i = 0; i < 3; i++) {
      endOf(new ClassCastException("the common cause"));
    }
    endOf(new ClassCastException("a rare cause, on another line"));
    clock.advance(Duration.ofMinutes(1), this::settle); // So that the next is logged in full again.

    assertThat(endOf(stripped()).toString()).contains("the common cause", "the JVM omitted");
    assertThat(lines().getLast()).contains("the common cause");
    assertThat(log.list.getLast().getThrowableProxy().getStackTraceElementProxyArray())
        .isNotEmpty();
  }

  /** What compiled code throws in the end. When it begins to do so is not in a test's hands. */
  private static RuntimeException stripped() {
    var stripped = new ClassCastException();
    stripped.setStackTrace(new StackTraceElement[0]);
    return stripped;
  }

  @Test
  void aStrippedCrashWithNoneLikeItBeforeStillSaysWhereItHappened() throws Exception {
    Pid<Poison> victim =
        engine.spawn(
            (_, _) -> {
              throw stripped();
            });
    CompletableFuture<Reason> end = engine.whenDown(victim);
    victim.send(new Poison(1));
    assertThat(end.get(30, SECONDS).toString())
        .contains("ClassCastException", Poison.class.getName());
  }

  @Test
  void aProcessDiesEvenIfItsExceptionThrowsAnErrorWhenAskedForItsMessage() throws Exception {
    class Mute extends RuntimeException {
      @Override
      public String getMessage() {
        throw new AssertionError();
      }
    }
    assertThat(endOf(new Mute()).toString()).contains("Mute failed to describe itself");
  }

  @Test
  void aProcessDiesEvenIfTheLoggerAlwaysThrowsAnError() throws Exception {
    var broken =
        new ListAppender<ILoggingEvent>() {
          @Override
          protected void append(ILoggingEvent event) {
            throw new NoClassDefFoundError("Layout");
          }
        };
    broken.start();
    logger.addAppender(broken);
    try {
      assertThat(endOf(new ArithmeticException()).toString()).contains("ArithmeticException");
    } finally {
      logger.detachAppender(broken);
    }
  }

  private Reason endOf(RuntimeException thrown) throws Exception {
    Pid<String> victim =
        engine.spawn(
            (_, _) -> {
              throw thrown;
            });
    CompletableFuture<Reason> end = engine.whenDown(victim);
    victim.send("go");
    return end.get(10, SECONDS);
  }

  private void settle() {
    assertThat(engine.awaitQuiet(Duration.ofMinutes(1))).isTrue();
  }

  private List<String> lines() {
    return log.list.stream().map(ILoggingEvent::getFormattedMessage).toList();
  }
}
