package dev.troupe.process.runtime;

import dev.troupe.process.InvalidMessageException;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.Observed;
import dev.troupe.process.spi.OutboxEntry;
import dev.troupe.process.spi.SenderOutbox;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A message for a group whose members are being fetched, in its sender's {@link SenderOutbox}. */
final class Broadcast<M> extends OutboxEntry {
  private final EngineCore engine;
  private final M message;
  private final Supplier<? extends RuntimeException> unsent;
  private final CompletableFuture<Integer> sent = new CompletableFuture<>();
  private List<AnyPid<M>> receivers = List.of();
  private @Nullable Throwable whyUnsent;

  private Broadcast(
      EngineCore engine, M message, int bytes, Supplier<? extends RuntimeException> unsent) {
    super(engine.outboxOfCaller(), null, bytes);
    this.engine = engine;
    this.message = message;
    this.unsent = unsent;
  }

  /** See {@link dev.troupe.process.spi.DeliveryEngine#sendLater}. */
  static <M> CompletableFuture<Integer> sendLater(
      EngineCore engine,
      CompletableFuture<List<Pid<M>>> receivers,
      M content,
      boolean isOutOfReach,
      Supplier<? extends RuntimeException> unsent) {
    Turn turn = Turn.ofCaller();
    M message = Observed.outgoing(engine.observer(), content);
    var entry = new Broadcast<>(engine, message, turn.weigh(message), unsent);
    turn.act(entry::add);
    if (isOutOfReach) {
      entry.excuse();
    }
    var _ = receivers.whenComplete(entry::onReceivers);
    entry.outbox().pace();
    return entry.sent;
  }

  private void onReceivers(@Nullable List<Pid<M>> found, @Nullable Throwable failure) {
    outbox()
        .update(
            () -> {
              if (isUnresolved() && found != null) {
                receivers = found.stream().map(AnyPid::of).toList();
                resolve(null, true);
              } else if (isUnresolved() && failure != null) {
                whyUnsent = failure;
                drop(Reason.NO_CONNECTION);
              }
            });
  }

  /** Remote receivers come first: if the message cannot be encoded, nobody gets it. */
  @Override
  protected void leave() {
    List<AnyPid<M>> remote = new ArrayList<>();
    List<AnyPid<M>> local = new ArrayList<>();
    receivers.forEach(receiver -> (receiver instanceof LocalPid ? local : remote).add(receiver));
    try {
      if (!remote.isEmpty()) {
        remote.getFirst().requireSendable(message);
      }
    } catch (InvalidMessageException unfit) {
      fail(unfit);
      return;
    }
    remote.removeIf(receiver -> outbox().takesFromFanOut(this, receiver, message, bytes));
    local.removeIf(receiver -> outbox().takesFromFanOut(this, receiver, message, bytes));
    if (!remote.isEmpty()) {
      remote.getFirst().deliverAll(outbox().sender(), remote, message, bytes);
    }
    Multicast.deliverLocally(local.toArray(), message, bytes);
    int count = receivers.size();
    engine.execute(() -> sent.complete(count));
  }

  @Override
  protected void onDropped(Reason reason) {
    fail(whyUnsent != null ? whyUnsent : unsent.get());
  }

  private void fail(Throwable failure) {
    engine.execute(() -> sent.completeExceptionally(failure));
  }
}
