package dev.troupe.topics.simulation;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.topics.Key;
import dev.troupe.topics.Position;
import dev.troupe.topics.Receipt;
import org.jspecify.annotations.Nullable;

/** One request to publish, and what is known of its fate. */
final class Attempt {
  final Post post;
  final @Nullable Key key;
  final SimulatedNode node;

  /** Stands for the process that made it, whose posts must keep their order. */
  final Object author;

  final long madeAt;
  @Nullable Position position;
  @Nullable Receipt receipt;

  /** When it was first known to be published. For an entity's topic, that is the very moment. */
  long knownAt;

  /** The start of the entity that published it, if the topic has one. */
  @Nullable Room publishedBy;

  Attempt(Post post, @Nullable Key key, SimulatedNode node, Object author, long madeAt) {
    this.post = post;
    this.key = key;
    this.node = node;
    this.author = author;
    this.madeAt = madeAt;
  }

  /** A time that is not after its publication. */
  long publishedAtOrAfter() {
    return publishedBy == null ? madeAt : knownAt;
  }

  @Override
  public String toString() {
    return post
        + (key == null ? "" : " with " + key)
        + " from "
        + node
        + " at "
        + madeAt / 1_000_000
        + " ms";
  }
}
