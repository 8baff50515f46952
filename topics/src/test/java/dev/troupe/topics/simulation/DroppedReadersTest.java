package dev.troupe.topics.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Pid;
import dev.troupe.topics.From;
import dev.troupe.topics.Position;
import dev.troupe.topics.Reader;
import dev.troupe.topics.Retention;
import dev.troupe.topics.Update;
import java.lang.ref.WeakReference;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class DroppedReadersTest {
  private final BareTopics cluster = new BareTopics(3, new Retention(1 << 20, ofMinutes(10)));
  private final AtomicReference<@Nullable Reader<String>> reader = new AtomicReference<>();

  /** T3157. */
  @Test
  void aReaderThatHasBeenLiveIsCollectedThoughItsProcessRuns() {
    Pid<Update<String>> process =
        cluster
            .processes(1)
            .spawn(
                (_, update) -> {
                  if (reader.get() instanceof Reader<String> own) {
                    own.onUpdate(update, _ -> {});
                  }
                });
    WeakReference<Reader<String>> dropped = lookOnce(process);
    cluster.runFor(ofMinutes(2));

    for (int collection = 0; collection < 10 && dropped.get() != null; collection++) {
      System.gc();
    }

    assertThat(dropped.get()).isNull();
  }

  private WeakReference<Reader<String>> lookOnce(Pid<Update<String>> process) {
    Reader<String> made = cluster.kind(1).reader(process, update -> update);
    reader.set(made);
    cluster.place("news", 0);
    Position start = cluster.post(0, "news", "start");
    made.add("news", From.after(start));
    process.send(new Update.Head<>("news", start));
    cluster.runFor(ofSeconds(1));
    assertThat(made.isLive("news")).isTrue();
    made.remove("news");
    reader.set(null);
    return new WeakReference<>(made);
  }
}
