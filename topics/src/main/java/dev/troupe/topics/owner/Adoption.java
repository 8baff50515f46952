package dev.troupe.topics.owner;

import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import dev.troupe.process.WorkClass;
import dev.troupe.topics.Position;
import dev.troupe.topics.log.LogHeader;
import dev.troupe.topics.log.TopicLog;
import dev.troupe.topics.wire.Link;
import dev.troupe.topics.wire.TopicAnswer;
import dev.troupe.topics.wire.TopicMessage;
import dev.troupe.topics.wire.TopicQuestion;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A topic's new owner goes on with its predecessor's epoch. It asks for the header, serves from
 * then on, and copies the messages newest first. If the header does not come it begins a new epoch,
 * and if the copy fails the rest counts as evicted.
 */
record Adoption(
    OwnedTopic topic, Link predecessor, OwnedKind.Parts parts, Supplier<TopicLog> newEpoch) {
  void start() {
    ask(new TopicQuestion.Adopt(topic.name()), this::onHeader);
  }

  private void onHeader(TopicAnswer answer) {
    if (answer
        instanceof
        TopicAnswer.Header(LogHeader header, List<Bytes> newestFirst, List<NodeId> subscribing)) {
      var log = new TopicLog(parts.store(), header);
      if (!newestFirst.isEmpty()) {
        log.addCopied(newestFirst);
      }
      topic.expect(subscribing);
      topic.open(log);
      copyMore(header.head().epoch());
    } else {
      topic.open(newEpoch.get());
    }
  }

  private void copyMore(long epoch) {
    long next = topic.nextToCopy();
    if (next == 0) {
      predecessor.send(new TopicMessage.Copied(topic.name(), epoch));
      return;
    }
    ask(
        new TopicQuestion.Copy(topic.name(), new Position(epoch, next)),
        answer -> {
          topic.addCopied(
              answer instanceof TopicAnswer.Messages(List<Bytes> some) ? some : List.of());
          copyMore(epoch);
        });
  }

  /** Storing an answer may take long, so the network's thread leaves that to a worker. */
  private void ask(TopicQuestion question, Consumer<TopicAnswer> then) {
    predecessor.ask(
        question, answer -> parts.engine().execute(WorkClass.LIVE, () -> then.accept(answer)));
  }
}
