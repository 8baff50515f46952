package dev.troupe.process.runtime;

import dev.troupe.process.message.Messages;
import dev.troupe.process.schedule.Fields;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A message that has its place in a mailbox, but is made only when its receiver looks at it. The
 * application's code that makes it thus runs in the receiver's turn, and can hold up nobody else.
 *
 * <p>It may be in many mailboxes. Receivers that look at the same moment may each make one, and the
 * first is kept.
 */
final class LazyMessage {
  private static final VarHandle MADE = Fields.handle(MethodHandles.lookup(), "made", Object.class);

  /** What it is made from. Its weight counts once, however many lazy messages hold it. */
  final Object source;

  private final Supplier<?> make;
  private volatile @Nullable Object made;

  /** Zero until the message has been passed on, and so checked. */
  private int weight;

  LazyMessage(Object source, Supplier<?> make) {
    this.source = source;
    this.make = make;
  }

  /** For the receivers' turns only. */
  Object get() {
    Object message = made;
    if (message == null) {
      message = Objects.requireNonNull(make.get(), "The message is null");
      Object earlier = MADE.compareAndExchange(this, (Object) null, message);
      return earlier != null ? earlier : message;
    }
    return message;
  }

  /** As {@link Messages#weigh}. If all receivers pass this message on, only the first checks it. */
  int weigh(Object message) {
    if (message != made) {
      return Messages.weigh(message);
    }
    int known = weight;
    return known != 0 ? known : (weight = Messages.weigh(message));
  }
}
