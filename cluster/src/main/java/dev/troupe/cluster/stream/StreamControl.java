package dev.troupe.cluster.stream;

import dev.troupe.cluster.view.Member;

/**
 * What two nodes say on a connection, besides the bytes of the lanes.
 *
 * <p>Both begin with {@link Hello}. The node with the lesser name <em>leads</em>: the other says
 * {@link Ready}, and the leader answers {@link Attach}. One side alone thus decides which stream is
 * current and which connection carries it, whoever dialed and however many connections race.
 */
sealed interface StreamControl {
  /**
   * Who the sender is, and the range of the protocol's versions that it speaks.
   *
   * @param founding the id that its cluster drew when it was founded, or 0 while it has none. Two
   *     clusters may have one name
   */
  record Hello(int oldestVersion, int newestVersion, String cluster, Member member, long founding)
      implements StreamControl {
    Hello(int oldestVersion, int newestVersion, String cluster, Member member) {
      this(oldestVersion, newestVersion, cluster, member, 0);
    }
  }

  /** The follower accepts the leader's hello. */
  record Ready() implements StreamControl {}

  /**
   * From now on this connection carries a stream.
   *
   * @param stream the serial of the attachment that opened it
   * @param serial grows with each attachment that the leader makes
   */
  record Attach(long stream, long serial) implements StreamControl {}

  /**
   * Opens each packet, so that data doubles as ping, pong and acknowledgement.
   *
   * @param stamp counts the sender's packets on this stream
   * @param echo the newest stamp that the sender has seen
   * @param received for each lane, how many bytes the sender has delivered
   * @param newestLiveFrame where the last frame that the sender has queued on the live lane starts
   */
  record Status(long stamp, long echo, long[] received, long newestLiveFrame)
      implements StreamControl {}

  /** The sender may be about to lose some other peer. See {@link CutWarnings}. */
  record Warning() implements StreamControl {}

  /** The stream on this connection has ended, perhaps because the sender's node is stopping. */
  record End(String reason, boolean isStopping) implements StreamControl {
    End(String reason) {
      this(reason, false);
    }
  }

  /**
   * The sender will not talk to the receiver.
   *
   * @param namesakeView the number of a view in which another node has the receiver's name, or 0
   * @param namesake the incarnation of that node
   */
  record Refuse(String reason, long namesakeView, long namesake) implements StreamControl {}
}
