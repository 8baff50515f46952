package dev.troupe.node.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.troupe.cluster.OpenFiles;
import dev.troupe.process.HeapShare;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.util.AttributeKey;
import io.netty.util.NetUtil;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the connections of a port that have not said who they are. When all places are taken the
 * oldest is closed, but only once it has had 200 ms to speak. Until then newcomers wait in the
 * kernel, in order. So idle connections delay a caller, but cannot shut it out.
 *
 * <p>It is the handler of a listening channel, which must share one thread with its connections.
 */
public final class Lobby extends ChannelInboundHandlerAdapter {
  /** The event that a connection gets just before it is closed, so that it can say why. */
  public record Evicted() {}

  private static final long TO_SPEAK = MILLISECONDS.toNanos(200);
  private static final long TO_ACCEPT = MILLISECONDS.toNanos(5);
  private static final AttributeKey<Long> WAIT = AttributeKey.valueOf(Lobby.class, "wait");
  private static final int ACCEPTED_AT_ONCE = 16;

  private final ServerChannelRecvByteBufAllocator batches = new ServerChannelRecvByteBufAllocator();

  /** When the wait began, and each accept since, but no more of them than the kernel can queue. */
  private final Deque<Long> accepts = new ArrayDeque<>();

  private @Nullable Future<?> endOfWait;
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
   * Returns how many places this JVM can spare, given its open files and a 16th of its heap.
   *
   * @param bytesOfEach the most that one connection can make the port hold
   */
  public static int placesFor(int bytesOfEach) {
    long affordable = HeapShare.STRANGERS.bytes() / bytesOfEach;
    return Math.clamp(affordable, 2, OpenFiles.ofThisJvm().forStrangers());
  }

  /** For how many nanoseconds a lobby may have left this connection waiting in the kernel. */
  public static long longestWaitOf(Channel connection) {
    return Objects.requireNonNullElse(connection.attr(WAIT).get(), 0L);
  }

  /** Frees the place of a connection that has said who it is. */
  public void release(Channel connection) {
    if (arrivals.remove(connection) != null && listener != null) {
      offerFreePlaces(listener);
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    listener = context.channel();
    listener.config().setRecvByteBufAllocator(batches);
    offerFreePlaces(listener);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    var connection = (Channel) accepted;
    long now = context.executor().ticker().nanoTime();
    arrivals.put(connection, now);
    connection.attr(WAIT).set(accepts.isEmpty() ? 0 : now - accepts.getFirst());
    noteAccept(now);
    connection.closeFuture().addListener(_ -> release(connection));
    context.fireChannelRead(connection);
    makeRoom(context);
  }

  private void noteAccept(long now) {
    if (endOfWait != null) {
      endOfWait.cancel(false);
      endOfWait = null;
    }
    if (arrivals.size() >= places || !accepts.isEmpty()) {
      accepts.add(now);
    }
    if (accepts.size() > NetUtil.SOMAXCONN + 1 + ACCEPTED_AT_ONCE) {
      accepts.remove();
    }
  }

  private void makeRoom(ChannelHandlerContext context) {
    while (arrivals.size() >= places && !isLookDue) {
      long left =
          arrivals.firstEntry().getValue() + TO_SPEAK - context.executor().ticker().nanoTime();
      if (left > 0) {
        isLookDue = true;
        var _ = context.executor().schedule(() -> lookAgain(context), left, NANOSECONDS);
      } else {
        Channel oldest = arrivals.pollFirstEntry().getKey();
        oldest.pipeline().fireUserEventTriggered(new Evicted());
        var _ = oldest.close();
      }
    }
    offerFreePlaces(context.channel());
  }

  private void offerFreePlaces(Channel port) {
    int free = places - arrivals.size();
    batches.maxMessagesPerRead(Math.clamp(free, 1, ACCEPTED_AT_ONCE));
    port.config().setAutoRead(free > 0);
    if (free > 0 && endOfWait == null && !accepts.isEmpty()) {
      // A place that stays free shows that nobody waits.
      endOfWait = port.eventLoop().schedule(accepts::clear, TO_ACCEPT, NANOSECONDS);
    }
  }

  private void lookAgain(ChannelHandlerContext context) {
    isLookDue = false;
    makeRoom(context);
  }
}
