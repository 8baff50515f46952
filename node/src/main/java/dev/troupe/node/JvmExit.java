package dev.troupe.node;

import dev.troupe.node.stall.SideLog;
import java.util.function.Consumer;

/** Ends the JVM of a node that has failed, unless the application has a handler of its own. */
final class JvmExit implements Consumer<NodeFailedException> {
  private static final int FAILED_STATUS = 70;

  @Override
  public void accept(NodeFailedException failure) {
    try {
      print(failure);
      System.exit(FAILED_STATUS);
    } finally {
      Runtime.getRuntime().halt(FAILED_STATUS);
    }
  }

  /** Runs no shutdown hook. Without memory, what a hook waits for may never happen. */
  void atOnce(NodeFailedException failure) {
    try {
      print(failure);
    } finally {
      Runtime.getRuntime().halt(FAILED_STATUS);
    }
  }

  /** An application may have no logger. */
  private static void print(NodeFailedException failure) {
    SideLog.write(
        () -> {
          System.err.println(failure.getMessage());
          if (failure.getCause() != null) {
            failure.getCause().printStackTrace();
          }
        });
  }
}
