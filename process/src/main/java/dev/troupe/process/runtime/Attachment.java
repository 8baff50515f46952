package dev.troupe.process.runtime;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Something that a process holds for as long as it lives, such as a name. */
public interface Attachment {
  /**
   * Asked before the process handles anything, and before each of its effects on others.
   *
   * @return null to let it go on, or the reason to end it
   */
  default @Nullable Reason veto() {
    return null;
  }

  /** Runs on the process's thread before it sends. Like the next two, it may block. */
  default void beforeSend(Destination<?> target) {}

  /** Runs on the process's thread before it sends to several. */
  default void beforeSendAll(Collection<? extends Pid<?>> targets) {}

  /** Runs on the process's thread when it has stopped itself or thrown, after its stop hook. */
  default void beforeEnd() {}

  /** Runs once: after the process's last send, and before anyone is told of its death. */
  void release(Pid<?> pid, Reason reason);
}
