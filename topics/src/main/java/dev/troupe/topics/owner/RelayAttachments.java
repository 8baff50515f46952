package dev.troupe.topics.owner;

import dev.troupe.process.NodeId;
import dev.troupe.topics.Position;
import dev.troupe.topics.log.TopicLog;
import dev.troupe.topics.wire.Link;
import dev.troupe.topics.wire.TopicMessage;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that are attached to one topic. Its topic guards it.
 *
 * <p>Nothing is queued here for a node that cannot keep up. Its attachment is <i>paused</i>: it is
 * sent no frames, and later the head, from which its readers see what to fetch.
 */
final class RelayAttachments {
  /** One node. */
  static final class Attachment {
    final Link link;
    final long number;
    boolean paused;

    /** Whether its fetch has a place in one of the link's lines, or waits for a disk. */
    boolean isInLine;

    /** A fetch that has yet to be answered. */
    @Nullable Position fetch;

    /** That fetch's page, if it has had to be read from disk. */
    TopicLog.@Nullable Slice fromDisk;

    /** Whether live work waits for that fetch's page. */
    boolean isUrgent;

    int enoughBytes;

    /** Whether it has yet to answer a probe of the topic's {@link Pace}. */
    boolean owesProbe;

    long probedAt;
    long quickestProbe = Long.MAX_VALUE;

    /** As it has last said. */
    int subscribers = 1;

    private Attachment(Link link, long number) {
      this.link = link;
      this.number = number;
    }
  }

  private static final Attachment[] NONE = {};

  private Attachment[] all = NONE;

  /** It spares each request a look at every attachment. */
  private boolean mayHavePaused;

  /** The caller must not change the array. Later changes here do not change it either. */
  Attachment[] all() {
    return all;
  }

  boolean isEmpty() {
    return all.length == 0;
  }

  /** But for those that have been given up. */
  List<NodeId> nodes() {
    return Arrays.stream(all)
        .map(each -> each.link)
        .filter(link -> !link.isGivenUp())
        .map(Link::node)
        .toList();
  }

  @Nullable Attachment find(Link link, long number) {
    for (Attachment attachment : all) {
      if (attachment.link == link && attachment.number == number) {
        return attachment;
      }
    }
    return null;
  }

  /** A node has one relay for a topic, so this replaces the link's earlier attachment. */
  Attachment findOrAdd(Link link, long number) {
    if (find(link, number) instanceof Attachment known) {
      return known;
    }
    removeIf(earlier -> earlier.link == link);
    var added = new Attachment(link, number);
    Attachment[] longer = Arrays.copyOf(all, all.length + 1);
    longer[longer.length - 1] = added;
    all = longer;
    return added;
  }

  /** Returns whether any was removed. */
  boolean removeIf(Predicate<Attachment> gone) {
    for (Attachment attachment : all) {
      if (gone.test(attachment)) {
        all = Arrays.stream(all).filter(gone.negate()).toArray(Attachment[]::new);
        return true;
      }
    }
    return false;
  }

  /** The notice follows the last frame, and does not wait for the lane to clear. */
  void pause(Attachment attachment) {
    mayHavePaused = true;
    attachment.paused = true;
    attachment.link.send(new TopicMessage.Paused(attachment.number, 0));
  }

  /** Whether the topic is too busy for most nodes. One slow node must not hold up the others. */
  boolean areMostlyPaused() {
    if (!mayHavePaused) {
      return false;
    }
    mayHavePaused = false;
    int paused = 0;
    for (Attachment attachment : all) {
      mayHavePaused |= attachment.paused;
      paused += attachment.paused && attachment.link.isOpen() ? 1 : 0;
    }
    return 2 * paused > all.length;
  }
}
