package dev.troupe.tidewire.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.topics.Position;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelOutputShutdownEvent;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.PrematureChannelClosureException;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Signs one client in, and then passes its requests to its session. */
final class Connection extends SimpleChannelInboundHandler<WebSocketFrame> {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

  /** The positions of a user's 1,000 rooms fit, however their names are spelled in JSON. */
  private static final int FREE_BYTES_OF_PARTS = 1 << 20;

  private final Service service;
  private final Outbox outbox;
  private final Allowance allowance;
  private @Nullable SocketClient client;
  private Tokens.@Nullable Grant grant;
  private boolean isSignedOut;

  /** The positions of many rooms take several messages. */
  private Optional<Map<String, Position>> positionsSoFar = Optional.empty();

  private Optional<Map<String, Position>> leftSoFar = Optional.empty();
  private long bytesOfParts;

  Connection(Service service, Outbox outbox, Allowance allowance) {
    this.service = service;
    this.outbox = outbox;
    this.allowance = allowance;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
    if (!(frame instanceof TextWebSocketFrame)) {
      outbox.close(Farewell.NOT_TEXT);
    } else if (!ByteBufUtil.isText(frame.content(), UTF_8)) {
      outbox.close(Farewell.BAD_FRAME);
    }
    closeIfExpired();
    if (outbox.isClosing()) {
      return;
    }
    OptionalLong id = OptionalLong.empty();
    boolean mayBeAPart = positionsSoFar.isPresent() || leftSoFar.isPresent();
    try {
      Inbound message = Inbound.parse(ByteBufUtil.getBytes(frame.content()));
      id = message.id();
      if (client == null) {
        mayBeAPart = message.hasMore();
        signIn(context.channel(), message, frame.content().readableBytes());
      } else if (allowance.isOverdrawn()) {
        outbox.send(Outbound.error(id, "too_fast", "Slow down, or the connection will be closed"));
      } else if (message.isPing()) {
        outbox.send(Outbound.done(message.tag()));
      } else if (message.isRefresh()) {
        refresh(client.user(), message);
      } else if (!client.pass(message.request(service.node().nanoTime()))) {
        outbox.send(Outbound.error(id, "too_early", "Wait for signed_in"));
      }
    } catch (Inbound.Invalid mistake) {
      outbox.send(Outbound.error(id, "invalid", String.valueOf(mistake.getMessage())));
      if (mayBeAPart) { // The rest is on its way, and would sign in without this part's positions.
        outbox.close(Farewell.NOT_SIGNED_IN);
      }
    }
  }

  /** A connection is good for as long as its latest token. */
  void closeIfExpired() {
    if (grant != null && grant.hasExpired()) {
      outbox.close(Farewell.BAD_TOKEN);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (client != null) {
      service.roster().freePlace(client.user());
    }
    signOut();
  }

  /** The client may yet be reading its last posts, but it needs no session for that. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelOutputShutdownEvent) {
      signOut();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    if (failure instanceof DecoderException) {
      outbox.close(isTooBig(failure) ? Farewell.TOO_BIG : Farewell.BAD_FRAME);
      outbox.stopListening();
      return;
    }
    if (!(failure instanceof IOException || failure instanceof PrematureChannelClosureException)) {
      LOG.warn("Closing the connection from {}", context.channel().remoteAddress(), failure);
    }
    context.close();
  }

  private void signIn(Channel channel, Inbound message, int bytes) throws Inbound.Invalid {
    String token = message.firstToken();
    Optional<Map<String, Position>> positions = message.positions(positionsSoFar);
    Optional<Map<String, Position>> left = message.left(leftSoFar);
    positionsSoFar = Optional.empty();
    leftSoFar = Optional.empty();
    try {
      grant = service.tokens().check(token);
    } catch (Tokens.Refused _) {
      outbox.close(Farewell.BAD_TOKEN);
      return;
    }
    String user = grant.user();
    if (message.hasMore()) {
      positionsSoFar = positions;
      leftSoFar = left;
      bytesOfParts += bytes;
      if (bytesOfParts <= FREE_BYTES_OF_PARTS) {
        allowance.refund(bytes);
      }
    } else if (!service.chat().takesClients()) {
      outbox.close(Farewell.TRY_ELSEWHERE);
    } else if (service.roster().signIn(channel, user) instanceof Farewell refusal) {
      outbox.close(refusal);
    } else {
      client = new SocketClient(user, positions, left, service, outbox);
      var unused =
          service
              .chat()
              .open(client)
              .whenComplete(
                  (_, failure) -> {
                    if (failure != null) {
                      outbox.close(Farewell.TRY_ELSEWHERE);
                    }
                  });
    }
  }

  private void refresh(String user, Inbound message) throws Inbound.Invalid {
    long tag = message.tag();
    try {
      Tokens.Grant fresh = service.tokens().check(message.token());
      if (!fresh.user().equals(user)) {
        throw new Inbound.Invalid("The token is another user's");
      }
      grant = fresh;
    } catch (Tokens.Refused refusal) {
      throw new Inbound.Invalid("The token is refused, since " + refusal.getMessage());
    }
    outbox.send(Outbound.done(tag));
  }

  private void signOut() {
    if (client != null && !isSignedOut) {
      isSignedOut = true;
      client.end();
      service.roster().signOut();
    }
  }

  private static boolean isTooBig(Throwable failure) {
    return failure instanceof TooLongFrameException
        || (failure instanceof CorruptedWebSocketFrameException corrupt
            && corrupt.closeStatus().equals(WebSocketCloseStatus.MESSAGE_TOO_BIG));
  }
}
