package dev.troupe.process.supervision;

import dev.troupe.process.Context;
import dev.troupe.process.Exit;
import dev.troupe.process.Pid;
import dev.troupe.process.Processes;
import dev.troupe.process.Reason;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What passes between a supervisor and whoever is above it. */
final class Escalation {
  private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);

  private Escalation() {}

  /** Only the parent's signal ends a supervisor: a stranger's may be the echo of a former child. */
  static boolean isFromParent(Context<?> supervisor, Exit exit) {
    return supervisor.parent().filter(exit.pid()::equals).isPresent();
  }

  /** Runs {@code onFailure} if the root ends for any reason but a plain shutdown. */
  static void watchRoot(Processes processes, Pid<?> root, String name, Consumer<Reason> onFailure) {
    processes
        .whenDown(root)
        .thenAccept(
            reason -> {
              if (!reason.equals(Reason.SHUTDOWN)) {
                LOG.error(
                    "Root supervisor '{}' is down and will not be restarted: {}", name, reason);
                Thread.ofPlatform()
                    .name("root-failed")
                    .daemon(false)
                    .start(() -> onFailure.accept(reason));
              }
            });
  }
}
