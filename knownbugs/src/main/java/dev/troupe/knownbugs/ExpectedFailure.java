package dev.troupe.knownbugs;

import static org.junit.jupiter.api.Assertions.fail;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Runs a test that is marked as a {@link KnownBug}. */
final class ExpectedFailure implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<@Nullable Void> test,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    run(test, method.getExecutable());
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<@Nullable Void> test,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    run(test, method.getExecutable());
  }

  private static void run(Invocation<@Nullable Void> test, Method method) throws Throwable {
    KnownBug bug = method.getAnnotation(KnownBug.class);
    assumeFalse(areLeftOut(), "Known bug " + bug.value() + " was left out.");
    expectFailure(test, bug);
  }

  static void expectFailure(Invocation<@Nullable Void> test, KnownBug bug) throws Throwable {
    String name = "Known bug " + bug.value();
    try {
      test.proceed();
    } catch (TestAbortedException notRun) {
      throw notRun;
    } catch (Throwable failure) {
      if (!bug.failsWith().isInstance(failure)) {
        throw failure;
      }
      String shown = failure.toString().strip().replaceAll("\\s+", " ");
      throw new TestAbortedException(
          name + " shows: " + shown.substring(0, Math.min(shown.length(), 300)), failure);
    }
    assumeFalse(bug.race(), name + " is a race, and did not show this time.");
    fail(name + " no longer shows. Remove the test's mark, and its entry in the README.");
  }

  // Leaving these tests out saves their waits; how long that is was not measured. It is off because
  // the build must notice when a known bug no longer shows. Use it for a quick run while working,
  // and never in CI. No journal entry is about it; journal/bugs/README.md marks the open bugs.
  private static boolean areLeftOut() {
    return "skip"
        .equals(System.getProperty("troupe.knownBugs", System.getenv("TROUPE_KNOWN_BUGS")));
  }
}
