package dev.troupe.topics;

import dev.troupe.process.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Feed} brings, and what a {@link Reader} fetches. Updates may be missing or
 * repeated. An application only passes them on, until a reader turns them into {@linkplain Event
 * events}.
 */
public sealed interface Update<E>
    permits Event.Published,
        Event.Suspended,
        Update.Head,
        Update.Unreadable,
        Update.Page,
        Update.Delayed {
  /** The topic's id. */
  String topic();

  /**
   * The owner is within reach, and this is the position of its newest message.
   *
   * @param succession which epoch came before this one, if that is known
   * @param silentMillis for how long the feed has passed on no messages, though there may have been
   *     some. That counts against the time that a reader has to catch up before it is suspended.
   * @param feedNode null if the head's age is not known
   * @param asOf when the topic was last known to stand no further, by that node's steady clock
   */
  record Head<E>(
      String topic,
      Position position,
      @Nullable Succession succession,
      long silentMillis,
      @Nullable NodeId feedNode,
      long asOf)
      implements Update<E> {
    /** A head of unknown age. A reader that has yet to be live asks the owner. */
    public Head(
        String topic, Position position, @Nullable Succession succession, long silentMillis) {
      this(topic, position, succession, silentMillis, null, 0);
    }

    /** A head that follows no silence. */
    public Head(String topic, Position position, @Nullable Succession succession) {
      this(topic, position, succession, 0);
    }

    /** A head that says nothing of earlier epochs. */
    public Head(String topic, Position position) {
      this(topic, position, null);
    }
  }

  /**
   * The owner's word that an epoch has ended. It stays true however late it comes, so a reader in
   * that epoch can go on to the head's without asking.
   *
   * @param floor the offset before the first message of the head's epoch that was still retained
   */
  record Succession(long endedEpoch, long floor) {}

  /** Stands for a message that could not be decoded, or is too large for the reader's mailbox. */
  record Unreadable<E>(String topic, Position position) implements Update<E> {}

  /**
   * The answer to a fetch.
   *
   * @param asked the position that the reader had
   * @param generation tells it from a page that was asked for before the topic was removed and
   *     added again
   * @param after the position before the first message
   * @param head the offset of the owner's newest message, or one that no reader reaches if that is
   *     not known, or is in a later epoch
   * @param epochs empty unless the page's epoch has ended. Then where each known epoch begins, in
   *     order, the present one last
   * @param messages each is {@link Event.Published} or {@link Unreadable}
   * @param weight about how many bytes it counts for in a mailbox
   */
  record Page<E>(
      String topic,
      Position asked,
      int generation,
      Position after,
      long head,
      List<Position> epochs,
      List<Update<E>> messages,
      int weight)
      implements Update<E> {}

  /**
   * A fetch has to wait, since the owner is out of the reader's reach or is still copying the log
   * after a move. Or a live reader has not caught up in time.
   */
  record Delayed<E>(String topic) implements Update<E> {}
}
