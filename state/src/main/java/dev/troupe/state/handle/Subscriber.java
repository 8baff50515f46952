package dev.troupe.state.handle;

import dev.troupe.process.Pid;
import dev.troupe.state.Subscription;
import dev.troupe.state.WrongTypeException;
import dev.troupe.state.fact.Places;
import dev.troupe.state.fact.Row;
import dev.troupe.state.gateway.ProcessPort;
import dev.troupe.state.read.Follower;
import dev.troupe.state.read.Transition;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One subscription: it turns a mirror's transitions into messages for a process. */
final class Subscriber<C> implements Subscription, Follower {
  private static final Logger LOG = LoggerFactory.getLogger(Subscriber.class);

  private final Handle<?, C> handle;
  private final ProcessPort processes;
  private final CompletableFuture<Subscription> ended = new CompletableFuture<>();
  private Consumer<C> deliver = _ -> {};
  private Runnable release = () -> {};
  private volatile boolean closed;

  private Subscriber(Handle<?, C> handle) {
    this.handle = handle;
    processes = handle.site.gateway().processes();
  }

  static <C, M> Subscription ofProcess(
      Handle<?, C> handle, Pid<M> process, Function<? super C, ? extends M> toMessage) {
    var subscriber = new Subscriber<>(handle);
    subscriber.start(process, change -> process.send(toMessage.apply(change)), subscriber::close);
    return subscriber;
  }

  /** The listener gets a process of its own, whose mailbox is its bounded queue. */
  static <C> Subscription ofListener(Handle<?, C> handle, Consumer<? super C> listener) {
    var subscriber = new Subscriber<>(handle);
    Pid<C> process =
        subscriber.processes.spawn(
            change -> {
              subscriber.guard(() -> listener.accept(change));
            });
    subscriber.ended.whenComplete((_, _) -> subscriber.processes.stop(process));
    try {
      subscriber.start(process, process::send, subscriber::onListenerGone);
    } catch (IllegalStateException tooMany) {
      subscriber.close();
      throw tooMany;
    }
    return subscriber;
  }

  private synchronized void start(Pid<?> process, Consumer<C> toProcess, Runnable onDeath) {
    deliver = toProcess;
    Site site = handle.site;
    Runnable unfollow =
        site.gateway().follow(site.key(), site.place(), site.replica(), this, this::close);
    Runnable unwatch = processes.watch(process, _ -> processes.execute(onDeath));
    release =
        () -> {
          unfollow.run();
          unwatch.run();
        };
    if (closed) {
      release.run();
    }
  }

  @Override
  public void onSnapshot(List<Row> rows) {
    guard(() -> deliver.accept(handle.snapshot(rows)));
  }

  @Override
  public void onChange(Transition transition) {
    guard(() -> handle.change(transition).ifPresent(deliver));
  }

  @Override
  public void onWrongType(String held) {
    end(new WrongTypeException(handle.site.key(), Places.type(handle.site.place()), held));
  }

  @Override
  public CompletableFuture<Subscription> ended() {
    return ended.copy();
  }

  @Override
  public void close() {
    end(null);
  }

  private void onListenerGone() {
    end(new IllegalStateException("The listener fell too far behind, or its node is stopping"));
  }

  /** The application's code and its values must not take the protocol down. */
  private void guard(Runnable step) {
    try {
      if (!closed) {
        step.run();
      }
    } catch (RuntimeException | AssertionError | LinkageError | StackOverflowError failure) {
      end(failure);
    }
  }

  private void end(@Nullable Throwable failure) {
    Runnable toRelease;
    synchronized (this) {
      if (closed) {
        return;
      }
      closed = true;
      toRelease = release;
    }
    toRelease.run();
    if (failure == null) {
      processes.execute(() -> ended.complete(this));
    } else {
      LOG.warn("A subscription to {} has ended", handle, failure);
      processes.execute(() -> ended.completeExceptionally(failure));
    }
  }
}
