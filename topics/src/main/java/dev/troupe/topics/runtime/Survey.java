package dev.troupe.topics.runtime;

import dev.troupe.process.NodeId;
import dev.troupe.process.runtime.Engine;
import dev.troupe.topics.Subscribers;
import dev.troupe.topics.TopicUnavailableException;
import dev.troupe.topics.wire.Answer;
import dev.troupe.topics.wire.Link;
import dev.troupe.topics.wire.Links;
import dev.troupe.topics.wire.Question;
import dev.troupe.topics.wire.TopicName;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Finds out who subscribes to a topic. The owner says which nodes to ask. If it has only just
 * become the owner, some may not have attached again yet, and so all nodes are asked.
 */
record Survey(Engine engine, Links links, TopicName topic, int limit) {
  private static final int MOST_NAMES = 10_000;

  Survey {
    if (limit < 0 || limit > MOST_NAMES) {
      throw new IllegalArgumentException("List from 0 to 10,000 subscribers, not " + limit);
    }
  }

  CompletableFuture<Subscribers> askThrough(NodeId owner) {
    return ask(owner, new Question.ListNodes(topic))
        .thenCompose(
            answer ->
                askAll(answer instanceof Answer.Nodes(List<NodeId> nodes) ? nodes : links.nodes()));
  }

  private CompletableFuture<Subscribers> askAll(List<NodeId> nodes) {
    var all = CompletableFuture.completedFuture(new Subscribers(0, List.of()));
    for (NodeId node : nodes) {
      var one =
          ask(node, new Question.ListSubscribers(topic, limit))
              .thenApply(answer -> listed(node, answer));
      all = all.thenCombine(one, this::merge);
    }
    return all;
  }

  private CompletableFuture<Answer> ask(NodeId node, Question question) {
    var answer = new CompletableFuture<Answer>();
    if (links.to(node) instanceof Link link) {
      link.ask(question, given -> engine.execute(() -> answer.complete(given)));
    } else {
      answer.complete(new Answer.Unknown());
    }
    return answer;
  }

  private Subscribers listed(NodeId node, Answer answer) {
    if (answer instanceof Answer.Listed(Subscribers subscribers)) {
      return subscribers;
    }
    Link link = links.to(node);
    if (link == null || !link.isOpen()) {
      // Most likely it has died, which must not make every topic's list unavailable.
      return new Subscribers(0, List.of());
    }
    throw new TopicUnavailableException(
        "Node %s has not said who subscribes to topic %s; try again".formatted(node.name(), topic));
  }

  private Subscribers merge(Subscribers some, Subscribers more) {
    var names = Stream.concat(some.names().stream(), more.names().stream());
    return new Subscribers(some.total() + more.total(), names.limit(limit).toList());
  }
}
