package dev.troupe.process.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.util.List;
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
    assertThat(linesOf(Nicer.class)).isNotEmpty().containsOnly("C2 CompilerThre");
  }

  @Test
  void itIsSetAsideOnlyOnceWarmAndOnlyIfThatCanBeUndone() throws Exception {
    assumeTrue(Runtime.getRuntime().availableProcessors() > 1, "it takes two cores");
    assumeTrue(LinuxThreads.niceness(LinuxThreads.idOfCaller()) < 18, "it can get no nicer");

    assertThat(String.join(" ", linesOf(Aside.class)))
        .isIn("usual aside usual privileged", "usual usual usual unprivileged");
  }

  private static List<String> linesOf(Class<?> main) throws Exception {
    Process jvm =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                main.getName())
            .start();
    assertThat(jvm.waitFor(1, TimeUnit.MINUTES)).isTrue();
    return jvm.inputReader().lines().toList();
  }

  /** Prints how the compiler stands after each step, and then whether a niceness can be lowered. */
  static final class Aside {
    public static void main(String[] arguments) {
      int self = LinuxThreads.idOfCaller();
      int before = LinuxThreads.niceness(self);
      long warm = System.nanoTime() + TimeUnit.HOURS.toNanos(1);
      ThreadPriorities.lowerCompilers();
      step(true, System.nanoTime());
      step(true, warm);
      step(false, warm);
      LinuxThreads.setNiceness(self, before + 1);
      LinuxThreads.setNiceness(self, before);
      System.out.println(LinuxThreads.niceness(self) == before ? "privileged" : "unprivileged");
    }

    private static void step(boolean isAside, long now) {
      ThreadPriorities.setCompilersAside(isAside, now);
      var threads = new LinuxThreads();
      int first =
          threads.ids().stream()
              .filter(id -> threads.name(id).startsWith("C2"))
              .min(Integer::compare)
              .orElseThrow();
      System.out.println(LinuxThreads.policy(first) == LinuxThreads.IDLE ? "aside" : "usual");
    }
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
