package dev.troupe.process.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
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

  @Test
  void aSerialThreadGoesFirstIfItMayButNotThoseThatItStarts() throws Exception {
    assumeTrue(Runtime.getRuntime().availableProcessors() > 1, "it takes two cores");
    assumeTrue(niceness() == 0, "another niceness is kept");
    assumeTrue(onANewThread(() -> lowered(-1)) == -1, "it takes CAP_SYS_NICE");

    assertThat(onANewThread(() -> goingFirst(ThreadPrioritiesTest::niceness))).isEqualTo(-10);
    assertThat(onANewThread(() -> goingFirst(() -> onANewThread(ThreadPrioritiesTest::niceness))))
        .isZero();
  }

  private static int goingFirst(Supplier<Integer> then) {
    ThreadPriorities.wakeCallerFirst(8);
    return then.get();
  }

  private static int lowered(int niceness) {
    LinuxThreads.setNiceness(LinuxThreads.idOfCaller(), niceness);
    return niceness();
  }

  private static int niceness() {
    return LinuxThreads.niceness(LinuxThreads.idOfCaller());
  }

  private static int onANewThread(Supplier<Integer> body) {
    return CompletableFuture.supplyAsync(body, Thread.ofPlatform()::start).join();
  }

  /** Prints the names of the threads that are nicer than it was at first. */
  static final class Nicer {
    public static void main(String[] arguments) {
      int before = LinuxThreads.niceness(LinuxThreads.idOfCaller());
      ThreadPriorities.lowerCompilers();
      ThreadPriorities.wakeCallerFirst();
      var threads = new LinuxThreads();
      threads.ids().stream()
          .filter(id -> LinuxThreads.niceness(id) > before)
          .map(threads::name)
          .filter(name -> !name.isEmpty())
          .forEach(System.out::println);
    }
  }
}
