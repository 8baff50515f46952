package dev.troupe.topics.owner;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.troupe.process.schedule.Wait;
import dev.troupe.process.spi.TaskEngine;
import dev.troupe.topics.Event;
import dev.troupe.topics.Event.Published;
import dev.troupe.topics.Originals;
import dev.troupe.topics.TopicUnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Reads an export's messages again if their topics have changed.
 *
 * <p>Invariant: what it returns was read under a head that no notice had passed at its last look,
 * and that look is the last thing that it waits for.
 */
public abstract class Rereading implements Originals<Object> {
  /** A change takes longer than a read, so few follow each other that closely. */
  private static final int MOST_LOOKS = 20;

  private static final Duration PATIENCE = Duration.ofSeconds(20);

  /** A topic as it is now. Its last notice is not above {@code changedAt}. */
  public record Look(long changedAt, long head, Pages pages) {}

  /** Reads a topic. */
  public interface Pages {
    /** The first of the messages in this range that are kept. */
    CompletableFuture<Page> read(long after, long through);
  }

  /** All the messages that are kept from where it was asked for through {@code last}. */
  public record Page(List<Published<Object>> messages, long last) {}

  private final TaskEngine engine;
  private final Map<String, Long> readAt;

  /** {@code readAt} has the heads that the messages were read under, as far as those are known. */
  protected Rereading(TaskEngine engine, Map<String, Long> readAt) {
    this.engine = engine;
    this.readAt = readAt;
  }

  /** It lacks the topics of which nothing may be exported. */
  protected abstract CompletableFuture<Map<String, Look>> lookAt(Set<String> topics);

  @Override
  public List<Event<Object>> current(List<? extends Event<Object>> events) {
    var topics = new HashSet<String>();
    var ranges = new HashMap<String, LongSummaryStatistics>();
    for (Event<Object> event : events) {
      topics.add(event.topic());
      if (event instanceof Published<Object> it) {
        ranges.computeIfAbsent(it.topic(), _ -> new LongSummaryStatistics()).accept(offsetOf(it));
      }
    }
    var heads = new HashMap<String, Long>();
    var reread = new HashMap<String, Map<Long, Published<Object>>>();
    for (int left = MOST_LOOKS; left > 0; left--) {
      Map<String, Look> looks = await(lookAt(topics));
      var reads = new ArrayList<CompletableFuture<?>>();
      looks.forEach(
          (topic, look) -> {
            if (look.changedAt() > heads.getOrDefault(topic, readAt.getOrDefault(topic, -1L))
                && ranges.get(topic) instanceof LongSummaryStatistics range) {
              var found = new HashMap<Long, Published<Object>>();
              heads.put(topic, look.head());
              reread.put(topic, found);
              reads.add(readAll(look.pages(), range.getMin() - 1, range.getMax(), found));
            }
          });
      if (reads.isEmpty()) {
        return replaced(events, looks.keySet(), reread);
      }
      var _ = await(CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new)));
    }
    throw new TopicUnavailableException("The topics %s keep changing".formatted(heads.keySet()));
  }

  private static CompletableFuture<?> readAll(
      Pages pages, long after, long through, Map<Long, Published<Object>> found) {
    return pages
        .read(after, through)
        .thenCompose(
            page -> {
              if (page.last() <= after) {
                throw new TopicUnavailableException("The disks have given no message");
              }
              page.messages().forEach(it -> found.put(offsetOf(it), it));
              return page.last() >= through
                  ? completedFuture(true)
                  : readAll(pages, page.last(), through, found).thenApply(_ -> true);
            });
  }

  private static List<Event<Object>> replaced(
      List<? extends Event<Object>> events,
      Set<String> topics,
      Map<String, Map<Long, Published<Object>>> reread) {
    var current = new ArrayList<Event<Object>>(events.size());
    for (Event<Object> event : events) {
      if (!topics.contains(event.topic())) {
        continue;
      }
      Map<Long, Published<Object>> found = reread.get(event.topic());
      if (found == null || !(event instanceof Published<Object> old)) {
        current.add(event);
      } else if (found.get(offsetOf(old)) instanceof Published<Object> now) {
        current.add(now);
      } else {
        if (!current.isEmpty()
            && current.getLast() instanceof Event.Gap<Object> last
            && last.topic().equals(old.topic())) {
          current.removeLast();
        }
        current.add(new Event.Gap<>(old.topic(), old.position(), Event.Cause.EVICTED));
      }
    }
    return List.copyOf(current);
  }

  private static long offsetOf(Published<Object> message) {
    return message.position().offset();
  }

  private <T> T await(CompletableFuture<T> step) {
    if (!step.isDone()) {
      var over = new Wait();
      var _ = step.whenComplete((_, _) -> over.open());
      engine.await(over, PATIENCE.toNanos());
    }
    if (step.state() == Future.State.SUCCESS) {
      return step.resultNow();
    }
    throw new TopicUnavailableException(
        "The messages of an export cannot be read again: "
            + (step.state() == Future.State.FAILED ? step.exceptionNow() : "no answer"));
  }
}
