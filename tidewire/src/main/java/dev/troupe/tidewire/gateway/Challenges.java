package dev.troupe.tidewire.gateway;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The numbered pings by which one client shows that it has not closed. It runs on the event loop.
 *
 * <p>A response counts however late it is. So a client that is far behind, and whose change was
 * refused for that, succeeds once it has read its way to the ping.
 */
final class Challenges {
  /** By then the change has been answered. This and the client's allowance bound the waiters. */
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  private record Waiter(long challenge, Consumer<Boolean> then) {}

  private final ScheduledExecutorService eventLoop;
  private final Queue<Waiter> waiters = new ArrayDeque<>(0);
  private long issued;
  private long met;

  /** The last one that a change of the client's own must wait for. */
  private long demanded;

  Challenges(ScheduledExecutorService eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** Returns the ping to send. One that is not {@code isDemanded} only looks for the client. */
  Frame issue(boolean isDemanded) {
    demanded = isDemanded ? issued + 1 : demanded;
    return Frame.of(Frame.PING, ByteBuffer.allocate(Long.BYTES).putLong(++issued).array());
  }

  boolean areAllMet() {
    return met == issued;
  }

  /** Tells whether all that have been issued so far, or only those demanded, are met in time. */
  void await(boolean ofAll, Consumer<Boolean> then) {
    var waiter = new Waiter(ofAll ? issued : demanded, then);
    if (waiter.challenge() <= met) {
      then.accept(true);
      return;
    }
    waiters.add(waiter);
    var _ = eventLoop.schedule(() -> giveUp(waiter), PATIENCE.toNanos(), TimeUnit.NANOSECONDS);
  }

  void onPong(ByteBuf content) {
    if (content.readableBytes() == Long.BYTES) {
      long number = content.getLong(content.readerIndex());
      met = number <= issued ? Math.max(met, number) : met;
    }
    for (Waiter waiter : List.copyOf(waiters)) {
      if (waiter.challenge() <= met && waiters.remove(waiter)) {
        waiter.then().accept(true);
      }
    }
  }

  private void giveUp(Waiter waiter) {
    if (waiters.remove(waiter)) {
      waiter.then().accept(false);
    }
  }
}
