package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** D780. The heap has room here, since a hook that cannot even start would hide the bug. */
class OutOfMemoryExitTest {
  static final class Failing {
    public static void main(String[] arguments) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> Runtime.getRuntime().halt(99)));
      var lifetime = new Lifetime("n0");
      lifetime.begin(new JvmExit());
      lifetime.failForWantOfMemory();
    }
  }

  @Test
  void aNodeThatIsOutOfMemoryRunsNoShutdownHook() throws Exception {
    Process jvm =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Failing.class.getName())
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
