package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * D780 and D961. The heap has room here, since a hook that cannot even start would hide the bug.
 */
class OutOfMemoryExitTest {
  static final class Failing {
    public static void main(String[] arguments) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> Runtime.getRuntime().halt(99)));
      var lifetime = new Lifetime("n0");
      lifetime.begin(new JvmExit());
      switch (arguments[0]) {
        case "seen" -> lifetime.failForWantOfMemory();
        case "thrown" -> lifetime.fail("a protocol threw", new OutOfMemoryError());
        case "wrapped" ->
            lifetime.fail("a protocol threw", new IllegalStateException(new OutOfMemoryError()));
        default -> {
          lifetime.<AutoCloseable>own(
              () -> {
                throw new OutOfMemoryError();
              });
          lifetime.fail("it was removed", null);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"seen", "thrown", "wrapped", "while closing"})
  void aNodeThatIsOutOfMemoryRunsNoShutdownHook(String how) throws Exception {
    Process jvm =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Failing.class.getName(),
                how)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      assertThat(jvm.waitFor(1, TimeUnit.MINUTES)).isTrue();
      assertThat(jvm.exitValue()).isEqualTo(70);
    } finally {
      jvm.destroyForcibly();
    }
  }
}
