package dev.troupe.topics.owner;

import dev.troupe.topics.Receipt;
import dev.troupe.topics.admission.AdmissionWindow;
import dev.troupe.topics.owner.RelayAttachments.Attachment;
import dev.troupe.topics.wire.TopicMessage;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Admits a busy topic's requests by its readers' delay. Its topic guards it.
 *
 * <p>A probe follows the frames to each subscribing node, and waits there behind the readers'
 * turns. It does not wait for a reader that is slow by itself. It is through once the nodes with
 * most of the subscribers have answered, and so has each that the topic may have overloaded. One
 * that has few of its subscribers, or stands still, holds up nobody.
 */
final class Pace {
  /** A topic has no pace until it has had so many requests without a {@link #LULL}. */
  static final int FIRST_REQUESTS = 16;

  /** Most topics are quieter. Their probes would cost more than their next dozen messages. */
  static final long LULL = Duration.ofSeconds(1).toNanos();

  /** Both are so low that a busy topic yields before a node's admission refuses all alike. */
  private static final Duration LATE = Duration.ofMillis(15);

  private static final Duration TARGET = Duration.ofMillis(5);

  /** A topic that brings a node fewer in a round is not the cause of that node's delay. */
  private static final int HARMLESS_DELIVERIES = 1024;

  private static final int WINDOWS_IN_A_CROWD = 2;

  /** A small topic is probed now and then all the same, since it may have grown. */
  private static final int MOST_HARMLESS_REQUESTS = 256;

  /** Too short to make the window shed. A node that is being paced answers far sooner. */
  private static final long STANDS_STILL = Duration.ofMillis(150).toNanos();

  /** A node that is far away is not behind. But one may have been behind since its first probe. */
  private static final long LONGEST_WAY = Duration.ofMillis(400).toNanos();

  private final RelayAttachments attachments;
  private final AdmissionWindow window;

  Pace(RelayAttachments attachments, long now) {
    this.attachments = attachments;
    window = new AdmissionWindow(LATE, WINDOWS_IN_A_CROWD, TARGET, 1, now);
  }

  /** Null if one more request may be published. */
  Receipt.@Nullable Overloaded refusal(long now) {
    boolean isAdmitted = window.admits(false, now);
    if (window.beginProbe(now)) {
      for (Attachment attachment : attachments.all()) {
        if (!attachment.owesProbe) {
          attachment.probedAt = now;
          attachment.owesProbe = attachment.link.send(new TopicMessage.Probe(attachment.number));
        }
      }
    }
    if (window.isProbeOut()) {
      review(now, 0); // There may be nobody to wait for, or no longer.
    }
    return isAdmitted ? null : new Receipt.Overloaded(window.retryAfter().toMillis());
  }

  void onProbed(Attachment attachment, int subscribers, long now) {
    attachment.owesProbe = false;
    attachment.subscribers = subscribers;
    attachment.quickestProbe = Math.min(attachment.quickestProbe, now - attachment.probedAt);
    review(now, Math.min(attachment.quickestProbe, LONGEST_WAY));
  }

  private void review(long now, long way) {
    long all = 0;
    long waiting = 0;
    int mostOnANode = 1;
    for (Attachment attachment : attachments.all()) {
      if (attachment.link.isOpen()) {
        all += attachment.subscribers;
        waiting += attachment.owesProbe ? attachment.subscribers : 0;
        mostOnANode = Math.max(mostOnANode, attachment.subscribers);
      }
    }
    window.setNarrowest(Math.clamp(HARMLESS_DELIVERIES / mostOnANode, 1, MOST_HARMLESS_REQUESTS));
    boolean isThrough = 2 * waiting <= all;
    for (Attachment attachment : attachments.all()) {
      isThrough &=
          !attachment.owesProbe
              || 4L * attachment.subscribers < mostOnANode
              || now - attachment.probedAt >= STANDS_STILL;
    }
    if (isThrough) {
      window.endProbe(now, way);
    }
  }
}
