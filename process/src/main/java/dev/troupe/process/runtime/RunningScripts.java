package dev.troupe.process.runtime;

import dev.troupe.process.Script;
import java.lang.StackWalker.Option;
import java.util.Set;

/** Finds a script whose {@code run} a handler has called, which only the stack shows. */
final class RunningScripts {
  /** A lambda's frame is hidden. */
  private static final StackWalker STACK =
      StackWalker.getInstance(Set.of(Option.SHOW_HIDDEN_FRAMES, Option.RETAIN_CLASS_REFERENCE));

  private RunningScripts() {}

  /** This takes some microseconds. */
  static boolean includeCaller() {
    return STACK.walk(
        frames ->
            frames.anyMatch(
                frame ->
                    Script.class.isAssignableFrom(frame.getDeclaringClass())
                        && frame.getMethodName().equals("run")));
  }
}
