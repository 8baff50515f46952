package dev.troupe.topics.owner;

import dev.troupe.process.Bytes;
import dev.troupe.topics.History;
import dev.troupe.topics.Position;
import dev.troupe.topics.wire.TopicAnswer;
import dev.troupe.topics.wire.TopicQuestion;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Answers requests for the history of the topics of one kind that this node owns. Thread-safe. */
final class Histories {
  /** Each may bring a page from another node's disk. */
  private static final int MOST_OPEN = 256;

  private final AtomicInteger open = new AtomicInteger();

  void answer(OwnedTopic topic, TopicQuestion.Earlier question, Consumer<TopicAnswer> reply) {
    if (open.get() >= MOST_OPEN || !(topic.span() instanceof OwnedTopic.Span span)) {
      reply.accept(new TopicAnswer.Unknown());
      return;
    }
    long through = span.head().offset();
    if (question.before() instanceof Position before) {
      through = Math.clamp(before.offset() - 1, 0, span.endOf(before.epoch()));
    }
    long withheld = 0;
    if (question.limit() instanceof Position limit) {
      withheld = Math.min(limit.offset(), span.endOf(limit.epoch()));
    }
    open.incrementAndGet();
    var _ =
        new Search(topic, span.head().epoch(), Math.min(withheld, through), through)
            .newest(Math.clamp(question.count(), 1, History.MAX_MESSAGES))
            .whenComplete(
                (answer, failure) -> {
                  open.decrementAndGet();
                  reply.accept(failure == null ? answer : new TopicAnswer.Unknown());
                });
  }

  /** For the messages above {@code withheld}, and up to {@code through}. */
  private record Search(OwnedTopic topic, long epoch, long withheld, long through) {
    /**
     * Logs are read forwards, so if a read ends early it asks again for as many as that has got. It
     * reads one more than it needs, to see whether there are older ones.
     */
    CompletableFuture<TopicAnswer> newest(int count) {
      long after = Math.max(withheld, through - count - 1);
      return topic
          .read(after, through, History.ENOUGH_BYTES)
          .thenCompose(
              slice -> {
                List<Bytes> found = slice.messages();
                if (slice.after() + found.size() < through) {
                  return exactly(Math.clamp(found.size(), 1, count));
                }
                int extra = Math.max(0, found.size() - count);
                return page(found.subList(extra, found.size()), extra > 0);
              });
    }

    /** There are older ones than these. */
    private CompletableFuture<TopicAnswer> exactly(int count) {
      return topic
          .read(through - count, through, History.ENOUGH_BYTES)
          .thenCompose(
              slice ->
                  count > 1 && slice.after() + slice.messages().size() < through
                      ? exactly(Math.clamp(slice.messages().size(), 1, count * 3 / 4))
                      : page(slice.messages(), !slice.messages().isEmpty()));
    }

    private CompletableFuture<TopicAnswer> page(List<Bytes> messages, boolean more) {
      var after = new Position(epoch, through - messages.size());
      return CompletableFuture.completedFuture(
          new TopicAnswer.Earlier(after, List.copyOf(messages), more));
    }
  }
}
