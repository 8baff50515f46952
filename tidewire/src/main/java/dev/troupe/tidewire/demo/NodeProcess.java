package dev.troupe.tidewire.demo;

import dev.troupe.testkit.cluster.JavaCommand;
import dev.troupe.testkit.cluster.Jvm;
import dev.troupe.testkit.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The JVM of one {@link DemoNode}, over its kills and starts. Thread-safe. */
final class NodeProcess {
  private static final JsonMapper JSON = JsonMapper.shared();
  private static final Duration POLL = Duration.ofMillis(100);

  private final LocalNode machine;
  private final JavaCommand command;
  private final Path temporary;
  private @Nullable NodeReport report;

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

  /** Its latest, unless it is down or has yet to make one. */
  synchronized Optional<NodeReport> report() {
    return Optional.ofNullable(machine.isAlive() ? report : null);
  }

  void awaitReady(Instant deadline) throws InterruptedException {
    while (report().filter(NodeReport::ready).isEmpty()) {
      if (!machine.isAlive() || Instant.now().isAfter(deadline)) {
        throw new IllegalStateException("Node " + name() + " did not start. Its log:\n" + log());
      }
      Thread.sleep(POLL);
    }
  }

  /** In the form that {@code <troupe-picture>} shows. */
  synchronized ObjectNode picture() {
    ObjectNode node = JSON.createObjectNode().put("name", name());
    if (!machine.isAlive()) {
      return node.put("state", "down");
    }
    node.put("state", report != null && report.ready() ? "up" : "starting");
    node.put("detail", "JVM " + machine.jvm().pid());
    if (report != null) {
      var rooms = report.rooms();
      node.put("processes", rooms.size() + report.users() + report.sessions());
      node.putPOJO("reaches", report.reaches());
      ArrayNode kinds = node.putArray("kinds");
      var named = rooms.stream().sorted().toList();
      kinds.addObject().put("kind", "room").put("count", rooms.size()).putPOJO("names", named);
      kinds.addObject().put("kind", "user").put("count", report.users());
      kinds.addObject().put("kind", "session").put("count", report.sessions());
    }
    return node;
  }

  private void follow(Jvm jvm) {
    while (jvm.isAlive()) {
      jvm.poll(POLL).ifPresent(line -> heard(jvm, JSON.readValue(line, NodeReport.class)));
    }
  }

  private synchronized void heard(Jvm jvm, NodeReport latest) {
    if (jvm == machine.jvm()) {
      report = latest;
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
