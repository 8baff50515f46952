package dev.troupe.tidewire.gateway;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;

/** Holds a client to its pace: charges for every frame, pings too, and notices when it stops. */
final class Meter extends SimpleChannelInboundHandler<WebSocketFrame> {
  private final Outbox outbox;
  private final Allowance allowance;

  Meter(Outbox outbox, Allowance allowance) {
    this.outbox = outbox;
    this.allowance = allowance;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
    allowance.spend(frame.content().readableBytes(), System.nanoTime());
    if (allowance.isFlooded()) {
      outbox.close(Farewell.FLOOD);
      outbox.stopListening();
      return;
    }
    switch (frame) {
      case CloseWebSocketFrame _ -> outbox.hangUp();
      case PingWebSocketFrame ping -> outbox.send(new PongWebSocketFrame(ping.content().copy()));
      case PongWebSocketFrame _ -> {}
      default -> context.fireChannelRead(frame.retain());
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    switch (event) {
      case IdleStateEvent stall when stall.state() == IdleState.WRITER_IDLE -> {
        if (!context.channel().isWritable()) {
          outbox.close(Farewell.TOO_SLOW);
        }
      }
      case IdleStateEvent silence when silence.isFirst() -> outbox.send(new PingWebSocketFrame());
      case IdleStateEvent _ -> outbox.close(Farewell.SILENT);
      case Farewell why -> outbox.close(why);
      default -> context.fireUserEventTriggered(event);
    }
  }
}
