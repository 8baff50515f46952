package dev.troupe.topics.simulation;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.process.Behavior;
import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Pid;
import dev.troupe.process.SpawnOptions;
import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import dev.troupe.topics.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A process that reads one topic, by itself or through a forwarder. All that it gets is checked.
 */
public abstract sealed class Subscriber permits DirectSubscriber, ForwardedReader {
  final TopicCluster cluster;
  final Reading reading;
  private final List<Event<Post>> events = new ArrayList<>();
  private @Nullable Pid<?> pid;
  private boolean gone;
  private Runnable afterMessage = () -> {};

  Subscriber(
      TopicCluster cluster, TopicName topic, SimulatedNode node, From from, boolean forwarded) {
    this.cluster = cluster;
    reading = new Reading(cluster, topic, node, from, forwarded);
  }

  /** All events so far. */
  public List<Event<Post>> events() {
    return List.copyOf(events);
  }

  /** Its events in brief: the text of each message, and otherwise {@code Live} and the like. */
  public List<String> transcript() {
    return events.stream()
        .map(
            event ->
                switch (event) {
                  case Event.Published<Post> published -> published.message().text();
                  case Event.Gap<Post> gap -> "Gap " + gap.cause();
                  case Event.Live<Post> _ -> "Live";
                  case Event.Suspended<Post> _ -> "Suspended";
                })
        .toList();
  }

  /** Where it stands. */
  public Position position() {
    return Objects.requireNonNull(reading.position(), "it has no position yet");
  }

  /** Whether it has been told that it has caught up, and nothing to the contrary since. */
  public boolean isLive() {
    return reading.isLive();
  }

  /** Ends its process, without a word to the topic. */
  public void kill() {
    gone = true;
    Pid<?> process = Objects.requireNonNull(pid);
    reading.node.execute(() -> TopicsNode.of(reading.node).processes().kill(process));
  }

  boolean isGone() {
    return gone || !reading.node.isRunning();
  }

  /** Whether it handles its events at once, and so can be held to the limits of time. */
  boolean isPrompt() {
    return true;
  }

  void afterEachMessage(Runnable action) {
    afterMessage = action;
  }

  final void markGone() {
    gone = true;
  }

  final <M> Pid<M> spawn(Behavior<M> behavior, @Nullable MailboxLimit mailbox) {
    var processes = TopicsNode.of(reading.node).processes();
    Pid<M> spawned =
        processes.spawn(
            behavior,
            mailbox == null ? SpawnOptions.DEFAULT : SpawnOptions.DEFAULT.withMailbox(mailbox));
    pid = spawned;
    cluster
        .simulation()
        .then(
            processes.whenDown(spawned), reason -> check(gone, "%s has died: %s", reading, reason));
    return spawned;
  }

  final void onEvent(Event<Post> event) {
    if (!gone) {
      events.add(event);
      cluster.simulation().guard(() -> reading.onEvent(event));
      if (event instanceof Event.Published) {
        afterMessage.run();
      }
    }
  }
}
