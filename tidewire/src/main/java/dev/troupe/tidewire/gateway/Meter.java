package dev.troupe.tidewire.gateway;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Holds a client to its pace: charges for its frames, pings too, and notices when it stops. */
final class Meter extends SimpleChannelInboundHandler<WebSocketFrame> {
  /** So much counts as progress of an upload. */
  private static final int PROGRESS_BYTES = 1 << 10;

  private static final long BETWEEN_RECEIPTS = Duration.ofSeconds(2).toNanos();

  /** How many bytes had come at that time. */
  private record Upload(long at, int received) {}

  private final Outbox outbox;
  private final Allowance allowance;
  private final Sweep sweep;
  private final Connection connection;
  private final long pingAfterNanos;

  /** When the last frame came, or else when the client was pinged for its silence. */
  private long quietSince = System.nanoTime();

  private boolean isPinged;
  private boolean isOpen = true;

  /** Whether a whole frame has come since the socket was last read dry. */
  private boolean hasHadFrame;

  /** Null unless the last bytes have ended no frame. */
  private @Nullable Upload upload;

  Meter(
      Outbox outbox, Allowance allowance, Sweep sweep, Connection connection, Duration maxSilence) {
    pingAfterNanos = maxSilence.toNanos() / 2;
    this.outbox = outbox;
    this.allowance = allowance;
    this.sweep = sweep;
    this.connection = connection;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
    long now = System.nanoTime();
    if (frame instanceof PongWebSocketFrame) {
      connection.onPong(frame.content());
    }
    quietSince = now;
    isPinged = false;
    hasHadFrame = true;
    outbox.onHeard(quietSince);
    if (frame instanceof PongWebSocketFrame && outbox.onPong(frame.content())) {
      return; // It is free, or a quick reader of much would be a flood.
    }
    allowance.spend(frame.content().readableBytes(), quietSince, sweep.recentStall(quietSince));
    if (allowance.isFlooded()) {
      outbox.close(Farewell.FLOOD);
      outbox.stopListening();
      return;
    }
    switch (frame) {
      case CloseWebSocketFrame _ -> outbox.hangUp();
      case PingWebSocketFrame ping ->
          outbox.send(Frame.of(Frame.PONG, ByteBufUtil.getBytes(ping.content())));
      case PongWebSocketFrame _ -> {}
      default -> passOn(context, frame);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (hasHadFrame && connection.isSignedIn()) {
      upload = null;
    } else if (context.channel() instanceof DirectChannel channel && !outbox.isClosing()) {
      onPartOfAMessage(channel.received());
    }
    hasHadFrame = false;
    context.fireChannelReadComplete();
  }

  /** A client cannot see how far its upload has got, and its pings and pongs wait behind that. */
  private void onPartOfAMessage(int received) {
    long now = System.nanoTime();
    if (upload == null) {
      upload = new Upload(now, received);
    } else if (now - upload.at() >= BETWEEN_RECEIPTS
        && received - upload.received() >= PROGRESS_BYTES) {
      upload = new Upload(now, received);
      quietSince = now;
      isPinged = false;
      outbox.send(Outbound.receiving());
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof Farewell why) {
      dismiss(why);
    } else {
      context.fireUserEventTriggered(event);
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    isOpen = false;
  }

  void dismiss(Farewell why) {
    outbox.close(why);
  }

  boolean isOpen() {
    return isOpen;
  }

  /** Pings or closes, if a deadline has passed. A client that is reading its way on may stay. */
  void checkDeadlines(long now, double dateNow) {
    connection.closeIfExpired(now, dateNow);
    connection.pingIfDue(now);
    boolean pingMayBeQueued = isPinged && now - outbox.madeRoomAt() <= 2 * pingAfterNanos;
    if (now - quietSince <= pingAfterNanos || pingMayBeQueued) {
      outbox.closeIfStalled(now);
    } else if (isPinged) {
      outbox.close(Farewell.SILENT);
    } else {
      outbox.ping();
      isPinged = true;
      quietSince = now;
    }
  }

  /** Few clients send fragments, so only those get what it takes to join them. */
  private static void passOn(ChannelHandlerContext context, WebSocketFrame frame) {
    if (!frame.isFinalFragment()
        && context.pipeline().get(WebSocketFrameAggregator.class) == null) {
      context
          .pipeline()
          .addAfter(context.name(), null, new WebSocketFrameAggregator(Limits.MAX_MESSAGE_BYTES));
    }
    context.fireChannelRead(frame.retain());
  }
}
