package dev.troupe.suite.runner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import dev.troupe.suite.Cores;
import dev.troupe.suite.Deadlines;
import dev.troupe.suite.Suite;
import java.time.Duration;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Disabled;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests for {@link ForksTest} to run. Their names keep them out of the suite. */
final class Samples {
  private Samples() {}

  @Cores(1)
  static class Mixed {
    @Test
    void hasItsOwnCoreAndKnowsOfTheOthers() {
      assertThat(Runtime.getRuntime().availableProcessors()).isOne();
      assertThat(Suite.cores()).isEqualTo(77);
    }

    @Test
    void fails() {
      assert false : "on\ntwo lines";
    }

    @Test
    void givesUp() {
      abort("no tool");
    }

    @Test
    @Disabled("off")
    void isOff() {}

    @Cores(1000)
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void apart(int number) {}

    @Test
    @Deadlines
    void timed() {
      IO.println("limit " + Suite.deadline(Duration.ofSeconds(1)));
    }

    @Test
    @Cores(Cores.SPARE)
    void inSpareTime() {}

    @Nested
    class Inner {
      @Test
      void within() {}
    }
  }

  static class BrokenSetUp {
    @BeforeAll
    static void setUp() {
      throw new IllegalStateException("no cluster");
    }

    @Test
    void never() {}
  }

  static class Exiting {
    @Test
    void exits() {
      System.exit(0);
    }
  }

  static class Hanging {
    @Test
    void hangs() throws Exception {
      Process child = new ProcessBuilder("sleep", "600").start();
      IO.println("child " + child.pid());
      child.waitFor();
    }
  }
}
