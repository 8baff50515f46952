package dev.troupe.topics.simulation;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.topics.Feed;
import dev.troupe.topics.Update;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A process that passes one topic's feed on to readers, as a chat's user does to its sessions. */
public final class Forwarder {
  /** What it is sent. */
  sealed interface Request {}

  /** Adds a reader. */
  record Follow(Pid<ForwardedReader.Message> reader) implements Request {}

  /** From its feed. */
  record Fed(Update<Post> update) implements Request {}

  final TopicName topic;
  final SimulatedNode node;
  final Pid<Request> pid;

  /** Whether it has readers only on its own node, and lends them to its feed. */
  final boolean lends;

  private boolean gone;
  private boolean fed;

  Forwarder(TopicName topic, SimulatedNode node, boolean lends) {
    this.lends = lends;
    this.topic = topic;
    this.node = node;
    pid = TopicsNode.of(node).processes().spawn(new Forwarding());
  }

  /** Ends its process. Its readers look for another forwarder. */
  public void kill() {
    gone = true;
    node.execute(() -> TopicsNode.of(node).processes().kill(pid));
  }

  /** Whether it has subscribed, and its feed has said anything at all. */
  boolean hasBeenFed() {
    return fed;
  }

  boolean isGone() {
    return gone || !node.isRunning();
  }

  private final class Forwarding implements Behavior<Request> {
    private final List<Pid<ForwardedReader.Message>> readers = new ArrayList<>();
    private @Nullable Feed feed;

    @Override
    public void onStart(Context<Request> self) {
      feed = TopicsNode.of(node).topic(topic).feed(self.pid(), Fed::new);
    }

    @Override
    public void onMessage(Context<Request> self, Request request) {
      switch (request) {
        case Follow(var reader) -> {
          if (!readers.contains(reader)) {
            readers.add(reader);
          }
          Objects.requireNonNull(feed).repeatHead();
          if (lends) {
            feed.lend(readers, (Update<Post> update) -> new ForwardedReader.Updated(update, pid));
          }
        }
        case Fed(var update) -> {
          fed = true;
          self.sendAll(readers, new ForwardedReader.Updated(update, pid));
        }
      }
    }
  }
}
