package dev.troupe.process.runtime;

import dev.troupe.process.InvalidMessageException;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A message for a group whose members are being fetched, in its sender's {@link SenderOutbox}. */
public final class Broadcast<M> extends OutboxEntry {
  private final M message;
  private final Supplier<? extends RuntimeException> unsent;
  private final CompletableFuture<Integer> sent = new CompletableFuture<>();
  private List<AnyPid<M>> receivers = List.of();

  private Broadcast(
      SenderOutbox outbox, M message, int bytes, Supplier<? extends RuntimeException> unsent) {
    super(outbox, null, bytes);
    this.message = message;
    this.unsent = unsent;
  }

  /**
   * Sends to receivers that are not known yet. All that the caller sends later waits until they
   * are. The result is their number, and completes on a worker once the message has left.
   *
   * @param isOutOfReach whether nobody could tell the receivers now, so that it holds no sender
   *     back
   * @param unsent makes the failure for a message that its sender's end has dropped
   */
  public static <M> CompletableFuture<Integer> sendLater(
      Engine engine,
      CompletableFuture<List<Pid<M>>> receivers,
      M content,
      boolean isOutOfReach,
      Supplier<? extends RuntimeException> unsent) {
    Turn turn = Turn.ofCaller();
    M message = Observed.outgoing(engine, content);
    var entry =
        new Broadcast<>(SenderOutbox.ofCaller(engine), message, turn.weigh(message), unsent);
    turn.act(entry::add);
    if (isOutOfReach) {
      entry.excuse();
    }
    var _ = receivers.whenComplete(entry::onReceivers);
    entry.outbox.pace();
    return entry.sent;
  }

  private void onReceivers(@Nullable List<Pid<M>> found, @Nullable Throwable failure) {
    outbox.update(
        () -> {
          if (isUnresolved() && found != null) {
            receivers = found.stream().map(AnyPid::of).toList();
            resolve(null, true);
          } else if (isUnresolved() && failure != null) {
            cancel();
            fail(failure);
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
    remote.removeIf(receiver -> outbox.takesFromFanOut(receiver, message, bytes));
    local.removeIf(receiver -> outbox.takesFromFanOut(receiver, message, bytes));
    if (!remote.isEmpty()) {
      remote.getFirst().deliverAll(outbox.sender(), remote, message, bytes);
    }
    Turn.deliverLocally(local.toArray(), message, bytes);
    int count = receivers.size();
    outbox.engine.execute(() -> sent.complete(count));
  }

  @Override
  protected void onDropped(Reason reason) {
    fail(unsent.get());
  }

  private void fail(Throwable failure) {
    outbox.engine.execute(() -> sent.completeExceptionally(failure));
  }
}
