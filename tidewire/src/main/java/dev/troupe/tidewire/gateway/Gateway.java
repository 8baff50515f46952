package dev.troupe.tidewire.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.troupe.cluster.OpenFiles;
import dev.troupe.node.Node;
import dev.troupe.tidewire.chat.Chat;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.net.InetSocketAddress;
import java.net.URI;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves one node's chat to WebSocket clients. */
public final class Gateway implements AutoCloseable {
  static final String PATH = "/chat";

  private static final Logger LOG = LoggerFactory.getLogger(Gateway.class);
  private static final int KERNEL_BUFFER_BYTES = 64 << 10;
  private static final int FRAMES_PER_FLUSH = 64;
  private static final int CLOSING_MILLIS = 3000;

  private final Connection.Service service;
  private final Limits limits;
  private final Unread unreadOfAll = new Unread();
  private final ChannelGroup connections = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(
          Math.max(1, Runtime.getRuntime().availableProcessors() / 2),
          new DefaultThreadFactory("gateway", true),
          NioIoHandler.newFactory());
  private final Channel listener;
  private final URI uri;

  /**
   * Starts listening. Clients are sent elsewhere until the node is ready, and once it drains.
   *
   * @param address port 0 stands for any
   * @throws IllegalStateException if it cannot listen there
   */
  public Gateway(Node node, Chat chat, Tokens tokens, InetSocketAddress address, Limits limits) {
    this.limits = limits;
    OpenFiles files = OpenFiles.ofThisJvm();
    var roster = new Roster(files.forApplication());
    if (roster.maxSignedIn() < Limits.MAX_CONNECTIONS) {
      LOG.info(
          "This node takes {} clients at most, since it may open only {} files (ulimit -n)",
          roster.maxSignedIn(),
          files.limit());
    }
    service = new Connection.Service(node, chat, tokens, roster);
    listener = listen(address, new Acceptor(files.forApplication(), roster));
    String host = address.getHostString();
    int port = ((InetSocketAddress) listener.localAddress()).getPort();
    uri = URI.create("ws://" + (host.contains(":") ? "[" + host + "]" : host) + ":" + port + PATH);
  }

  /** Where it listens. */
  public URI uri() {
    return uri;
  }

  /** How many clients are signed in. */
  public int clientCount() {
    return service.roster().signedIn();
  }

  /** Stops listening, and tells every client to go elsewhere. */
  @Override
  public void close() {
    listener.close().awaitUninterruptibly(CLOSING_MILLIS);
    connections.forEach(channel -> channel.pipeline().fireUserEventTriggered(Farewell.GOING_AWAY));
    connections.newCloseFuture().awaitUninterruptibly(CLOSING_MILLIS);
    loops.shutdownGracefully(0, 0, MILLISECONDS).awaitUninterruptibly(CLOSING_MILLIS);
  }

  private Channel listen(InetSocketAddress address, Acceptor acceptor) {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loops)
            .channel(NioServerSocketChannel.class)
            .handler(acceptor)
            .childOption(ChannelOption.SO_SNDBUF, KERNEL_BUFFER_BYTES)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    greet(channel);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      loops.shutdownGracefully(0, 0, MILLISECONDS);
      throw new IllegalStateException(
          "Cannot listen for clients on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), bound.cause()));
    }
    return bound.channel();
  }

  private void greet(Channel channel) {
    connections.add(channel);
    service.roster().arrive(channel);
    var deadline =
        channel
            .eventLoop()
            .schedule(
                () -> dismissStranger(channel), limits.signInWithin().toMillis(), MILLISECONDS);
    channel
        .closeFuture()
        .addListener(
            _ -> {
              deadline.cancel(false);
              service.roster().forgetStranger(channel);
            });
    channel
        .pipeline()
        .addLast(
            new FlushConsolidationHandler(FRAMES_PER_FLUSH, true),
            new HttpServerCodec(),
            new HttpObjectAggregator(0, true),
            new Handshake(this::takesClients, this::speakFrames));
  }

  private boolean takesClients() {
    return service.chat().takesClients() && !service.roster().isFull();
  }

  private void dismissStranger(Channel channel) {
    if (service.roster().isStranger(channel)) {
      channel.pipeline().fireUserEventTriggered(Farewell.NOT_SIGNED_IN);
    }
  }

  private void speakFrames(ChannelPipeline pipeline) {
    var outbox = new Outbox(pipeline.channel(), limits, unreadOfAll);
    var allowance = new Allowance(limits.framesPerSecond(), System.nanoTime());
    pipeline.addLast(
        new IdleStateHandler(
            limits.maxSilence().toMillis() / 2, limits.maxStall().toMillis(), 0, MILLISECONDS),
        new Meter(outbox, allowance),
        new WebSocketFrameAggregator(Limits.MAX_MESSAGE_BYTES),
        new Connection(service, outbox, allowance));
  }
}
