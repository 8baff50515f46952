package dev.troupe.topics.runtime;

import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import dev.troupe.topics.Event;
import dev.troupe.topics.History;
import dev.troupe.topics.Position;
import dev.troupe.topics.TopicUnavailableException;
import dev.troupe.topics.owner.OwnedKind;
import dev.troupe.topics.wire.Link;
import dev.troupe.topics.wire.TopicAnswer;
import dev.troupe.topics.wire.TopicEntry;
import dev.troupe.topics.wire.TopicQuestion;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;

/** Asks a topic's owner for one page of its history, and decodes it. */
record HistoryRequest(OwnedKind.Parts parts, Class<?> type, TopicQuestion.Earlier question) {
  HistoryRequest {
    if (question.count() < 1 || question.count() > History.MAX_MESSAGES) {
      throw new IllegalArgumentException(
          "Ask for 1 to %d messages, not %d".formatted(History.MAX_MESSAGES, question.count()));
    }
  }

  CompletableFuture<History<Object>> ask(NodeId owner) {
    var answer = new CompletableFuture<TopicAnswer>();
    if (parts.links().to(owner) instanceof Link link) {
      link.ask(question, answer::complete);
    } else {
      answer.complete(new TopicAnswer.Unknown());
    }
    return answer.thenComposeAsync(given -> decode(given, owner), parts.engine());
  }

  private CompletableFuture<History<Object>> decode(TopicAnswer answer, NodeId owner) {
    if (!(answer instanceof TopicAnswer.Earlier(Position after, var encoded, boolean more))) {
      throw new TopicUnavailableException(
          "The history of topic %s cannot be read just now; try again".formatted(question.topic()));
    }
    var messages = new ArrayList<Event.Published<Object>>(encoded.size());
    long offset = after.offset();
    for (Bytes message : encoded) {
      var entry = new TopicEntry(new Position(after.epoch(), ++offset), message.toArray());
      if (entry.open(question.topic().id(), type, parts.codec())
          instanceof Event.Published<Object> published) {
        messages.add(published);
      }
    }
    if (messages.isEmpty() && more) { // The caller would have no position to go on from.
      var first = new Position(after.epoch(), after.offset() + 1);
      var older =
          new TopicQuestion.Earlier(question.topic(), first, question.count(), question.limit());
      return new HistoryRequest(parts, type, older).ask(owner);
    }
    return CompletableFuture.completedFuture(new History<>(messages, more));
  }
}
