package dev.troupe.cluster.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * What Linux knows of a connection; see {@code struct tcp_info}. Kernels acknowledge packets
 * however busy their programs are, so these figures tell a bad link from a slow node.
 *
 * @param lost segments that were sent again, less those that the peer turned out to have
 * @param queueingMicros how much longer a round trip takes than the quickest did
 */
record TcpCounts(int sent, int lost, long acknowledgedBytes, long queueingMicros) {
  static final TcpCounts NONE = new TcpCounts(0, 0, 0, 0);

  private static final int POOR_LOSS_PERCENT = 3;
  private static final long POOR_QUEUEING_MICROS = 250_000;

  private static final int IPPROTO_TCP = 6;
  private static final int TCP_INFO = 11;
  private static final int RTT = 68;
  private static final int TOTAL_RETRANS = 100;
  private static final int BYTES_ACKED = 120;
  private static final int MIN_RTT = 148;
  private static final int DATA_SEGS_OUT = 156;
  private static final int DSACK_DUPS = 216;

  private static final RawUnixChannelOption INFO =
      new RawUnixChannelOption("TCP_INFO", IPPROTO_TCP, TCP_INFO, DSACK_DUPS + Integer.BYTES);

  /** {@link #NONE} without epoll, or once the channel has closed. */
  static TcpCounts of(Channel channel) {
    try {
      if (channel instanceof EpollSocketChannel
          && channel.isActive()
          && channel.config().getOption(INFO) instanceof ByteBuffer raw) {
        ByteBuffer info = raw.clear().order(ByteOrder.nativeOrder());
        return new TcpCounts(
            info.getInt(DATA_SEGS_OUT),
            info.getInt(TOTAL_RETRANS) - info.getInt(DSACK_DUPS),
            info.getLong(BYTES_ACKED),
            info.getInt(RTT) - Integer.toUnsignedLong(info.getInt(MIN_RTT)));
      }
      return NONE;
    } catch (ChannelException _) {
      return NONE;
    }
  }

  /** A link that is cut is not poor. */
  boolean isPoorSince(TcpCounts earlier) {
    if (acknowledgedBytes <= earlier.acknowledgedBytes) {
      return false;
    }
    long losses = lost - earlier.lost;
    return queueingMicros > POOR_QUEUEING_MICROS
        || (losses > 0 && 100 * losses >= (long) POOR_LOSS_PERCENT * (sent - earlier.sent));
  }
}
