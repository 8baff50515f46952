package dev.troupe.tidewire.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The peer uses the benchmark's clients, and only its own script builds it. */
class NatsPeerTest {
  @Test
  void compilesAgainstTheBenchmark(@TempDir Path classes) throws IOException {
    var complaints = new ByteArrayOutputStream();
    try (Stream<Path> sources = Files.list(Path.of("../benchmarks/peers/nats/src"))) {
      String[] arguments =
          Stream.concat(
                  Stream.of("-proc:none", "-d", classes.toString()), sources.map(Path::toString))
              .toArray(String[]::new);

      int status = ToolProvider.getSystemJavaCompiler().run(null, null, complaints, arguments);

      assertThat(status).as(complaints.toString(StandardCharsets.UTF_8)).isZero();
    }
    assertThat(classes.resolve("Nats.class")).exists();
  }
}
