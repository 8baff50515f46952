package dev.troupe.topics.runtime;

import dev.troupe.process.NodeId;
import dev.troupe.process.spi.TaskEngine;
import dev.troupe.topics.Subscribers;
import dev.troupe.topics.TopicUnavailableException;
import dev.troupe.topics.wire.Link;
import dev.troupe.topics.wire.TopicAnswer;
import dev.troupe.topics.wire.TopicLinks;
import dev.troupe.topics.wire.TopicName;
import dev.troupe.topics.wire.TopicQuestion;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds out who subscribes to a topic. A list is whole, or says that it may not be.
 *
 * <p>The owner says which nodes to ask, and each of them must answer. If it has only just become
 * the owner, or has lost touch with some node, not all may be attached, and so all in reach are
 * asked. So is any node that has said that some of its relays are not attached, or that it knows of
 * a process that is late to start or to subscribe; in that case it also denies the list its
 * completeness. The owner goes on naming a subscribing node for 10 s after losing it without a
 * drain, so there is no list while that node's subscribers are being restarted. After that there is
 * one, since the node may be gone for good, but it is not called complete.
 *
 * <p>A subscriber that is moving or restarting is on no node for a moment. Its old node reports it
 * as absent, and it is counted unless a second round finds that it has arrived somewhere. One that
 * moved over 2 s ago is not counted. Either may have left the topic since, or be about to
 * subscribe, so the list is complete only if it is found.
 *
 * <p>The nodes answer at different times, so one that moves in between is in two answers. But so is
 * a local name that two processes go by. A last round asks which nodes still have such a name. If
 * the answers are too short to show all repeats, it also asks who has gone since, and the list is
 * complete only if nobody has.
 */
record SubscriberSurvey(TaskEngine engine, TopicLinks links, TopicName topic, int limit) {
  private static final int MOST_NAMES = 10_000;

  SubscriberSurvey {
    if (limit < 0 || limit > MOST_NAMES) {
      throw new IllegalArgumentException("List from 0 to 10,000 subscribers, not " + limit);
    }
  }

  CompletableFuture<Subscribers> askThrough(NodeId owner) {
    // Read first, since a node may attach just after the owner has answered.
    List<NodeId> searching = links.searchingNodes();
    return ask(owner, new TopicQuestion.ListNodes(topic))
        .thenApply(answer -> whomToAsk(answer, searching))
        .thenCompose(this::survey);
  }

  private List<NodeId> whomToAsk(TopicAnswer ofOwner, List<NodeId> searching) {
    if (!(ofOwner instanceof TopicAnswer.Nodes(List<NodeId> attached, boolean areAll))) {
      return links.nodes();
    }
    return Stream.concat(attached.stream(), (areAll ? searching : links.nodes()).stream())
        .distinct()
        .toList();
  }

  private CompletableFuture<Subscribers> survey(List<NodeId> nodes) {
    return askAll(nodes, limit, Set.of())
        .thenCompose(
            first -> {
              var sought = new LinkedHashSet<>(all(first, TopicAnswer.Listed::overdue));
              all(first, TopicAnswer.Listed::names).forEach(sought::remove);
              sought.addAll(all(first, TopicAnswer.Listed::absent));
              return sought.isEmpty()
                  ? CompletableFuture.completedFuture(first)
                  : askAll(nodes, limit, Set.copyOf(sought));
            })
        .thenCompose(answers -> confirm(nodes, answers));
  }

  private CompletableFuture<Subscribers> confirm(
      List<NodeId> nodes, List<TopicAnswer.Listed> answers) {
    Subscribers list = merge(answers, all(answers, TopicAnswer.Listed::names));
    Set<String> repeated = namesOnSeveralNodes(answers);
    boolean needsAllToStay = list.complete() && mayHideARepeat(answers);
    if (repeated.isEmpty() && !needsAllToStay) {
      return CompletableFuture.completedFuture(list);
    }
    return askAll(nodes, 0, repeated)
        .thenApply(
            later -> {
              Subscribers once = merge(answers, namesWhereTheyStay(answers, later));
              boolean isSure = !needsAllToStay || haveAllStayed(answers, later);
              return new Subscribers(once.total(), once.names(), once.complete() && isSure);
            });
  }

  private boolean mayHideARepeat(List<TopicAnswer.Listed> answers) {
    return answers.stream().filter(answer -> answer.total() > 0).count() > 1
        && answers.stream().anyMatch(it -> it.total() > limit && it.names().size() == limit);
  }

  private static boolean haveAllStayed(
      List<TopicAnswer.Listed> earlier, List<TopicAnswer.Listed> later) {
    return IntStream.range(0, later.size())
        .allMatch(
            node ->
                later.get(node).settled()
                    && gone(earlier.get(node)).containsAll(gone(later.get(node))));
  }

  private static Set<String> gone(TopicAnswer.Listed answer) {
    var gone = new HashSet<>(answer.absent());
    gone.addAll(answer.overdue());
    return gone;
  }

  private CompletableFuture<List<TopicAnswer.Listed>> askAll(
      List<NodeId> nodes, int mostNames, Set<String> sought) {
    var question = new TopicQuestion.ListSubscribers(topic, mostNames, sought);
    var answers =
        nodes.stream()
            .map(node -> ask(node, question).thenApply(answer -> listed(node, answer)))
            .toList();
    return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> answers.stream().map(CompletableFuture::join).toList());
  }

  private CompletableFuture<TopicAnswer> ask(NodeId node, TopicQuestion question) {
    var answer = new CompletableFuture<TopicAnswer>();
    if (links.to(node) instanceof Link link) {
      link.ask(question, given -> engine.execute(() -> answer.complete(given)));
    } else {
      answer.complete(new TopicAnswer.Unknown());
    }
    return answer;
  }

  private TopicAnswer.Listed listed(NodeId node, TopicAnswer answer) {
    if (answer instanceof TopicAnswer.Listed listed) {
      return listed;
    }
    if (links.hasDrained(node)) {
      return TopicAnswer.Listed.nobody(false);
    }
    throw new TopicUnavailableException(
        "Node %s has not said who subscribes to topic %s; try again".formatted(node.name(), topic));
  }

  private Subscribers merge(List<TopicAnswer.Listed> answers, List<String> names) {
    int repeats = all(answers, TopicAnswer.Listed::names).size() - names.size();
    var absent = new LinkedHashSet<>(all(answers, TopicAnswer.Listed::absent));
    names.forEach(absent::remove);
    all(answers, TopicAnswer.Listed::found).forEach(absent::remove);
    var missing = new LinkedHashSet<>(all(answers, TopicAnswer.Listed::overdue));
    names.forEach(missing::remove);
    all(answers, TopicAnswer.Listed::found).forEach(missing::remove);
    int total =
        absent.size() + answers.stream().mapToInt(TopicAnswer.Listed::total).sum() - repeats;
    return new Subscribers(
        total,
        Stream.concat(names.stream(), absent.stream()).limit(limit).toList(),
        absent.isEmpty()
            && missing.isEmpty()
            && links.areSettled()
            && answers.stream().allMatch(TopicAnswer.Listed::settled));
  }

  private static Set<String> namesOnSeveralNodes(List<TopicAnswer.Listed> answers) {
    var repeated = new HashSet<String>();
    var onEarlierNodes = new HashSet<String>();
    for (TopicAnswer.Listed answer : answers) {
      answer.names().stream().filter(onEarlierNodes::contains).forEach(repeated::add);
      onEarlierNodes.addAll(answer.names());
    }
    return Set.copyOf(repeated);
  }

  /** A repeated name counts on each node that gave it and still has it, or else on the first. */
  private static List<String> namesWhereTheyStay(
      List<TopicAnswer.Listed> earlier, List<TopicAnswer.Listed> later) {
    var names = new ArrayList<String>();
    var placed = new HashSet<String>();
    for (int node = 0; node < earlier.size(); node++) {
      var given = new HashSet<>(earlier.get(node).names());
      later.get(node).found().stream().filter(given::contains).forEach(placed::add);
    }
    for (int node = 0; node < earlier.size(); node++) {
      var stillHere = new HashSet<>(later.get(node).found());
      List<String> given = earlier.get(node).names();
      given.stream()
          .filter(name -> stillHere.contains(name) || !placed.contains(name))
          .forEach(names::add);
      placed.addAll(given);
    }
    return names;
  }

  private static List<String> all(
      List<TopicAnswer.Listed> answers, Function<TopicAnswer.Listed, List<String>> part) {
    return answers.stream().flatMap(answer -> part.apply(answer).stream()).toList();
  }
}
