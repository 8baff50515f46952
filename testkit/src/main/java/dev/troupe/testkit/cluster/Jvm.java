package dev.troupe.testkit.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * One run of a JVM, which is spoken to in lines over its standard input and output. Its standard
 * error goes to a log. Thread-safe.
 */
public final class Jvm {
  private static final int QUEUED_LINES = 100_000;
  private static final int LOG_TAIL_BYTES = 4_000;
  private static final int MOST_FAILED_PASSES = 20;
  private static final Duration DYING = Duration.ofSeconds(60);

  private final String name;
  private final Path log;
  private final Process process;
  private final BlockingQueue<String> input = new LinkedBlockingQueue<>(QUEUED_LINES);

  /** An empty element marks the end. */
  private final BlockingQueue<Optional<String>> output = new LinkedBlockingQueue<>(QUEUED_LINES);

  private final Thread reader;

  Jvm(String name, List<String> command, Map<String, String> environment, Path log) {
    this.name = name;
    this.log = log;
    var builder = new ProcessBuilder(command).redirectError(Redirect.appendTo(log.toFile()));
    builder.environment().putAll(environment);
    process = Nursery.start(builder);
    reader = Thread.ofPlatform().daemon().name(name + " output").start(this::readOutput);
    Thread writer = Thread.ofPlatform().daemon().name(name + " input").start(this::writeInput);
    process.onExit().thenRun(writer::interrupt);
  }

  /** Queues a line for its input, without waiting. If it has died, the line is lost. */
  public void send(String line) {
    if (isAlive() && !input.offer(line)) {
      throw failure("has left " + QUEUED_LINES + " lines unread");
    }
  }

  /** Its next line. Throws, with the end of its log, if there is none in time or it has exited. */
  public String receive(Duration timeout) {
    return poll(timeout)
        .orElseThrow(
            () ->
                failure(
                    isAlive()
                        ? "printed no line within " + timeout.toMillis() + " ms"
                        : "exited with status " + process.exitValue()));
  }

  /** Its next line, or nothing if there is none in time, or it has exited and all are read. */
  public Optional<String> poll(Duration timeout) {
    try {
      Optional<String> line = output.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
      if (line != null && line.isEmpty()) {
        output.add(line);
      }
      return line == null ? Optional.empty() : line;
    } catch (InterruptedException interruption) {
      throw LocalClusterException.interrupted(interruption);
    }
  }

  /** Sends a line, and receives the next. One caller at a time. */
  public String ask(String line, Duration timeout) {
    send(line);
    return receive(timeout);
  }

  /** Its process id. */
  public long pid() {
    return process.pid();
  }

  /** Whether it is running or paused. */
  public boolean isAlive() {
    return process.isAlive();
  }

  /** Sends SIGSTOP, and on Linux waits until it has taken effect. */
  public void pause() {
    signal("STOP");
    // The kernel hands the signal to one thread, and the others run on until that one gets a core.
    long end = System.nanoTime() + DYING.toNanos();
    while (isAlive() && isYetToStop()) {
      if (System.nanoTime() - end > 0) {
        throw new LocalClusterException("process " + pid() + " did not stop on SIGSTOP");
      }
      LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
    }
  }

  /** Sends SIGCONT. */
  public void resume() {
    signal("CONT");
  }

  /**
   * Moves all its threads to the cores in a list such as {@code 0-3,8}. That needs Linux. The JVM
   * keeps the pools that it has sized for its earlier cores, as when a host takes some away.
   */
  public void confineTo(String cpus) {
    String taskset = Tools.require("taskset", "util-linux");
    var command = List.of(taskset, "--all-tasks", "--cpu-list", "--pid", cpus, "" + pid());
    // A pass fails if a thread ends during it, and the second finds those that began in the first.
    for (int passes = 0, failures = 0; passes < 2 && isAlive(); ) {
      try {
        Tools.run(command);
        passes++;
      } catch (LocalClusterException failure) {
        if (++failures == MOST_FAILED_PASSES) {
          throw failure;
        }
      }
    }
  }

  /** Sends SIGTERM, and does not wait. */
  public void terminate() {
    process.toHandle().destroy();
  }

  /** Sends SIGKILL, and waits until it is gone. What it had printed can still be received. */
  public void kill() {
    process.toHandle().destroyForcibly();
    awaitExit(DYING);
  }

  /** Waits for its end, and returns its exit status. */
  public int awaitExit(Duration timeout) {
    try {
      if (!process.waitFor(timeout)) {
        throw failure("did not exit within " + timeout.toMillis() + " ms");
      }
      return process.exitValue();
    } catch (InterruptedException interruption) {
      throw LocalClusterException.interrupted(interruption);
    }
  }

  /** The file that its standard error is added to. */
  public Path log() {
    return log;
  }

  void discard() {
    process.destroyForcibly();
    reader.interrupt();
  }

  private void signal(String signal) {
    if (isAlive()) {
      Tools.run(List.of("/bin/sh", "-c", "kill -" + signal + " " + pid()));
    }
  }

  /** Once one thread has stopped, no other runs the program's code. */
  private boolean isYetToStop() {
    try (var threads = Files.list(Path.of("/proc", Long.toString(pid()), "task"))) {
      return threads.noneMatch(Jvm::hasStopped);
    } catch (IOException | UncheckedIOException _) {
      return false; // It has ended, or this is not Linux.
    }
  }

  private static boolean hasStopped(Path thread) {
    try {
      return Files.readString(thread.resolve("status"), ISO_8859_1).contains("\nState:\tT");
    } catch (IOException _) {
      return false; // It has just ended.
    }
  }

  private void readOutput() {
    try {
      try (var lines = process.inputReader(UTF_8)) {
        for (String line; (line = lines.readLine()) != null; ) {
          output.put(Optional.of(line));
        }
      } catch (IOException _) {
        // A closed pipe is one more way for the output to end.
      }
      process.waitFor();
      output.put(Optional.empty());
    } catch (InterruptedException _) {
      output.offer(Optional.empty());
    }
  }

  private void writeInput() {
    try (var lines = process.outputWriter(UTF_8)) {
      while (true) {
        lines.write(input.take() + "\n");
        if (input.isEmpty()) {
          lines.flush();
        }
      }
    } catch (IOException | InterruptedException _) {
      // It has exited, which whoever waits for its answer will hear.
    }
  }

  private LocalClusterException failure(String what) {
    return new LocalClusterException(name + " " + what + ". The end of " + log + ":\n" + logTail());
  }

  private String logTail() {
    try (var file = new RandomAccessFile(log.toFile(), "r")) {
      long length = file.length();
      var tail = new byte[(int) Math.min(length, LOG_TAIL_BYTES)];
      file.seek(length - tail.length);
      file.readFully(tail);
      return new String(tail, UTF_8);
    } catch (IOException failure) {
      return failure.toString();
    }
  }

  @Override
  public String toString() {
    return name;
  }
}
