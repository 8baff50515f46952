package dev.troupe.names.route;

import dev.troupe.process.Reason;
import org.jspecify.annotations.Nullable;

/** Something that waits for a name's holder. It is either handed over or fails, once. */
interface Parcel {
  /** False for a monitor or an inquiry, which is never refused. */
  default boolean isMessage() {
    return false;
  }

  /** Null for a monitor or an inquiry. */
  default @Nullable Sender sender() {
    return null;
  }

  /** Whether it is still a reason to start a kept process. This takes no lock. */
  boolean isWanted();

  /** When it fails if no holder has been found, by the engine's clock. */
  long deadline();

  /** The caller has entered the binding, and leaves it afterwards. */
  void hand(Binding binding);

  /** It will never reach a holder. The reason is {@code KILLED} if it is no longer wanted. */
  void fail(Reason reason);
}
