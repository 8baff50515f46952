package dev.troupe.node.admin;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.troupe.cluster.view.Address;
import dev.troupe.node.http.FewHeaders;
import dev.troupe.node.http.Lobby;
import dev.troupe.node.inspect.InspectedNode;
import dev.troupe.node.settings.Settings;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The HTTP server of one node. One thread reads all requests, and answers those that need no token.
 * Only a request with a token gets a thread of its own, so strangers cannot use them up.
 */
public final class Endpoint implements AutoCloseable {
  /** The file in the data folder that holds the URL while the node runs. */
  public static final String URL_FILE = "admin-url";

  private static final Logger LOG = LoggerFactory.getLogger(Endpoint.class);
  private static final int PATIENCE_SECONDS = 30;

  private final HttpRoutes routes;
  private final Strangers strangers = new Strangers(Lobby.placesFor(3 * Exchange.MAX_HEADER_BYTES));
  private final EventLoopGroup loop;
  private final InetSocketAddress address;
  private final Path urlFile;
  private @Nullable UrlFile announced;

  /** Starts serving. */
  public Endpoint(Settings.Admin settings, InspectedNode subject, Commands commands, Path urlFile)
      throws IOException {
    this.urlFile = urlFile;
    routes = new HttpRoutes(settings, subject, commands);
    loop =
        new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("troupe-admin-io", true), NioIoHandler.newFactory());
    Address wanted = settings.address();
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop)
            .channel(NioServerSocketChannel.class)
            .handler(strangers.mute)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    serve(channel);
                  }
                })
            .bind(new InetSocketAddress(wanted.host(), wanted.port()));
    if (!bound.awaitUninterruptibly(PATIENCE_SECONDS, SECONDS) || !bound.isSuccess()) {
      loop.shutdownGracefully(0, 0, SECONDS);
      throw new IOException(
          "cannot listen on %s (%s); change 'admin.address'".formatted(wanted, bound.cause()),
          bound.cause());
    }
    address = (InetSocketAddress) bound.channel().localAddress();
  }

  /**
   * Answers the first request on a new connection, and drops all that follows. Netty's aggregator
   * must stay out: it answers some requests by itself, however many replies are unread.
   */
  private void serve(Channel channel) {
    var limits =
        FewHeaders.decoding()
            .setMaxInitialLineLength(Exchange.MAX_LINE_BYTES)
            .setMaxHeaderSize(Exchange.MAX_HEADER_BYTES);
    channel.pipeline().addLast(new HttpServerCodec(limits), new Exchange(routes, strangers));
  }

  /** Says where it is, in the log and in the data folder. */
  public void announce() {
    InetAddress bound = address.getAddress();
    InetAddress host = bound.isAnyLocalAddress() ? InetAddress.getLoopbackAddress() : bound;
    String literal = host.getHostAddress();
    String url =
        "http://%s:%s/"
            .formatted(literal.contains(":") ? "[" + literal + "]" : literal, address.getPort());
    try {
      announced = new UrlFile(urlFile, url);
    } catch (IOException failure) {
      LOG.warn("Cannot write {} ({}), so commands need --url {}", urlFile, failure, url);
    }
    LOG.info("The admin endpoint is at {}", url);
    if (!bound.isLoopbackAddress()) {
      LOG.warn(
          "The admin endpoint listens beyond loopback, on {}, and its tokens travel unencrypted",
          address);
    }
  }

  @Override
  public void close() throws IOException {
    try {
      if (announced != null) {
        announced.close(); // While the port is still this node's.
      }
    } finally {
      loop.shutdownGracefully(0, 0, SECONDS).awaitUninterruptibly(PATIENCE_SECONDS, SECONDS);
      routes.close();
    }
  }
}
