package dev.troupe.process.supervision;

import dev.troupe.process.Context;
import dev.troupe.process.Exit;
import dev.troupe.process.Reason;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What passes between a supervisor and whoever is above it. */
final class SupervisorEscalation {
  private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);

  private SupervisorEscalation() {}

  /** Only the parent's signal ends a supervisor: a stranger's may be the echo of a former child. */
  static boolean isFromParent(Context<?> supervisor, Exit exit) {
    return supervisor.parent().filter(exit.pid()::equals).isPresent();
  }

  /**
   * Starts a root, and runs {@code onFailure} if it then ends for any reason but a plain shutdown.
   *
   * @param start is given what the root must do first. It watches itself, since it may be gone
   *     before its start returns, and a watch from then on would not learn why.
   */
  static <T> T startRoot(
      String name, Consumer<Reason> onFailure, Function<Consumer<Context<?>>, T> start) {
    var end = new CompletableFuture<Reason>();
    T root = start.apply(self -> self.processes().whenDown(self.pid()).thenAccept(end::complete));
    end.thenAccept(
        reason -> {
          if (!reason.equals(Reason.SHUTDOWN)) {
            LOG.error("Root supervisor '{}' is down and will not be restarted: {}", name, reason);
            Thread.ofPlatform()
                .name("root-failed")
                .daemon(false)
                .start(() -> onFailure.accept(reason));
          }
        });
    return root;
  }
}
