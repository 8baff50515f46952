package dev.troupe.topics.simulation;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import dev.troupe.topics.Position;
import dev.troupe.topics.Reader;
import dev.troupe.topics.Sink;
import dev.troupe.topics.Update;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A process that reads what a {@link Forwarder} passes on, as a chat's session does. When it loses
 * that, it follows any other of its topic. Updates from the old one may go on arriving. It takes
 * them too, and so has to monitor that one again.
 */
public final class ForwardedReader extends Subscriber {
  private static final Duration BETWEEN_TRIES = Duration.ofMillis(200);

  /** What it is sent. */
  sealed interface Message {}

  /** From a forwarder, or without one from its own fetch. */
  record Updated(Update<Post> update, @Nullable Pid<Forwarder.Request> forwarder)
      implements Message {}

  /** From its timer. */
  record FindForwarder() implements Message {}

  /** See {@link dev.troupe.cluster.Cluster#onOverdue}. */
  record Overdue(NodeId node) implements Message {}

  private boolean hearsLateHeads;
  private boolean isLent;

  ForwardedReader(TopicCluster cluster, TopicName topic, SimulatedNode node, From from) {
    super(cluster, topic, node, from, true);
    spawn(new Following(), null);
  }

  /**
   * Once it is live in a new epoch, it hears a head of the old one again, as from a forwarder that
   * has fallen behind. Random faults hardly ever delay an update for that long.
   */
  ForwardedReader hearingLateHeads() {
    hearsLateHeads = true;
    return this;
  }

  /** It follows a forwarder that {@linkplain Forwarder#lends lends}, and starts one if need be. */
  ForwardedReader lent() {
    isLent = true;
    return this;
  }

  private final class Following implements Behavior<Message>, Sink<Post> {
    private @Nullable Reader<Post> reader;
    private int emptyPagesInARow;
    private final Set<Pid<?>> monitored = new HashSet<>();
    private @Nullable Pid<Forwarder.Request> followed;
    private Update.@Nullable Head<Post> oldHead;

    @Override
    public void onStart(Context<Message> self) {
      TopicName topic = reading.topic.name;
      reader =
          TopicsNode.of(reading.node)
              .kind(topic.kind())
              .reader(self.pid(), update -> new Updated(update, null));
      reader.add(topic.id(), reading.from);
      Pid<Message> pid = self.pid();
      WholeNode.of(reading.node).cluster().onOverdue(node -> pid.send(new Overdue(node)));
      self.continueWith(new FindForwarder());
    }

    @Override
    public void onMessage(Context<Message> self, Message message) throws Exception {
      switch (message) {
        case Updated(var update, var forwarder) -> {
          if (forwarder != null) {
            boolean isInOrder = !isLent || forwarder.equals(followed);
            cluster.simulation().guard(() -> check(isInOrder, "%s hears from the dead", reading));
            monitor(self, forwarder);
            reading.onHeardFromForwarderOn(cluster.nodeOf(forwarder));
          }
          checkItComesToRest(update);
          Objects.requireNonNull(reader).onUpdate(update, ForwardedReader.this::onEvent);
          if (hearsLateHeads) {
            hearLateHead(update);
          }
        }
        case FindForwarder _ -> findForwarder(self);
        case Overdue(var node) -> {
          if (monitored.stream().anyMatch(forwarder -> forwarder.node().equals(node))) {
            suspend(self, Reason.TIMEOUT);
          }
        }
      }
    }

    @Override
    public Reader<Post> reader() {
      return Objects.requireNonNull(reader);
    }

    @Override
    public void onPublished(Event.Published<Post> published) {
      cluster.simulation().count("messages that passed a forwarder by");
      reading.onHeardFromForwarderOn(reading.node);
      emptyPagesInARow = 0;
      onEvent(published);
    }

    @Override
    public void onDown(Context<Message> self, Down down) throws Exception {
      cluster.simulation().count("forwarders lost by a reader");
      monitored.remove(down.pid());
      if (down.pid().equals(followed)) {
        followed = null;
        self.sendAfter(BETWEEN_TRIES, new FindForwarder());
      }
      suspend(self, down.reason());
    }

    /** If the forwarder that it follows is still there, that one's answer ends the suspension. */
    private void suspend(Context<Message> self, Reason reason) throws Exception {
      Objects.requireNonNull(reader).suspendAll(reason, ForwardedReader.this::onEvent);
      reading.onNewForwarder(null);
      if (followed != null) {
        followed.send(new Forwarder.Follow(self.pid()));
      }
    }

    private void hearLateHead(Update<Post> update) throws Exception {
      Update.Head<Post> old = oldHead;
      if (old == null) {
        oldHead = update instanceof Update.Head<Post> head ? head : null;
      } else if (reading.isLive()
          && reading.position() instanceof Position now
          && now.epoch() != old.position().epoch()) {
        oldHead = null;
        cluster.simulation().count("late heads of another epoch");
        Objects.requireNonNull(reader).onUpdate(old, ForwardedReader.this::onEvent);
      }
    }

    private void monitor(Context<Message> self, Pid<Forwarder.Request> forwarder) {
      if (monitored.add(forwarder)) {
        self.monitor(forwarder);
      }
    }

    private void checkItComesToRest(Update<Post> update) {
      boolean isEmptyPage =
          update instanceof Update.Page<Post> page
              && page.after().equals(page.asked())
              && page.messages().isEmpty();
      emptyPagesInARow = isEmptyPage ? emptyPagesInARow + 1 : 0;
      cluster
          .simulation()
          .guard(() -> check(emptyPagesInARow < 5, "%s fetches without end", reading));
    }

    private void findForwarder(Context<Message> self) {
      List<Forwarder> forwarders =
          cluster.forwarders(reading.topic.name).stream()
              .filter(it -> isLent ? it.lends && it.node == reading.node : !it.lends)
              .toList();
      if (forwarders.isEmpty() && isLent && !isGone()) {
        forwarders = List.of(cluster.addForwarder(reading.node, reading.topic.name, true));
      }
      if (forwarders.isEmpty()) {
        reading.onNewForwarder(null);
        self.sendAfter(BETWEEN_TRIES, new FindForwarder());
        return;
      }
      Forwarder forwarder = cluster.simulation().pick(forwarders);
      reading.onNewForwarder(forwarder.node);
      followed = TopicsNode.of(reading.node).pidOf(forwarder.pid);
      monitor(self, followed);
      followed.send(new Forwarder.Follow(self.pid()));
    }
  }
}
