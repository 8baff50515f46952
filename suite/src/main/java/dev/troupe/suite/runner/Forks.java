package dev.troupe.suite.runner;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;

import dev.troupe.suite.runner.Outcome.Verdict;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;

/**
 * Runs a job in a {@link Fork}, and collects its outcomes.
 *
 * @param folder takes each job's output and outcomes
 * @param patience a JVM in which no test ends for this long is taken for hung, and killed
 */
record Forks(
    Confinement confinement, Map<String, String> environment, Path folder, Duration patience) {
  /** What Surefire gives its JVM: assertions, and the {@code argLine} of the root's pom. */
  private static final List<String> OPTIONS =
      List.of("-ea", "-XX:+UseCompactObjectHeaders", "--enable-native-access=ALL-UNNAMED");

  /** Held while a job's JVM is being started, and for good after {@link #killAll}. */
  private static final Semaphore MAY_START = new Semaphore(1);

  Result run(Job job, List<Integer> cores) throws IOException, InterruptedException {
    long began = System.nanoTime();
    Path log = folder.resolve(job.name() + ".log");
    Path file = Files.writeString(folder.resolve(job.name() + ".tsv"), "");
    Process jvm = start(job, cores, log, file);
    // A job in spare time may starve while others are still being started, each with a new log.
    boolean hung = !endsInTime(jvm, cores.isEmpty() ? List.of(file, folder) : List.of(file));
    if (hung) {
      dumpThreads(jvm, log);
      kill(jvm.toHandle());
    }
    int status = jvm.waitFor();
    var outcomes = new ArrayList<>(Files.readAllLines(file).stream().map(Outcome::parse).toList());
    if (status != Fork.FINISHED) {
      String reason =
          hung
              ? "hung: no test ended for " + patience.toSeconds() + " s; its threads are in the log"
              : "its JVM ended early, with status " + status;
      outcomes.add(new Outcome(Verdict.FAILED, job.name(), reason));
    } else if (outcomes.isEmpty()) {
      outcomes.add(new Outcome(Verdict.FAILED, job.name(), "JUnit ran none of its tests"));
    }
    return new Result(job, (System.nanoTime() - began) / 1e9, outcomes, log);
  }

  /** Kills all that this JVM has started. No job starts afterwards, since it would outlive it. */
  static void killAll() {
    MAY_START.acquireUninterruptibly();
    ProcessHandle.current().children().forEach(Forks::kill);
  }

  /** Kills a process and all that it has started. */
  private static void kill(ProcessHandle process) {
    List<ProcessHandle> descendants = process.descendants().toList();
    process.destroyForcibly();
    descendants.forEach(ProcessHandle::destroyForcibly);
  }

  private Process start(Job job, List<Integer> cores, Path log, Path outcomes) throws IOException {
    String classPath =
        job.module().classPath().stream().map(Path::toString).collect(joining(File.pathSeparator));
    var arguments = new ArrayList<>(OPTIONS);
    arguments.addAll(List.of("-cp", classPath, Fork.class.getName()));
    arguments.addAll(List.of(outcomes.toString(), job.className()));
    arguments.addAll(job.methods());
    Files.deleteIfExists(log);
    var builder =
        new ProcessBuilder(confinement.java(cores, arguments))
            .directory(job.module().folder().toFile())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(log.toFile()));
    builder.environment().putAll(environment);
    MAY_START.acquireUninterruptibly();
    try {
      return builder.start();
    } finally {
      MAY_START.release();
    }
  }

  private boolean endsInTime(Process jvm, List<Path> signsOfLife) throws InterruptedException {
    while (true) {
      long last =
          signsOfLife.stream().mapToLong(it -> it.toFile().lastModified()).max().orElseThrow();
      long idle = System.currentTimeMillis() - last;
      if (idle >= patience.toMillis()) {
        return false;
      }
      if (jvm.waitFor(patience.toMillis() - idle, MILLISECONDS)) {
        return true;
      }
    }
  }

  private static void dumpThreads(Process jvm, Path log) throws IOException, InterruptedException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    Process dump =
        new ProcessBuilder(jcmd, Long.toString(jvm.pid()), "Thread.print")
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(log.toFile()))
            .start();
    if (!dump.waitFor(30, SECONDS)) {
      dump.destroyForcibly();
    }
  }
}
