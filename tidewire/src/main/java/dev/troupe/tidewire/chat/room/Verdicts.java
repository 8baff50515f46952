package dev.troupe.tidewire.chat.room;

import dev.troupe.tidewire.chat.Hooks;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the {@link Hooks} from a session or a room, which must survive them. */
public final class Verdicts {
  private static final Logger LOG = LoggerFactory.getLogger(Verdicts.class);

  private static final Duration LONGEST_WAIT = Duration.ofSeconds(3);

  private Verdicts() {}

  /**
   * Clients choose the names that a hook is given. So however it fails, by throwing or with a null,
   * that is a failed future, and makes no noise in the log.
   */
  public static <T> CompletableFuture<T> of(Supplier<CompletableFuture<T>> hook) {
    return CompletableFuture.completedFuture(hook)
        .thenCompose(Supplier::get)
        .thenApply(allowed -> Objects.requireNonNull(allowed, "The hook has answered null"))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                LOG.debug("A hook has failed", failure);
              }
            });
  }

  /** Whether the hooks have their own version of a method. Work is spared where they have not. */
  public static boolean overrides(Hooks hooks, String method, Class<?>... parameters) {
    try {
      return hooks.getClass().getMethod(method, parameters).getDeclaringClass() != Hooks.class;
    } catch (NoSuchMethodException impossible) {
      throw new LinkageError("Hooks has no " + method, impossible);
    }
  }

  /** Like {@link #of}, and it also fails if the hook takes too long. */
  public static CompletableFuture<Boolean> inTime(Supplier<CompletableFuture<Boolean>> hook) {
    return of(hook).orTimeout(LONGEST_WAIT.toMillis(), TimeUnit.MILLISECONDS);
  }
}
