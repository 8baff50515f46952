package dev.troupe.topics.simulation;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.topics.Position;
import dev.troupe.topics.Receipt;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What must hold once the faults and the load have ended. The steps follow each other. */
final class Epilogue {
  private enum Step {
    /** Without any new message, all subscribers are live and lack nothing. */
    CATCH_UP,
    /** They stand at the head that the topic itself reports, and it counts them rightly. */
    COMPARE,
    /** Each topic accepts a post, and all get it. */
    POST,
    /** All have gone, and in time no node keeps anything. */
    LEAVE
  }

  private final TopicCluster cluster;
  private final Simulation simulation;
  private final Audience audience;
  private final List<TopicName> topics;
  private final List<CompletableFuture<?>> pending = new ArrayList<>();
  private Step step = Step.CATCH_UP;

  Epilogue(TopicCluster cluster, Audience audience, List<TopicName> topics) {
    this.cluster = cluster;
    this.audience = audience;
    this.topics = topics;
    simulation = cluster.simulation();
  }

  Duration patience() {
    return cluster.retention.age().multipliedBy(3).plusSeconds(60);
  }

  /** Takes the next step if the last is complete. It throws until all are. */
  void advance() {
    if (step == Step.LEAVE) {
      cluster.checkNothingIsLeft();
      return;
    }
    audience.addMissingForwarders(anyNode(), 1);
    check(simulation.now() > cluster.excuses.recoveredAt(), "the cluster is still recovering");
    cluster.checkAtRest();
    for (TopicName topic : topics) {
      check(!cluster.publications(topic).mayYetPublish(), "a message to %s is on its way", topic);
      if (cluster.excuses.isDurable) {
        cluster.archive.checkAllIsExported(topic);
      }
      check(
          cluster.forwarders(topic).stream().allMatch(Forwarder::hasBeenFed),
          "a new forwarder of %s has yet to subscribe",
          topic);
    }
    check(pending.stream().allMatch(CompletableFuture::isDone), "the step %s is not done", step);
    pending.forEach(done -> simulation.guard(done::join));
    step = Step.values()[step.ordinal() + 1];
    switch (step) {
      case CATCH_UP, LEAVE -> audience.dismissAll();
      case COMPARE -> topics.forEach(this::compare);
      case POST -> topics.forEach(this::post);
    }
    throw new AssertionError("the step " + step + " has only begun");
  }

  private void compare(TopicName topic) {
    List<Subscriber> readers =
        cluster.subscribers().stream().filter(it -> it.reading.topic.name.equals(topic)).toList();
    long expected =
        cluster.forwarders(topic).size()
            + readers.stream().filter(DirectSubscriber.class::isInstance).count();
    if (cluster.excuses.isDurable) {
      pending.add(cluster.archive.readAll(anyNode(), topic, null));
    }
    pending.add(cluster.head(anyNode(), topic).thenAccept(head -> checkAllAreAt(head, readers)));
    pending.add(
        TopicsNode.of(anyNode())
            .topic(topic)
            .subscribers(10)
            .thenAccept(
                listed ->
                    check(
                        listed.total() == expected,
                        "%s has %d subscribers, but reports %s",
                        topic,
                        expected,
                        listed)));
  }

  private static void checkAllAreAt(Position head, List<Subscriber> readers) {
    for (Subscriber reader : readers) {
      check(
          reader.position().equals(head),
          "%s rests at %s, but the head is %s",
          reader.reading,
          reader.position(),
          head);
    }
  }

  private void post(TopicName topic) {
    pending.add(
        cluster
            .submit(anyNode(), topic, null, "the last")
            .thenAccept(
                receipt ->
                    check(
                        receipt instanceof Receipt.Accepted,
                        "%s answers %s at rest",
                        topic,
                        receipt)));
  }

  private SimulatedNode anyNode() {
    return simulation.pick(simulation.nodes());
  }
}
