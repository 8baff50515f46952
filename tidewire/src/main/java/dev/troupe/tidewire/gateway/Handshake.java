package dev.troupe.tidewire.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketFrameEncoder;
import io.netty.handler.codec.http.websocketx.WebSocketHandshakeException;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Answers the one HTTP request that a connection may make. */
final class Handshake extends SimpleChannelInboundHandler<FullHttpRequest> {
  private static final WebSocketDecoderConfig FRAMES =
      WebSocketDecoderConfig.newBuilder()
          .maxFramePayloadLength(Limits.MAX_MESSAGE_BYTES)
          .closeOnProtocolViolation(false)
          .build();

  private static final String VERSION = "13";

  /** 16 bytes in Base64. */
  private static final Pattern KEY = Pattern.compile("[A-Za-z0-9+/]{22}==");

  /**
   * Passes on a request only if it has no body. Netty would answer any other by itself and keep the
   * connection, so a stranger could have it queue responses without end.
   */
  static final class OneRequest extends HttpObjectAggregator {
    OneRequest() {
      super(0);
    }

    /** No body is welcome, so none is invited, and an expectation gets no response of its own. */
    @Override
    protected @Nullable Object newContinueResponse(
        HttpMessage start, int maxContentLength, ChannelPipeline pipeline) {
      return null;
    }

    @Override
    protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage oversized) {
      answer(context, HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE, "A request has no body here.");
    }
  }

  private final BooleanSupplier ready;
  private final Consumer<ChannelPipeline> onUpgrade;

  Handshake(BooleanSupplier ready, Consumer<ChannelPipeline> onUpgrade) {
    this.ready = ready;
    this.onUpgrade = onUpgrade;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
    String path = HttpRequests.target(request).rawPath();
    if (HttpRequests.faultOf(request) instanceof HttpRequests.Fault fault) {
      answer(context, fault.status(), fault.message());
    } else if (path.equals(Gateway.PATH)) {
      upgrade(context, request);
    } else if (!path.equals("/ready")) {
      answer(context, HttpResponseStatus.NOT_FOUND, "Open a WebSocket to " + Gateway.PATH);
    } else if (ready.getAsBoolean()) {
      answer(context, HttpResponseStatus.OK, "Ready.");
    } else {
      answer(context, HttpResponseStatus.SERVICE_UNAVAILABLE, "Not ready, full or behind.");
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof Farewell) {
      context.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    context.close();
  }

  /** Any origin may connect: it is the token that signs in, and no browser adds that by itself. */
  private void upgrade(ChannelHandlerContext context, FullHttpRequest request) {
    if (!KEY.matcher(request.headers().get(HttpHeaderNames.SEC_WEBSOCKET_KEY, "")).matches()) {
      answer(
          context,
          HttpResponseStatus.BAD_REQUEST,
          "This path takes only WebSockets, whose Sec-WebSocket-Key has 16 bytes.");
      return;
    }
    if (!VERSION.equals(request.headers().get(HttpHeaderNames.SEC_WEBSOCKET_VERSION))) {
      answer(context, HttpResponseStatus.UPGRADE_REQUIRED, "Use version 13 of WebSocket.");
      return;
    }
    try {
      var handshaker = new WebSocketServerHandshaker13(Gateway.PATH, null, FRAMES);
      // Frames bypass Netty, so the response must be out. A new socket has room for it.
      if (!handshaker.handshake(context.channel(), request).isSuccess()) {
        context.close();
        return;
      }
    } catch (WebSocketHandshakeException _) {
      answer(context, HttpResponseStatus.BAD_REQUEST, "This path takes only WebSockets.");
      return;
    }
    context.pipeline().remove(WebSocketFrameEncoder.class);
    onUpgrade.accept(context.pipeline());
    context.pipeline().remove(this);
  }

  /** A new socket has room for one response, so the close does not wait for the peer. */
  private static void answer(
      ChannelHandlerContext context, HttpResponseStatus status, String text) {
    var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status);
    int length = response.content().writeCharSequence(text + "\n", UTF_8);
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, "text/plain")
        .set(HttpHeaderNames.CONNECTION, "close")
        .setInt(HttpHeaderNames.CONTENT_LENGTH, length);
    if (status.equals(HttpResponseStatus.UPGRADE_REQUIRED)) {
      response
          .headers()
          .set(HttpHeaderNames.UPGRADE, "websocket")
          .set(HttpHeaderNames.SEC_WEBSOCKET_VERSION, VERSION);
    }
    context.writeAndFlush(response);
    context.close();
  }
}
