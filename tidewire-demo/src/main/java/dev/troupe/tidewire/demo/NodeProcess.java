package dev.troupe.tidewire.demo;

import dev.troupe.node.picture.Portrait;
import dev.troupe.testkit.cluster.JavaCommand;
import dev.troupe.testkit.cluster.Jvm;
import dev.troupe.testkit.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** The JVM of one {@link DemoNode}, over its kills and starts. Thread-safe. */
final class NodeProcess {
  private static final JsonMapper JSON = JsonMapper.shared();
  private static final Duration POLL = Duration.ofMillis(100);

  /** A node that has made no report for so long is paused, and is given no clients. */
  private static final Duration SILENCE = Duration.ofSeconds(5);

  private final LocalNode machine;
  private final JavaCommand command;
  private final Path temporary;
  private @Nullable NodeReport report;
  private long reportedAt;

  NodeProcess(LocalNode machine, JavaCommand command) {
    this.machine = machine;
    // A killed JVM leaves its temporary files, so they go where the demo will delete them.
    temporary = machine.log().resolveSibling("tmp");
    this.command =
        command.withJvmOptions(
            "-Djava.io.tmpdir=" + temporary,
            "-Dlogback.configurationFile=dev/troupe/tidewire/command/logback.xml",
            "-XX:-UsePerfData",
            // Five JVMs must start quickly, and share a small laptop.
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            "-Xms32m",
            "-Xmx256m");
  }

  String name() {
    return machine.name();
  }

  /** Does nothing if it runs. */
  synchronized void start() {
    if (!machine.isAlive()) {
      report = null;
      Scratch.empty(temporary);
      Jvm jvm = machine.start(command);
      Thread.ofVirtual().start(() -> follow(jvm));
    }
  }

  synchronized void kill() {
    machine.kill();
  }

  /** Its latest, unless it is down or silent, or has yet to make one. */
  synchronized Optional<NodeReport> report() {
    boolean isHeard = machine.isAlive() && System.nanoTime() - reportedAt < SILENCE.toNanos();
    return Optional.ofNullable(isHeard ? report : null);
  }

  void awaitReady(Instant deadline) throws InterruptedException {
    while (report().filter(NodeReport::ready).isEmpty()) {
      if (!machine.isAlive() || Instant.now().isAfter(deadline)) {
        throw new IllegalStateException("Node " + name() + " did not start. Its log:\n" + log());
      }
      Thread.sleep(POLL);
    }
  }

  /** The node's own portrait, with only its rooms named, and with its sessions. */
  synchronized Portrait picture() {
    if (!machine.isAlive()) {
      return new Portrait(name(), "down", "", 0, List.of(), List.of());
    }
    String jvm = "JVM " + machine.jvm().pid();
    if (report == null) {
      return new Portrait(name(), "starting", jvm, 0, List.of(), List.of());
    }
    Portrait own = report.portrait();
    var kinds = new ArrayList<>(own.kinds());
    kinds.removeIf(it -> it.kind().equals("signals"));
    kinds.replaceAll(
        it -> it.kind().equals("room") ? it : new Portrait.Kind(it.kind(), it.count(), List.of()));
    kinds.add(new Portrait.Kind("session", report.sessions(), List.of()));
    int processes = kinds.stream().mapToInt(Portrait.Kind::count).sum();
    return new Portrait(name(), own.state(), jvm, processes, own.reaches(), kinds);
  }

  private void follow(Jvm jvm) {
    while (jvm.isAlive()) {
      jvm.poll(POLL).ifPresent(line -> heard(jvm, JSON.readValue(line, NodeReport.class)));
    }
  }

  private synchronized void heard(Jvm jvm, NodeReport latest) {
    if (jvm == machine.jvm()) {
      report = latest;
      reportedAt = System.nanoTime();
    }
  }

  private String log() {
    try {
      return Files.readString(machine.log());
    } catch (IOException failure) {
      return failure.toString();
    }
  }
}
