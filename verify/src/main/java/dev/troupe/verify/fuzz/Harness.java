package dev.troupe.verify.fuzz;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxy;
import ch.qos.logback.core.AppenderBase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Feeds inputs to a port, and judges the node. Beside what the port checks, any logged error counts
 * as harm, and so does a warning with a stack trace: a node must refuse bad input on purpose.
 */
public final class Harness implements AutoCloseable {
  private static final int INPUTS_BETWEEN_HEALTH_CHECKS = 200;

  private static @Nullable Harness ofJazzer;

  private final Logger root = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
  private final Level levelBefore = root.getLevel();
  private final AtomicReference<@Nullable AssertionError> harm = new AtomicReference<>();
  private final Port port;
  private long inputs;

  private final AppenderBase<ILoggingEvent> listener =
      new AppenderBase<>() {
        @Override
        protected void append(ILoggingEvent event) {
          Throwable cause =
              event.getThrowableProxy() instanceof ThrowableProxy it ? it.getThrowable() : null;
          if (event.getLevel().isGreaterOrEqual(cause == null ? Level.ERROR : Level.WARN)) {
            harm.compareAndSet(null, new AssertionError(event.getFormattedMessage(), cause));
          }
        }
      };

  Harness(Target target, Path folder) throws IOException {
    port = target.open(folder);
    listener.start();
    root.addAppender(listener);
    root.setLevel(Level.WARN); // Tests switch logging off, and then no harm would be seen.
  }

  /** Jazzer calls this first, with a target's name, a folder for its node, and its corpus. */
  public static void fuzzerInitialize(String[] arguments) throws IOException {
    var harness = new Harness(Target.valueOf(arguments[0]), Path.of(arguments[1]));
    harness.root.detachAppender("console");
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, thrown) -> harness.harm.set(new AssertionError(thread + " has died", thrown)));
    List<byte[]> seeds = harness.port.seeds();
    for (int index = 0; index < seeds.size(); index++) {
      Files.write(Path.of(arguments[2], "seed-" + index), seeds.get(index));
    }
    ofJazzer = harness;
  }

  /** Jazzer calls this for each input. */
  public static void fuzzerTestOneInput(byte[] input) throws IOException {
    Objects.requireNonNull(ofJazzer).feed(input);
  }

  List<byte[]> seeds() {
    return port.seeds();
  }

  void feed(byte[] input) throws IOException {
    if (input.length > 0) {
      port.feed(input[0] & 0xFF, Arrays.copyOfRange(input, 1, input.length));
    }
    if (++inputs % INPUTS_BETWEEN_HEALTH_CHECKS == 0) {
      port.checkHealth();
    }
    throwIfHarmed();
  }

  void checkHealth() throws IOException {
    port.checkHealth();
    throwIfHarmed();
  }

  private void throwIfHarmed() {
    if (harm.getAndSet(null) instanceof AssertionError found) {
      throw found;
    }
  }

  @Override
  public void close() {
    root.setLevel(levelBefore);
    root.detachAppender(listener);
    port.close();
  }
}
