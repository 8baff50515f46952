package dev.troupe.topics.simulation;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.topics.Event;
import dev.troupe.topics.History;
import dev.troupe.topics.Position;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads topics by history and by an exporter. Both must give the very messages that subscribers and
 * receipts know, with no hole.
 */
final class Archive {
  private final TopicCluster cluster;
  private final Simulation simulation;
  private final Map<TopicName, Long> exported = new HashMap<>();
  private double failureRate;

  Archive(TopicCluster cluster, Simulation simulation) {
    this.cluster = cluster;
    this.simulation = simulation;
  }

  /** So large a share of the batches is refused from now on. */
  void failExports(double share) {
    failureRate = share;
  }

  long exportedOf(TopicName topic) {
    return exported.getOrDefault(topic, 0L);
  }

  void export(TopicName.Kind kind, List<Event<Post>> events) {
    if (simulation.random().nextDouble() < failureRate) {
      simulation.count("batches refused by the exporter");
      throw new IllegalStateException("a failure that the test has asked for");
    }
    simulation.guard(() -> events.forEach(it -> onExported(new TopicName(kind, it.topic()), it)));
  }

  /** Asks for some page, perhaps with a limit. */
  void browse(SimulatedNode node, TopicName name) {
    Publications topic = cluster.publications(name);
    Position before = simulation.random().nextBoolean() ? topic.anyPosition() : null;
    Position limit = simulation.random().nextBoolean() ? topic.anyPosition() : null;
    var _ = page(node, name, before, simulation.pick(List.of(1, 7, 100)), limit);
  }

  /** Reads all of a topic, backwards. The future fails if a page cannot be had. */
  CompletableFuture<?> readAll(SimulatedNode node, TopicName name, @Nullable Position before) {
    return page(node, name, before, 500, null)
        .thenCompose(
            page ->
                page.more()
                    ? readAll(node, name, page.messages().getFirst().position())
                        .thenApply(_ -> page)
                    : CompletableFuture.completedFuture(page));
  }

  void checkAllIsExported(TopicName name) {
    long newest = cluster.publications(name).newestOffset();
    check(exportedOf(name) == newest, "%s is exported to %d of %d", name, exportedOf(name), newest);
  }

  private void onExported(TopicName name, Event<Post> event) {
    if (!(event instanceof Event.Published<Post> message)) {
      throw new AssertionError("the exporter of " + name + " has got " + event);
    }
    long offset = message.position().offset();
    long before = exportedOf(name);
    check(offset <= before + 1, "the exporter of %s has got %d after %d", name, offset, before);
    simulation.count(offset > before ? "messages exported" : "messages exported again");
    exported.merge(name, offset, Math::max);
    compare(name, message);
  }

  private CompletableFuture<History<Post>> page(
      SimulatedNode node,
      TopicName name,
      @Nullable Position before,
      int count,
      @Nullable Position limit) {
    long newest = before == null ? cluster.publications(name).newestOffset() : before.offset() - 1;
    long withheld = limit == null ? 0 : limit.offset();
    return TopicsNode.of(node)
        .topic(name)
        .history(before, count, limit)
        .thenApply(
            page -> {
              simulation.count("pages of history");
              simulation.guard(
                  () -> {
                    long last = checkPage(name, page, count, withheld);
                    check(
                        before == null ? last >= newest : last == Math.max(newest, withheld),
                        "the history of %s before %s ends at %d, and not at %d",
                        name,
                        before,
                        last,
                        newest);
                  });
              return page;
            });
  }

  /** Returns the offset at which it ends. */
  private long checkPage(TopicName name, History<Post> page, int count, long withheld) {
    List<Event.Published<Post>> messages = page.messages();
    long after = messages.isEmpty() ? withheld : messages.getFirst().position().offset() - 1;
    check(
        messages.size() <= count && after >= withheld && page.more() == after > withheld,
        "the history of %s above %d has %d of %d messages after %d, and more is %s",
        name,
        withheld,
        messages.size(),
        count,
        after,
        page.more());
    for (Event.Published<Post> message : messages) {
      check(message.position().offset() == ++after, "the history of %s skips %d", name, after);
      compare(name, message);
    }
    return after;
  }

  private void compare(TopicName name, Event.Published<Post> message) {
    Publications topic = cluster.publications(name);
    Attempt attempt = topic.attemptOf(message.message());
    check(Objects.equals(attempt.key, message.key()), "%s is stored as %s", attempt, message);
    topic.onSeen(attempt, message.position());
  }
}
