package dev.troupe.knownbugs;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that is expected to fail, because it shows one of the known issues.
 *
 * <p>The test still runs. Its failure is reported as a skip, and if it passes, the build fails and
 * says to remove the mark. {@code -Dtroupe.knownBugs=skip}, or {@code TROUPE_KNOWN_BUGS=skip} in
 * the environment, leaves such tests out.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
  /** The bug's id, such as {@code "S8"}. */
  String value();

  /** How the test fails. Any other exception is an ordinary failure. */
  Class<? extends Throwable> failsWith() default AssertionError.class;

  /** Whether the bug shows only now and then, or only on some machines, so that a pass is fine. */
  boolean race() default false;
}
