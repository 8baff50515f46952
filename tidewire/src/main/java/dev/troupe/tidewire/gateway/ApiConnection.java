package dev.troupe.tidewire.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.troupe.node.http.Lobby;
import dev.troupe.topics.Receipt;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.TooLongHttpContentException;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.ByteProcessor;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One connection to the {@link ServerApi}. It takes up a request only when the last response has
 * been written, so responses keep their order and never pile up.
 */
final class ApiConnection extends SimpleChannelInboundHandler<FullHttpRequest> {
  private static final String BEARER = "Bearer ";

  /** By then the connections that were made during a pause have been accepted. */
  private static final long TO_ACCEPT = Duration.ofSeconds(1).toNanos();

  /**
   * A request that has waited so long behind earlier ones publishes and erases nothing. Nor does a
   * post with a key that has taken so long to arrive.
   */
  static final long LONGEST_WAIT = Duration.ofSeconds(7).toNanos();

  /** Passes on an oversized request as a faulty one, which Netty would answer out of turn. */
  static final class Bodies extends HttpObjectAggregator {
    Bodies() {
      super(Limits.MAX_MESSAGE_BYTES, true);
    }

    @Override
    protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage oversized) {
      var head = (HttpRequest) oversized;
      var request = new DefaultFullHttpRequest(head.protocolVersion(), head.method(), head.uri());
      request.setDecoderResult(DecoderResult.failure(new TooLongHttpContentException()));
      context.fireChannelRead(request);
    }
  }

  private final byte[] key;
  private final ApiRoutes routes;
  private final LongPauses pauses;
  private final Arrivals arrivals;
  private final Callers callers;
  private final RefusalLog refusals;
  private final long openedAt = System.nanoTime();
  private CompletableFuture<Boolean> lastWrite = CompletableFuture.completedFuture(true);

  /** On the clock of the arrivals. A response was written then, and nothing waited to be read. */
  private @Nullable Long answeredAt;

  /** When the first bytes came of the request that is being read. */
  private @Nullable Long beganAt;

  /** Those that have been read whole, and whose responses have not been written. */
  private int openRequests;

  /** Whether it has shown the key while the callers had no place for it. */
  private boolean isSurplus;

  ApiConnection(
      byte[] key,
      ApiRoutes routes,
      LongPauses pauses,
      Arrivals arrivals,
      Callers callers,
      RefusalLog refusals) {
    this.callers = callers;
    this.refusals = refusals;
    this.arrivals = arrivals;
    this.pauses = pauses;
    this.key = key;
    this.routes = routes;
  }

  /** A handler that dates each request by its first bytes. It goes before the codec. */
  ChannelHandler onBytes() {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object read) {
        var bytes = (ByteBuf) read;
        // Some clients send an empty line after a request.
        int last = bytes.forEachByteDesc(ByteProcessor.FIND_NON_CRLF);
        if (last >= 0) {
          callers.onBusy(context.channel());
          // This ends all requests but the one that the last byte belongs to.
          context.fireChannelRead(bytes.readRetainedSlice(last - bytes.readerIndex()));
          beganAt = beganAt != null ? beganAt : date(context);
        }
        context.fireChannelRead(bytes);
      }
    };
  }

  /** The earliest time at which what is being read may have reached this machine. */
  private long date(ChannelHandlerContext context) {
    long earliest = arrivals.earliest() - waitInTheLobby(context);
    return answeredAt != null && answeredAt - earliest > 0 ? answeredAt : earliest;
  }

  private long waitInTheLobby(ChannelHandlerContext context) {
    return System.nanoTime() - openedAt < TO_ACCEPT ? Lobby.longestWaitOf(context.channel()) : 0;
  }

  /**
   * A handler that tells of each head with the key that has a place, however long its body may
   * take.
   */
  ChannelHandler onKey(Runnable listener) {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object part) {
        if (part instanceof HttpRequest head && hasKey(head) && !isSurplus) {
          isSurplus = !callers.admit(context.channel());
          if (!isSurplus) {
            listener.run();
          }
        }
        if (context.channel().isOpen()) {
          context.fireChannelRead(part);
        } else {
          ReferenceCountUtil.release(part);
        }
      }
    };
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest pooled) {
    FullHttpRequest request = pooled.replace(Unpooled.copiedBuffer(pooled.content()));
    long readAt = System.nanoTime() - waitInTheLobby(context);
    var sender =
        new ApiRequest.Sender(context.channel(), beganAt != null ? beganAt : date(context));
    beganAt = null;
    openRequests++;
    lastWrite =
        lastWrite
            .thenCompose(_ -> answer(request, readAt, sender))
            .thenComposeAsync(response -> write(context, response), context.executor());
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent) {
      context.close();
    } else if (event instanceof Lobby.Evicted) {
      refusals.add(context.channel(), "no request in time, while others waited to connect");
      if (openRequests == 0) {
        FullHttpResponse refusal = ApiResponses.unavailable("The request has not come in time");
        HttpUtil.setKeepAlive(refusal, false);
        context.writeAndFlush(refusal);
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    if (!(failure instanceof IOException)) {
      refusals.add(context.channel(), "a close, for " + failure.getClass().getSimpleName());
    }
    context.close();
  }

  private CompletableFuture<FullHttpResponse> answer(
      FullHttpRequest request, long readAt, ApiRequest.Sender sender) {
    if (HttpRequests.faultOf(request) instanceof HttpRequests.Fault fault) {
      return last(ApiResponses.error(fault.status(), "invalid", fault.message()));
    }
    if (!hasKey(request)) {
      FullHttpResponse refusal =
          ApiResponses.error(
              HttpResponseStatus.UNAUTHORIZED,
              "bad_key",
              "Send the text of the --api-key file as 'Authorization: Bearer KEY'");
      refusal.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
      return last(refusal);
    }
    if (isSurplus) {
      refusals.add(sender.channel(), "all " + callers.places() + " connections in use");
      return last(ApiResponses.overloaded(new Receipt.Overloaded().retryAfterMillis()));
    }
    if (mayBeGivenUp(readAt) && !ApiRoutes.mayRunLate(request, sender)) {
      return last(ApiResponses.overloaded(new Receipt.Overloaded().retryAfterMillis()));
    }
    return routes.answer(request, sender);
  }

  /** Nothing tells how long a request has waited in a connection that is older than a pause. */
  private boolean mayBeGivenUp(long readAt) {
    return System.nanoTime() - readAt >= LONGEST_WAIT
        || (pauses.last() instanceof LongPauses.Pause it && openedAt - it.ended() < TO_ACCEPT);
  }

  private boolean hasKey(HttpRequest request) {
    String given = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
    return given.regionMatches(true, 0, BEARER, 0, BEARER.length())
        && MessageDigest.isEqual(
            given.substring(BEARER.length()).strip().getBytes(ISO_8859_1), key);
  }

  /** It never completes if the connection has ended, so no later request is carried out. */
  private CompletableFuture<Boolean> write(
      ChannelHandlerContext context, FullHttpResponse response) {
    long now = arrivals.now();
    answeredAt = hasUnreadBytes(context.channel()) ? answeredAt : Long.valueOf(now);
    if (!isSurplus && response.status().code() >= HttpResponseStatus.BAD_REQUEST.code()) {
      refusals.add(context.channel(), response.status().toString());
    }
    if (openRequests == 1 && beganAt == null && !callers.mayKeepAnother()) {
      HttpUtil.setKeepAlive(response, false);
    }
    var written = new CompletableFuture<Boolean>();
    context
        .writeAndFlush(response)
        .addListener(
            _ -> {
              if (context.channel().isActive()) {
                if (--openRequests == 0 && beganAt == null) {
                  callers.onIdle(context.channel());
                }
                written.complete(true);
              }
            });
    return written;
  }

  static boolean hasUnreadBytes(Channel channel) {
    var socket = (SocketChannel) ((AbstractNioChannel.NioUnsafe) channel.unsafe()).ch();
    try {
      return socket.socket().getInputStream().available() > 0;
    } catch (IOException _) {
      return true;
    }
  }

  private static CompletableFuture<FullHttpResponse> last(FullHttpResponse response) {
    HttpUtil.setKeepAlive(response, false);
    return CompletableFuture.completedFuture(response);
  }
}
