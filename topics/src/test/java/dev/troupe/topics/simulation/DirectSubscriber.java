package dev.troupe.topics.simulation;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.process.Behavior;
import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Pid;
import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import dev.troupe.topics.Subscription;
import java.time.Duration;
import java.util.function.Function;

/** A process with a subscription of its own. */
public final class DirectSubscriber extends Subscriber {
  /** Far fewer than a burst has. */
  private static final MailboxLimit SMALL_MAILBOX = new MailboxLimit(64, 1 << 20);

  private static final Function<Event<Post>, Event<Post>> AS_IT_IS = event -> event;

  private final Duration perEvent;
  private final Subscription subscription;

  /** One that takes any time over an event also has a small mailbox. */
  DirectSubscriber(
      TopicCluster cluster, TopicName topic, SimulatedNode node, From from, Duration perEvent) {
    super(cluster, topic, node, from, false);
    this.perEvent = perEvent;
    Behavior<Event<Post>> behavior =
        (self, event) -> {
          onEvent(event);
          if (perEvent.isPositive()) {
            self.processes().sleep(perEvent);
          }
        };
    Pid<Event<Post>> pid = spawn(behavior, perEvent.isPositive() ? SMALL_MAILBOX : null);
    subscription = TopicsNode.of(node).topic(topic).subscribe(pid, from, AS_IT_IS);
  }

  /** Cancels its subscription. The process lives on, and its events are recorded no longer. */
  public void cancel() {
    markGone();
    reading.node.execute(subscription::cancel);
  }

  @Override
  boolean isPrompt() {
    return perEvent.isZero();
  }
}
