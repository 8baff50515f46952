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

  @Test
  void aFavouredThreadPassesNothingOnAndIsOrdinaryAfterwards() throws Exception {
    assumeTrue(Runtime.getRuntime().availableProcessors() > 1, "it takes two cores");
    assumeTrue(LinuxThreads.niceness(LinuxThreads.idOfCaller()) == 0, "it takes no niceness");

    assertThat(String.join(" ", linesOf(Favoured.class))).isIn("-5 0 0", "0 0 0");
  }

  /** Prints the niceness of a favoured thread, of one that it starts, and its own at the end. */
  static final class Favoured {
    public static void main(String[] arguments) throws InterruptedException {
      int self = LinuxThreads.idOfCaller();
      var child = new Thread(() -> ThreadPriorities.favour(self, true));
      child.start();
      child.join();
      System.out.println(LinuxThreads.niceness(self));
      child =
          new Thread(
              () -> {
                System.out.println(LinuxThreads.niceness(LinuxThreads.idOfCaller()));
                ThreadPriorities.favour(self, false);
              });
      child.start();
      child.join();
      System.out.println(LinuxThreads.niceness(self));
    }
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
      step(true, System.nanoTime(), before + 1);
      step(true, warm, before + 1);
      step(false, warm, before + 1);
      LinuxThreads.setNiceness(self, before + 1);
      LinuxThreads.setNiceness(self, before);
      System.out.println(LinuxThreads.niceness(self) == before ? "privileged" : "unprivileged");
    }

    private static void step(boolean isAside, long now, int usual) {
      ThreadPriorities.setCompilersAside(isAside, now);
      var threads = new LinuxThreads();
      int first =
          threads.ids().stream()
              .filter(id -> threads.name(id).startsWith("C2"))
              .min(Integer::compare)
              .orElseThrow();
      System.out.println(LinuxThreads.niceness(first) == usual ? "usual" : "aside");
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
