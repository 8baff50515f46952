package dev.troupe.process.runtime;

import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A message that has its place in a mailbox, but is made only when its receiver looks at it. The
 * application's code that makes it thus runs in the receiver's turn, and can hold up nobody else.
 */
final class LazyMessage {
  private final Supplier<?> make;
  private @Nullable Object made;

  LazyMessage(Supplier<?> make) {
    this.make = make;
  }

  /** For the receiver's turns only. */
  Object get() {
    if (made == null) {
      made = Objects.requireNonNull(make.get(), "The message is null");
    }
    return made;
  }
}
