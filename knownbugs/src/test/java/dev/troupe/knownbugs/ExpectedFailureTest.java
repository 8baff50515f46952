package dev.troupe.knownbugs;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.fail;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

class ExpectedFailureTest {
  @Test
  void aFailureOfTheTestsOwnAssertionIsASkipThatNamesTheBug() {
    assertThatThrownBy(() -> run("certain", () -> fail("It was lost.")))
        .isInstanceOf(TestAbortedException.class)
        .hasMessageContainingAll("X1", "It was lost.");
  }

  @Test
  void anotherExceptionIsAFailure() {
    assertThatThrownBy(() -> run("certain", () -> Integer.parseInt("broken")))
        .isInstanceOf(NumberFormatException.class);
  }

  @Test
  void aPassSaysToRemoveTheMark() {
    assertThatThrownBy(() -> run("certain", () -> {}))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("Remove the test's mark");
  }

  @Test
  void aRaceThatDoesNotShowIsOnlyReported() {
    assertThatThrownBy(() -> run("race", () -> {}))
        .isInstanceOf(TestAbortedException.class)
        .hasMessageContaining("did not show");
  }

  private static void run(String marked, Executable test) throws Throwable {
    KnownBug mark = Marks.class.getDeclaredMethod(marked).getAnnotation(KnownBug.class);
    ExpectedFailure.expectFailure(
        () -> {
          test.execute();
          return null;
        },
        mark);
  }

  private interface Marks {
    @KnownBug("X1")
    void certain();

    @KnownBug(value = "X2", race = true)
    void race();
  }
}
