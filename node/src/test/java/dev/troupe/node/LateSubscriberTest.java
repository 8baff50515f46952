package dev.troupe.node;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.node.fixture.HeldWorkers;
import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import dev.troupe.topics.Reader;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Topic;
import dev.troupe.topics.Topics;
import dev.troupe.topics.Update;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** W2460, for the library's own subscribers. */
class LateSubscriberTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @AutoClose private final InJvmCluster nodes = new InJvmCluster();
  private final BlockingQueue<Event<String>> heard = new LinkedBlockingQueue<>();

  @Test
  void aSubscriberAndAWatcherAreToldWhileTheWorkersAreHeld(@TempDir Path folder)
      throws InterruptedException {
    Topic<String> news = startWithATopic(folder);
    Node late = nodes.getFirst();
    Pid<Event<String>> subscriber = late.spawn((_, event) -> heard.add(event));
    var _ =
        late.topics("news", String.class)
            .get("world")
            .subscribe(subscriber, From.now(), event -> event);
    assertThat(heard.poll(PATIENCE.toSeconds(), SECONDS)).isInstanceOf(Event.Live.class);
    var lapsed = new CompletableFuture<Duration>();
    var _ =
        late.lateness()
            .watch(
                () -> {
                  if (late.lateness().hasLapsed()) {
                    lapsed.complete(late.lateness().backlog());
                  }
                });

    try (var _ = new HeldWorkers(late)) {
      assertThat(news.publish("late").join()).isInstanceOf(Receipt.Accepted.class);
      assertThat(heard.poll(5, SECONDS)).isEqualTo(new Event.Suspended<>("world", Reason.TIMEOUT));
      assertThat(lapsed).isCompletedWithValueMatching(backlog -> backlog.toSeconds() >= 2);
    }

    assertThat(heard.poll(PATIENCE.toSeconds(), SECONDS))
        .isInstanceOfSatisfying(
            Event.Published.class, it -> assertThat(it.message()).isEqualTo("late"));
    assertThat(heard.poll(PATIENCE.toSeconds(), SECONDS)).isInstanceOf(Event.Live.class);
    assertThat(late.lateness().hasLapsed()).isFalse();
  }

  @Test
  void aReaderIsToldToo(@TempDir Path folder) throws InterruptedException {
    Topic<String> news = startWithATopic(folder);
    Node late = nodes.getFirst();
    Topics<String> kind = late.topics("news", String.class);
    late.spawn(
        new Behavior<Update<String>>() {
          private @Nullable Reader<String> reader;

          @Override
          public void onStart(Context<Update<String>> self) {
            reader = kind.reader(self.pid(), update -> update);
            reader.add("world", From.now());
            kind.get("world").feed(self.pid(), update -> update);
          }

          @Override
          public void onMessage(Context<Update<String>> self, Update<String> update)
              throws Exception {
            Objects.requireNonNull(reader).onUpdate(update, heard::add);
          }
        });
    assertThat(heard.poll(PATIENCE.toSeconds(), SECONDS)).isInstanceOf(Event.Live.class);

    try (var _ = new HeldWorkers(late)) {
      assertThat(news.publish("late").join()).isInstanceOf(Receipt.Accepted.class);
      assertThat(heard.poll(5, SECONDS)).isEqualTo(new Event.Suspended<>("world", Reason.TIMEOUT));
    }

    assertThat(heard.poll(PATIENCE.toSeconds(), SECONDS))
        .isInstanceOfSatisfying(
            Event.Published.class, it -> assertThat(it.message()).isEqualTo("late"));
    assertThat(heard.poll(PATIENCE.toSeconds(), SECONDS)).isInstanceOf(Event.Live.class);
  }

  private Topic<String> startWithATopic(Path folder) {
    nodes.init(folder, 3).startAll(node -> node.set("workers", "1")).awaitReady(PATIENCE);
    Topic<String> news = nodes.get(1).topics("news", String.class).get("world");
    while (!(news.publish("early").join() instanceof Receipt.Accepted)) {
      Thread.yield();
    }
    return news;
  }
}
