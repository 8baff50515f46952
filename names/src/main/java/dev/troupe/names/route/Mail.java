package dev.troupe.names.route;

import dev.troupe.names.NameUnavailableException;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.Addressing;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.SenderOutbox;
import java.util.concurrent.CompletableFuture;

/** The ways to send by name, which differ in how the sender learns what became of its message. */
sealed interface Mail permits Mail.Plain, Mail.Tracked, NameCall {

  Route<?> route();

  /**
   * Delivers on behalf of the local process with the number {@code sender}, or of a thread if 0.
   *
   * @throws dev.troupe.process.InvalidMessageException if the message cannot go to another node
   */
  void deliver(AnyPid<Object> holder, long sender, Object message, int bytes);

  /** Gives the failure as the send's own outcome. Returns false if this kind of send has none. */
  boolean fail(Reason reason);

  /** Too much is waiting already. This runs on the sender's thread, and may throw. */
  default void refuse(NameUnavailableException full) {
    fail(full.reason());
  }

  /** A plain send. */
  record Plain(Route<?> route) implements Mail {
    @Override
    public void deliver(AnyPid<Object> holder, long sender, Object message, int bytes) {
      holder.deliverAs(Addressing.BY_NAME, sender, message, bytes);
    }

    @Override
    public boolean fail(Reason reason) {
      return false;
    }

    @Override
    public void refuse(NameUnavailableException full) {
      throw full;
    }
  }

  /** One send with a receipt. It is a destination so as to get the checks that every send gets. */
  final class Tracked<M> extends SingleUse<M> implements Mail {
    final CompletableFuture<Pid<M>> receipt = new CompletableFuture<>();

    Tracked(Route<M> route) {
      super(route);
    }

    @Override
    public void deliver(M message, int bytes) {
      route().post(this, null, message, bytes);
    }

    @Override
    public void deliverBehind(SenderOutbox outbox, M message, int bytes) {
      route().post(this, outbox, message, bytes);
    }

    @Override
    public void deliver(AnyPid<Object> holder, long sender, Object message, int bytes) {
      holder.deliverAs(Addressing.BY_NAME, sender, message, bytes);
      engine().execute(() -> receipt.complete(route().typed(holder)));
    }

    @Override
    public boolean fail(Reason reason) {
      refuse(
          new NameUnavailableException(
              "A message for " + route() + " was not sent: " + reason, reason));
      return true;
    }

    @Override
    public void refuse(NameUnavailableException failure) {
      engine().execute(() -> receipt.completeExceptionally(failure));
    }
  }
}
