package dev.troupe.tidewire.sdk;

import java.util.Objects;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import okhttp3.Dispatcher;
import okhttp3.OkHttpClient;
import okhttp3.Response;
import okhttp3.WebSocket;
import okhttp3.WebSocketListener;
import org.jspecify.annotations.Nullable;

/** The real {@link Platform}. Its thread ends while it has no task and no timer. */
final class OkHttpPlatform implements Platform {
  private static final int NORMAL_CLOSE = 1000;

  /** A slow listener holds the socket up, instead of filling the memory. */
  private static final int MOST_UNHANDLED = 256;

  private final ScheduledThreadPoolExecutor thread =
      new ScheduledThreadPoolExecutor(1, task -> new Thread(task, "tidewire-client"));
  private final OkHttpClient http;

  OkHttpPlatform(@Nullable OkHttpClient shared) {
    // An open WebSocket keeps one of its dispatcher's 64 places, so that is never shared.
    http =
        (shared == null ? new OkHttpClient.Builder() : shared.newBuilder())
            .dispatcher(new Dispatcher())
            .build();
    thread.setRemoveOnCancelPolicy(true);
    thread.setKeepAliveTime(1, TimeUnit.SECONDS);
    thread.allowCoreThreadTimeOut(true);
  }

  /** The executor would keep a task's exception in a future that nobody reads. */
  static void reporting(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error failure) {
      Thread current = Thread.currentThread();
      current.getUncaughtExceptionHandler().uncaughtException(current, failure);
    }
  }

  @Override
  public void execute(Runnable task) {
    thread.execute(() -> reporting(task));
  }

  @Override
  public Runnable after(long millis, Runnable task) {
    ScheduledFuture<?> timer =
        thread.schedule(() -> reporting(task), millis, TimeUnit.MILLISECONDS);
    return () -> timer.cancel(false);
  }

  @Override
  public long steadyMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  @Override
  public double random() {
    return ThreadLocalRandom.current().nextDouble();
  }

  @Override
  public Socket open(String url, Events events) {
    var link = new Link(events);
    link.socket = http.newWebSocket(new okhttp3.Request.Builder().url(url).build(), link);
    return link;
  }

  @Override
  public void release() {
    http.dispatcher().executorService().shutdown();
  }

  private final class Link extends WebSocketListener implements Socket {
    private final Events events;
    private final Semaphore unhandled = new Semaphore(MOST_UNHANDLED);
    private @Nullable WebSocket socket;

    Link(Events events) {
      this.events = events;
    }

    @Override
    public void send(String text) {
      Objects.requireNonNull(socket).send(text);
    }

    /** A node that is silent would never answer the close. */
    @Override
    public void close() {
      WebSocket open = Objects.requireNonNull(socket);
      open.close(NORMAL_CLOSE, null);
      after(1000, open::cancel);
    }

    @Override
    public void onOpen(WebSocket from, Response response) {
      execute(events::onOpen);
    }

    @Override
    public void onMessage(WebSocket from, String text) {
      unhandled.acquireUninterruptibly();
      execute(
          () -> {
            unhandled.release();
            events.onText(text);
          });
    }

    @Override
    public void onClosing(WebSocket from, int code, String reason) {
      execute(
          () -> events.onEnd(new Ending(reason.isEmpty() ? "no_connection" : reason, code, null)));
    }

    @Override
    public void onFailure(WebSocket from, Throwable failure, @Nullable Response response) {
      execute(() -> events.onEnd(new Ending("no_connection", 0, failure)));
    }
  }
}
