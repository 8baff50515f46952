package dev.troupe.node.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.troupe.node.http.FewHeaders;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One connection to the admin endpoint, which carries one request and its reply. */
final class Exchange extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger LOG = LoggerFactory.getLogger(Endpoint.class);

  static final int MAX_LINE_BYTES = 8 << 10;

  /** A browser sends all cookies of the host, whichever port has set them. */
  static final int MAX_HEADER_BYTES = 32 << 10;

  /** The largest record fits as JSON. */
  private static final int MAX_BODY_BYTES = 16 << 20;

  /** How long a client may take to send its request, and again to read the reply. */
  private static final int SECONDS_FOR_THE_CLIENT = 10;

  private final HttpRoutes routes;
  private final Strangers strangers;
  private @Nullable Future<?> deadline;
  private boolean hasRequest;

  /** The head of an operator's request, whose body is being read. */
  private @Nullable HttpRequest unfinished;

  private final ByteArrayOutputStream body = new ByteArrayOutputStream(0);

  Exchange(HttpRoutes routes, Strangers strangers) {
    this.routes = routes;
    this.strangers = strangers;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    setDeadline(context.channel());
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    strangers.forget(context.channel());
    cancelDeadline();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    if (part instanceof HttpRequest request && !hasRequest && unfinished == null) {
      onHead(context.channel(), request);
    }
    if (part instanceof HttpContent content
        && unfinished instanceof HttpRequest request
        && !hasRequest) {
      onContent(context.channel(), request, content);
    }
  }

  /** Only an operator's body is read. */
  private void onHead(Channel channel, HttpRequest request) {
    boolean isOperator = routes.isOperator(request.headers().get(HttpHeaderNames.AUTHORIZATION));
    if (isOperator) {
      strangers.forget(channel);
    } else {
      strangers.onRequest(channel);
    }
    if (!request.decoderResult().isSuccess()) {
      answer(channel, completedFuture(refusalOf(request.decoderResult().cause())));
    } else if (isOperator && request.method().equals(HttpMethod.POST)) {
      unfinished = request;
    } else {
      answer(channel, route(request, ""));
    }
  }

  private void onContent(Channel channel, HttpRequest request, HttpContent content) {
    cancelDeadline();
    setDeadline(channel);
    body.writeBytes(ByteBufUtil.getBytes(content.content()));
    if (!content.decoderResult().isSuccess()) {
      answer(channel, completedFuture(refusalOf(content.decoderResult().cause())));
    } else if (body.size() > MAX_BODY_BYTES) {
      answer(
          channel,
          completedFuture(AdminReply.error(413, "A body may take " + MAX_BODY_BYTES + " bytes")));
    } else if (content instanceof LastHttpContent) {
      try {
        answer(
            channel,
            route(
                request,
                UTF_8.newDecoder().decode(ByteBuffer.wrap(body.toByteArray())).toString()));
      } catch (CharacterCodingException _) {
        answer(channel, completedFuture(AdminReply.error(400, "A body must be UTF-8")));
      }
    }
  }

  private CompletableFuture<AdminReply> route(HttpRequest request, String text) {
    String authorization = request.headers().get(HttpHeaderNames.AUTHORIZATION);
    return routes.reply(request.method().name(), request.uri(), authorization, text);
  }

  private void answer(Channel channel, CompletableFuture<AdminReply> reply) {
    hasRequest = true;
    cancelDeadline();
    var _ = reply.thenAcceptAsync(ready -> send(channel, ready), channel.eventLoop());
  }

  private static AdminReply refusalOf(Throwable flaw) {
    return switch (flaw) {
      case TooLongHttpLineException _ ->
          AdminReply.error(414, "The request's first line may take " + MAX_LINE_BYTES + " bytes");
      case TooLongHttpHeaderException _ ->
          AdminReply.error(
              431,
              "The headers may take "
                  + MAX_HEADER_BYTES
                  + " bytes, and be "
                  + FewHeaders.MOST
                  + " in number");
      default -> AdminReply.error(400, "That is not HTTP");
    };
  }

  /** A client may close its side once it has sent its request. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent && !hasRequest) {
      context.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    if (failure instanceof IOException
        || failure instanceof DecoderException
        || !context.channel().isActive()) {
      LOG.debug("An admin connection has broken", failure);
    } else {
      LOG.error("An admin connection has failed", failure);
    }
    context.close();
  }

  private void send(Channel channel, AdminReply reply) {
    var response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(reply.status()),
            Unpooled.wrappedBuffer(reply.body().asBuffer()));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, reply.type() + "; charset=utf-8")
        .setInt(HttpHeaderNames.CONTENT_LENGTH, reply.body().length())
        .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE)
        .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, "default-src 'self'; frame-ancestors 'none'")
        .set("x-content-type-options", "nosniff")
        .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
    if (reply.status() == 401) {
      response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    }
    if (channel.isActive()) {
      setDeadline(channel);
    }
    channel.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
  }

  private void setDeadline(Channel channel) {
    deadline = channel.eventLoop().schedule(() -> channel.close(), SECONDS_FOR_THE_CLIENT, SECONDS);
  }

  private void cancelDeadline() {
    if (deadline != null) {
      deadline.cancel(false);
    }
  }
}
