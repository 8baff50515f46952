package dev.troupe.names.route;

import dev.troupe.names.wire.Keys;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.OutboxEntry;
import dev.troupe.process.spi.SenderOutbox;
import java.util.List;
import java.util.function.Consumer;

/**
 * An entry of an outbox that waits for a name's holder. It is either handed over or fails, once.
 */
abstract class BufferedSend extends OutboxEntry {
  final Route<?> route;

  /** When it fails if no holder has been found, by the engine's clock. It is never extended. */
  final long deadline;

  /** Any process may hold a registered name, but an entity is born with its own. */
  BufferedSend(SenderOutbox outbox, Route<?> route, int bytes, long deadline) {
    super(outbox, Keys.isKept(route.name()) ? route.name() : null, bytes);
    this.route = route;
    this.deadline = deadline;
  }

  /**
   * The holder has been found. The caller is inside the binding, and in an update of the outbox.
   *
   * @param inCrowd whether other buffered sends have waited for it too
   */
  abstract void hand(Binding binding, boolean inCrowd);

  /** Has its holder looked for, now or once the {@link EntrustedSend} before it is answered. */
  final void dispatch() {
    synchronized (outbox()) {
      if (firstInItsLane() instanceof EntrustedSend first && first.holdsUp(this)) {
        return;
      }
    }
    route.routes.dispatch(route.id(), this);
  }

  /** No holder has been found. */
  void fail(Reason reason) {
    drop(reason);
  }

  /** Whether it is still a reason to start an entity. This takes no lock. */
  boolean isWanted() {
    return isWaiting();
  }

  @Override
  protected final void hurry() {
    route.hurry();
  }

  /** Acts on buffered sends in order. Neighbours that have one sender leave its outbox together. */
  static void forEach(List<BufferedSend> bufferedSends, Consumer<BufferedSend> action) {
    for (int from = 0, to = 0; from < bufferedSends.size(); from = to) {
      SenderOutbox outbox = bufferedSends.get(from).outbox();
      while (to < bufferedSends.size() && bufferedSends.get(to).outbox() == outbox) {
        to++;
      }
      List<BufferedSend> run = bufferedSends.subList(from, to);
      outbox.update(() -> run.forEach(action));
    }
  }
}
