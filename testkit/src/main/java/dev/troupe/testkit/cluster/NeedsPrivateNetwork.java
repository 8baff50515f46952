package dev.troupe.testkit.cluster;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Skips a JUnit test, and says why, on a machine where {@link LocalCluster#openIsolated} cannot
 * work. If the environment variable {@code CI} is {@code true}, the test runs and fails instead.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.METHOD})
@ExtendWith(NeedsPrivateNetwork.Condition.class)
public @interface NeedsPrivateNetwork {
  /** Tries to make such a network. */
  final class Condition implements ExecutionCondition {
    /** For JUnit. */
    public Condition() {}

    @Override
    public ConditionEvaluationResult evaluateExecutionCondition(ExtensionContext context) {
      if ("true".equals(System.getenv("CI"))) {
        return ConditionEvaluationResult.enabled("CI skips no test");
      }
      try (var _ = new Namespace()) {
        return ConditionEvaluationResult.enabled("a private network can be made");
      } catch (LocalClusterException lacking) {
        return ConditionEvaluationResult.disabled(lacking.getMessage());
      }
    }
  }
}
