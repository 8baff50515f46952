package dev.troupe.process.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** A niceness cannot be taken back, so this starts a JVM of its own. */
@EnabledOnOs(OS.LINUX)
class ThreadPrioritiesTest {
  @Test
  void onlyTheOptimisingCompilerGivesWay() throws Exception {
    assumeTrue(Runtime.getRuntime().availableProcessors() > 1, "it takes two cores");
    assumeTrue(LinuxThreads.niceness(LinuxThreads.idOfCaller()) < 19, "it can get no nicer");
    Process jvm =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                Nicer.class.getName())
            .start();
    assertThat(jvm.waitFor(1, TimeUnit.MINUTES)).isTrue();
    assertThat(jvm.inputReader().lines()).isNotEmpty().containsOnly("C2 CompilerThre");
  }

  /** Prints the names of the threads whose niceness is not what its own was at first. */
  static final class Nicer {
    public static void main(String[] arguments) {
      int before = LinuxThreads.niceness(LinuxThreads.idOfCaller());
      ThreadPriorities.lowerCompilers();
      ThreadPriorities.wakeCallerFirst();
      var threads = new LinuxThreads();
      threads.ids().stream()
          .filter(id -> LinuxThreads.niceness(id) != before)
          .map(threads::name)
          .filter(name -> !name.isEmpty())
          .forEach(System.out::println);
    }
  }
}
