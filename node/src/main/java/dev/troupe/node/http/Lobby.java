package dev.troupe.node.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.troupe.cluster.OpenFiles;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the connections of a port that have not said who they are. When all places are taken the
 * oldest is closed, but only once it has had 200 ms to speak. Until then newcomers wait in the
 * kernel, in order. So idle connections delay a caller, but cannot shut it out.
 *
 * <p>It is the handler of a listening channel, which must share one thread with its connections.
 */
public final class Lobby extends ChannelInboundHandlerAdapter {
  private static final long TO_SPEAK = MILLISECONDS.toNanos(200);

  private final int places;
  private final SequencedMap<Channel, Long> arrivals = new LinkedHashMap<>();
  private @Nullable Channel listener;
  private boolean isLookDue;

  /** With room for so many connections. */
  public Lobby(int places) {
    if (places < 2) {
      throw new IllegalArgumentException("A lobby needs two places, since it keeps one free");
    }
    this.places = places;
  }

  /**
   * Returns how many places this JVM can spare, given its open files and an eighth of its heap.
   *
   * @param bytesOfEach the most that one connection can make the port hold
   */
  public static int placesFor(int bytesOfEach) {
    long affordable = Runtime.getRuntime().maxMemory() / 8 / bytesOfEach;
    return Math.clamp(affordable, 2, OpenFiles.ofThisJvm().forStrangers());
  }

  /** Frees the place of a connection that has said who it is. */
  public void release(Channel connection) {
    if (arrivals.remove(connection) != null && listener != null) {
      listener.config().setAutoRead(arrivals.size() < places);
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    listener = context.channel();
    listener
        .config()
        .setRecvByteBufAllocator(new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(1));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    var connection = (Channel) accepted;
    arrivals.put(connection, context.executor().ticker().nanoTime());
    connection.closeFuture().addListener(_ -> release(connection));
    context.fireChannelRead(connection);
    makeRoom(context);
  }

  private void makeRoom(ChannelHandlerContext context) {
    while (arrivals.size() >= places && !isLookDue) {
      long left =
          arrivals.firstEntry().getValue() + TO_SPEAK - context.executor().ticker().nanoTime();
      if (left > 0) {
        isLookDue = true;
        var _ = context.executor().schedule(() -> lookAgain(context), left, NANOSECONDS);
      } else {
        var _ = arrivals.pollFirstEntry().getKey().close();
      }
    }
    context.channel().config().setAutoRead(arrivals.size() < places);
  }

  private void lookAgain(ChannelHandlerContext context) {
    isLookDue = false;
    makeRoom(context);
  }
}
