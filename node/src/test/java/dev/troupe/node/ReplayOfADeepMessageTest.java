package dev.troupe.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import dev.troupe.topics.Position;
import dev.troupe.topics.Reader;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Topics;
import dev.troupe.topics.Update;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** T24. The levels that a page adds do not count against the limit on a message's depth. */
class ReplayOfADeepMessageTest {
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  record Chain(@Nullable Chain rest) {}

  @Test
  void aReaderGetsWhatTheTopicHasAccepted() {
    Chain chain = new Chain(null);
    for (int depth = 1; depth < 99; depth++) {
      chain = new Chain(chain);
    }
    try (Node node = Node.builder().unsafeSingleCopy().start()) {
      Topics<Chain> news = node.awaitReady(PATIENCE).topics("news", Chain.class);
      Position start = news.get("hall").head().join();
      assertThat(news.get("hall").publish(chain).join()).isInstanceOf(Receipt.Accepted.class);

      var heard = new CompletableFuture<Chain>();
      Context.Callback<Event<Chain>> client =
          event -> {
            if (event instanceof Event.Published<Chain> published) {
              heard.complete(published.message());
            }
          };
      var reader = new AtomicReference<Reader<Chain>>();
      Pid<Update<Chain>> process =
          node.spawn((_, update) -> requireNonNull(reader.get()).onUpdate(update, client));
      Reader<Chain> made = news.reader(process, update -> update);
      made.add("hall", From.after(start));
      reader.set(made);
      news.get("hall").feed(process, update -> update);

      assertThat(heard).succeedsWithin(PATIENCE).isEqualTo(chain);
    }
  }
}
