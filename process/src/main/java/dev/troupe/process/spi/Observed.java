package dev.troupe.process.spi;

import dev.troupe.process.Context;
import dev.troupe.process.Outcome;
import dev.troupe.process.message.Messages;
import dev.troupe.process.message.Trace;
import dev.troupe.process.message.Traced;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The runtime's calls to an {@link Observer}. Without one, each is a test for null. */
public final class Observed {
  private enum Ending {
    HANDLED,
    THREW
  }

  private record TracedSupplier<M>(Supplier<M> message, Trace trace)
      implements Supplier<M>, Trace.Carrier {
    @Override
    public M get() {
      return message.get();
    }
  }

  private Observed() {}

  /** What the calling thread is to send in place of {@code content}. */
  public static <M> M outgoing(@Nullable Observer observer, M content) {
    M message = Messages.frozen(content);
    return observer == null || message == null || message instanceof Traced
        ? message
        : wrap(message, observer.onSend(message.getClass()));
  }

  @SuppressWarnings("unchecked") // It is unwrapped before anything takes it for an M.
  private static <M> M wrap(M message, @Nullable Trace trace) {
    return trace == null || message == null ? message : (M) new Traced(message, trace);
  }

  /**
   * The same for {@link DeliveryEngine#deliverLazily}, with what {@link Observer#onSend} has
   * returned.
   */
  public static <M> Supplier<M> within(@Nullable Trace trace, Supplier<M> message) {
    return trace == null ? message : new TracedSupplier<>(message, trace);
  }

  /**
   * Observes a request until its outcome.
   *
   * @param send is given what to use in place of {@code request} and {@code then}
   */
  public static <A, M, O> void request(
      Observer observer,
      Observer.Request kind,
      Destination<?> target,
      Function<A, ? extends M> request,
      Consumer<O> then,
      BiConsumer<Function<A, M>, Consumer<O>> send) {
    Observer.Span span = observer.onRequest(kind, target);
    var isOver = new AtomicBoolean();
    try {
      send.accept(
          address -> wrap(Messages.<M>frozen(request.apply(address)), span.trace()),
          outcome -> {
            if (!isOver.getAndSet(true)) {
              span.end(
                  outcome instanceof Outcome.Failed<?> failed ? failed.reason() : outcome, null);
            }
            then.accept(outcome);
          });
    } catch (RuntimeException | Error refused) {
      if (!isOver.getAndSet(true)) {
        span.end(Ending.THREW, refused);
      }
      throw refused;
    }
  }

  /** Runs a handler of {@code process} within the trace that its message has come with. */
  public static void handle(
      Observer observer,
      AnyPid<?> process,
      Class<?> message,
      @Nullable Trace trace,
      MailboxTask handler)
      throws Exception {
    Observer.Span span = observer.onHandle(process, message, trace);
    try {
      handler.run();
    } catch (Throwable thrown) {
      span.end(Ending.THREW, thrown);
      throw thrown;
    }
    span.end(Ending.HANDLED, null);
  }

  /** Has a callback of {@code process} go on with the trace of the handler that asks for it. */
  public static <T> Context.Callback<T> callback(
      @Nullable Observer observer, AnyPid<?> process, Context.Callback<T> callback) {
    if (observer == null) {
      return callback;
    }
    Trace trace = observer.onSend(Context.Callback.class);
    return value ->
        handle(observer, process, Context.Callback.class, trace, () -> callback.accept(value));
  }
}
