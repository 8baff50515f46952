package dev.troupe.names.route;

import dev.troupe.process.Reason;
import dev.troupe.process.Undelivered;
import dev.troupe.process.runtime.AnyPid;
import org.jspecify.annotations.Nullable;

/**
 * Something for a name's holder. It is handed over or fails; it also fails if handing it over
 * throws.
 */
interface Parcel {
  /** False for a monitor, which is never refused and counts against no bound. */
  boolean isMessage();

  /** The estimated size of its message. */
  int bytes();

  void hand(AnyPid<Object> holder);

  /** It will never reach a holder. */
  void fail(Reason reason);

  /** What its sender must be told of a failure, if {@link #fail} tells it nothing. */
  default @Nullable Undelivered notice(Reason reason) {
    return null;
  }
}
