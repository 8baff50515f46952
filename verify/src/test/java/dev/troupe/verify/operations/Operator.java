package dev.troupe.verify.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.node.command.Troupe;
import dev.troupe.testkit.cluster.JavaCommand;
import dev.troupe.verify.nodes.RealCluster;
import dev.troupe.verify.nodes.RealNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Somebody at a terminal on one node's machine. */
record Operator(RealCluster cluster, RealNode node) {
  record Outcome(int status, String out, String err) {
    JsonNode json() {
      return JsonMapper.shared().readTree(out);
    }

    String succeeded() {
      assertThat(status).as("%s", this).isZero();
      return out;
    }

    String failed() {
      assertThat(status).as("%s", this).isEqualTo(1);
      return err;
    }
  }

  Outcome run(String... words) throws IOException, InterruptedException {
    return type("", words);
  }

  Outcome type(String input, String... words) throws IOException, InterruptedException {
    JavaCommand command =
        JavaCommand.of(Troupe.class, words)
            .withJvmOptions("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC");
    Path folder = cluster.network().folder();
    Path out = Files.createTempFile(folder, "out", "");
    Path err = Files.createTempFile(folder, "err", "");
    var builder = new ProcessBuilder(cluster.network().inNetwork(command.words()));
    Path settings = folder.resolve("settings").resolve(node.name()).resolve("troupe.properties");
    builder.environment().put("TROUPE_CONFIG", settings.toString());
    Process process = builder.redirectOutput(out.toFile()).redirectError(err.toFile()).start();
    try {
      try (var keyboard = process.getOutputStream()) {
        keyboard.write(input.getBytes(UTF_8));
      }
      assertThat(process.waitFor(RealNode.PATIENCE.toSeconds(), TimeUnit.SECONDS)).isTrue();
      return new Outcome(process.exitValue(), Files.readString(out), Files.readString(err));
    } finally {
      process.destroyForcibly();
    }
  }
}
