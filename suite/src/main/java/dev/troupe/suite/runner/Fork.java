package dev.troupe.suite.runner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import dev.troupe.suite.runner.Outcome.Verdict;
import java.io.IOException;
import java.io.PrintStream;
import java.util.List;
import org.junit.platform.engine.FilterResult;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.PostDiscoveryFilter;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.TestPlan;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/** The JVM of one job. It writes a line to a file as each test ends. */
final class Fork implements TestExecutionListener {
  /** Its exit status after the last test. A test that ends the JVM may do so with 0. */
  static final int FINISHED = 90;

  private final String className;
  private final PrintStream outcomes;
  private final PrintStream log = System.out;
  private final TestPlan plan;

  private Fork(String className, PrintStream outcomes, TestPlan plan) {
    this.className = className;
    this.outcomes = outcomes;
    this.plan = plan;
  }

  /** Takes the file for the outcomes, a class, and the names of the methods to run. */
  static void main(String[] arguments) throws IOException {
    // A thread that a test has left running must not keep the JVM alive, whatever happens here.
    int status = 1;
    try (var outcomes = new PrintStream(arguments[0], UTF_8)) {
      run(arguments[1], List.of(arguments).subList(2, arguments.length), outcomes);
      status = FINISHED;
    } catch (RuntimeException | Error failure) {
      failure.printStackTrace();
    }
    System.exit(status);
  }

  private static void run(String className, List<String> methods, PrintStream outcomes) {
    PostDiscoveryFilter wanted =
        test ->
            FilterResult.includedIf(
                !(test.getSource().orElse(null) instanceof MethodSource source)
                    || methods.contains(source.getMethodName()));
    var launcher = LauncherFactory.create();
    TestPlan plan =
        launcher.discover(
            LauncherDiscoveryRequestBuilder.request()
                .selectors(selectClass(className))
                .filters(wanted)
                .configurationParameter("junit.jupiter.execution.parallel.enabled", "false")
                .build());
    launcher.execute(plan, new Fork(className, outcomes, plan));
  }

  @Override
  public void executionStarted(TestIdentifier test) {
    if (test.isTest()) {
      log.println("---- " + nameOf(test));
    }
  }

  @Override
  public void executionSkipped(TestIdentifier test, String reason) {
    var children = plan.getChildren(test);
    if (children.isEmpty()) {
      record(Verdict.SKIPPED, test, reason);
    }
    children.forEach(child -> executionSkipped(child, reason));
  }

  @Override
  public void executionFinished(TestIdentifier test, TestExecutionResult result) {
    switch (result.getStatus()) {
      case SUCCESSFUL -> {
        if (test.isTest()) {
          record(Verdict.PASSED, test, "");
        }
      }
      case ABORTED ->
          executionSkipped(test, result.getThrowable().map(Throwable::getMessage).orElse(""));
      case FAILED -> {
        result.getThrowable().ifPresent(failure -> failure.printStackTrace(log));
        record(Verdict.FAILED, test, result.getThrowable().map(Throwable::toString).orElse(""));
      }
    }
  }

  private void record(Verdict verdict, TestIdentifier test, String reason) {
    outcomes.println(new Outcome(verdict, nameOf(test), reason).line());
    outcomes.flush();
  }

  private String nameOf(TestIdentifier test) {
    return className.replaceFirst("^dev\\.troupe\\.", "")
        + "#"
        + test.getLegacyReportingName().replace("()", "");
  }
}
