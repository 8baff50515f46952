package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.node.fixture.InJvmCluster;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** D15. A node that would run out of direct memory under load does not start. */
class DirectMemoryTest {
  @TempDir Path folder;

  @Test
  void aRetentionThatIsLargerThanTheJvmAllowsIsRefused() {
    NodeBuilder builder = Node.builder().set("retention-mb", "1000000");

    assertThatThrownBy(() -> builder.start().close())
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("retention-mb", "-XX:MaxDirectMemorySize");
  }

  /** Some tools that size a JVM for its container set this limit by themselves. */
  @Test
  void soIsALimitThatIsTooSmallForTheDefaults() throws Exception {
    assertThat(outputOfANodeWith("-XX:MaxDirectMemorySize=10M"))
        .contains("-XX:MaxDirectMemorySize")
        .doesNotContain("STARTED");
  }

  @Test
  void butNotOneThatIsLargeEnough() throws Exception {
    assertThat(outputOfANodeWith("-XX:MaxDirectMemorySize=80m")).contains("STARTED");
  }

  /** D20. The application has taken all that Netty may have, and then somebody connects. */
  @Test
  void aNodeWhoseNetworkIsRefusedMemoryFails() throws Exception {
    assertThat(outputOf(Hog.class, "-XX:MaxDirectMemorySize=80m"))
        .contains("FAILED: Node n0 failed: the JVM has run out of memory");
  }

  private String outputOfANodeWith(String option) throws IOException, InterruptedException {
    return outputOf(Starter.class, option);
  }

  private String outputOf(Class<?> main, String option) throws IOException, InterruptedException {
    Path output = folder.resolve("output");
    Process node =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx128m",
                option,
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                main.getName(),
                folder.resolve("cluster").toString())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      node.waitFor(50, TimeUnit.SECONDS);
    } finally {
      node.destroyForcibly().waitFor();
    }
    return Files.readString(output);
  }

  static final class Hog {
    private Hog() {}

    public static void main(String[] arguments) throws Exception {
      var cluster = new InJvmCluster().init(Path.of(arguments[0]), 3);
      var failure = new CompletableFuture<String>();
      try (Node _ =
          cluster.builder("n0").onFailure(why -> failure.complete(why.getMessage())).start()) {
        List<ByteBuf> taken = takeAll();
        try (var stranger = new Socket("127.0.0.1", cluster.addressOf(0).port())) {
          stranger.getOutputStream().write(new byte[100]);
          System.out.println("FAILED: " + failure.get(20, TimeUnit.SECONDS));
        }
        taken.forEach(ByteBuf::release);
      }
    }

    private static List<ByteBuf> takeAll() {
      var taken = new ArrayList<ByteBuf>();
      try {
        while (true) {
          taken.add(Unpooled.directBuffer(16 << 10));
        }
      } catch (OutOfMemoryError _) {
        return taken;
      }
    }
  }

  static final class Starter {
    private Starter() {}

    public static void main(String[] arguments) {
      try (Node _ = Node.builder().start()) {
        System.out.println("STARTED");
      }
    }
  }
}
