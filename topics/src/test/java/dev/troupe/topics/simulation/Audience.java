package dev.troupe.topics.simulation;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.topics.From;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The scenario's subscribers, forwarders and readers, which come, go, and return elsewhere. */
final class Audience {
  private static final int MOST_SUBSCRIBERS = 30;
  private static final int FORWARDERS_OF_A_TOPIC = 2;

  /** No topic gets so far, so that a forged position never turns true. */
  private static final long FAR_AHEAD = 1_000_000;

  private final TopicCluster cluster;
  private final Simulation simulation;
  private final Activity activity;
  private final List<TopicName> topics;
  private final List<Subscriber> present = new ArrayList<>();

  Audience(TopicCluster cluster, Activity activity, List<TopicName> topics) {
    this.cluster = cluster;
    this.activity = activity;
    this.topics = topics;
    simulation = cluster.simulation();
  }

  void start() {
    activity.every(Duration.ofMillis(500), this::arrive);
    activity.every(Duration.ofMillis(simulation.pick(List.of(300, 2_000))), _ -> leave());
    activity.every(Duration.ofMillis(100), this::replaceTheLost);
    activity.every(Duration.ofSeconds(3), _ -> killForwarder());
  }

  /**
   * Puts so many subscribers on one node that a message reaches them in several slices. Others
   * subscribe there just as the first slice is delivered.
   */
  void gatherCrowd(SimulatedNode node, TopicName topic) {
    simulation.count("crowds");
    var crowd = new ArrayList<Subscriber>();
    for (int left = simulation.random().nextInt(1_100, 2_500); left > 0; left--) {
      crowd.add(cluster.addSubscriber(node, topic, From.now(), Duration.ZERO));
    }
    Runnable latecomer =
        () -> crowd.add(cluster.addSubscriber(node, topic, From.now(), Duration.ZERO));
    crowd.getFirst().afterEachMessage(latecomer);
    crowd.getLast().afterEachMessage(latecomer);
    simulation.after(Duration.ofSeconds(20), () -> crowd.forEach(Subscriber::kill));
  }

  /**
   * A few return on one node within milliseconds, each with its own position, so that their fetches
   * overlap each other, a post, and perhaps the copy of a log that has just moved.
   */
  void returnTogether(TopicName topic) {
    activity.after(
        Duration.ZERO,
        node -> {
          activity.after(
              Duration.ofNanos(simulation.random().nextInt(4_000_000)),
              other -> cluster.submit(other, topic, null, "meanwhile"));
          for (int left = 3; left > 0 && present.size() < 2 * MOST_SUBSCRIBERS; left--) {
            simulation.after(
                Duration.ofNanos(simulation.random().nextInt(4_000_000)),
                () ->
                    activity.on(
                        node,
                        () ->
                            subscribe(
                                node,
                                topic,
                                new From(cluster.publications(topic).anyPosition(), null))));
          }
        });
  }

  /** Each topic that has readers needs a forwarder, also after the load has ended. */
  void addMissingForwarders(SimulatedNode node, int least) {
    for (TopicName topic : topics) {
      if (cluster.forwarders(topic).stream().filter(it -> !it.lends).count() < least) {
        cluster.addForwarder(node, topic);
        return;
      }
    }
  }

  void dismissAll() {
    cluster.subscribers().forEach(this::dismiss);
    topics.forEach(topic -> cluster.forwarders(topic).forEach(Forwarder::kill));
  }

  private void arrive(SimulatedNode node) {
    while (present.size() >= MOST_SUBSCRIBERS) {
      dismiss(present.remove(simulation.random().nextInt(present.size())));
    }
    TopicName topic = simulation.pick(topics);
    if (simulation.random().nextInt(3) > 0) {
      subscribe(node, topic, anyStart(topic));
      return;
    }
    simulation.then(
        cluster.head(node, topic),
        joinedAt -> {
          simulation.count("subscribers with a limit");
          activity.after(
              upTo(10), other -> subscribe(other, topic, anyStart(topic).notBefore(joinedAt)));
        });
  }

  private From anyStart(TopicName topic) {
    Position own = cluster.publications(topic).anyPosition();
    Position foreign = cluster.publications(simulation.pick(topics)).anyPosition();
    return switch (simulation.random().nextInt(10)) {
      case 0, 1, 2 -> new From(own, null);
      case 3 -> new From(foreign, null);
      case 4 ->
          From.after(new Position(simulation.random().nextLong(), simulation.random().nextInt(5)));
      case 5 -> own == null ? From.now() : From.after(new Position(own.epoch(), FAR_AHEAD));
      default -> From.now();
    };
  }

  private void subscribe(SimulatedNode node, TopicName topic, From from) {
    present.add(
        switch (simulation.random().nextInt(9)) {
          case 0 ->
              cluster.addSubscriber(
                  node, topic, from, Duration.ofMillis(simulation.pick(List.of(1, 20))));
          case 1, 2, 3 -> cluster.addSubscriber(node, topic, from, Duration.ZERO);
          case 4, 5 -> cluster.addReader(node, topic, from).hearingLateHeads();
          case 6, 7 -> cluster.addReader(node, topic, from).lent();
          default -> cluster.addReader(node, topic, from);
        });
  }

  private void leave() {
    if (!present.isEmpty()) {
      dismiss(simulation.pick(present));
    }
  }

  private void dismiss(Subscriber subscriber) {
    if (subscriber instanceof DirectSubscriber direct && simulation.random().nextBoolean()) {
      direct.cancel();
    } else {
      subscriber.kill();
    }
  }

  /** Most of those who have gone return with their positions, on any node. */
  private void replaceTheLost(SimulatedNode node) {
    addMissingForwarders(node, FORWARDERS_OF_A_TOPIC);
    List<Subscriber> gone = present.stream().filter(Subscriber::isGone).toList();
    present.removeAll(gone);
    for (Subscriber subscriber : gone) {
      if (simulation.random().nextInt(4) > 0) {
        simulation.count("subscribers that return");
        Reading before = subscriber.reading;
        activity.after(upTo(30), other -> subscribe(other, before.topic.name, before.resumption()));
      }
    }
  }

  private void killForwarder() {
    List<Forwarder> forwarders = cluster.forwarders(simulation.pick(topics));
    if (!forwarders.isEmpty()) {
      simulation.pick(forwarders).kill();
    }
  }

  private Duration upTo(int seconds) {
    return Duration.ofNanos(simulation.between(Duration.ofMillis(1), Duration.ofSeconds(seconds)));
  }
}
