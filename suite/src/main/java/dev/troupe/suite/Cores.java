package dev.troupe.suite;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * How many cores {@code bin/test} gives to a test class and all that it starts. No other test takes
 * time from it on them. A smaller machine gives all that it has.
 *
 * <p>A class without this mark gets two, or its module's {@code troupe.cores} from {@code
 * junit-platform.properties}. A method with it runs in a JVM of its own, beside the rest of its
 * class, which is how a long class is split.
 */
@Target({ElementType.TYPE, ElementType.METHOD})
@Retention(RetentionPolicy.RUNTIME)
public @interface Cores {
  /**
   * No cores of its own: it runs on all of them at the lowest priority, whenever their tests wait.
   * This is for a long computation on many threads that has no limit in real time.
   */
  int SPARE = 0;

  /** At least 1, or {@link #SPARE}. */
  int value();
}
