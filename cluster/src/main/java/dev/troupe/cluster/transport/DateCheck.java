package dev.troupe.cluster.transport;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/** Stands behind TLS, and lets nothing in unless the peer's certificates are in date. */
final class DateCheck extends ChannelInboundHandlerAdapter {
  private final Tls tls;
  private final SSLEngine engine;

  DateCheck(Tls tls, SSLEngine engine) {
    this.tls = tls;
    this.engine = engine;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event != SslHandshakeCompletionEvent.SUCCESS || admits(context)) {
      context.fireUserEventTriggered(event);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (admits(context)) {
      context.fireChannelRead(message);
    } else {
      ReferenceCountUtil.release(message);
    }
  }

  private boolean admits(ChannelHandlerContext context) {
    try {
      tls.requireInDate(engine);
    } catch (SSLException expired) {
      context.fireExceptionCaught(expired);
      return false;
    }
    context.pipeline().remove(this);
    return true;
  }
}
