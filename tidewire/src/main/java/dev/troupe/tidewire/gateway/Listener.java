package dev.troupe.tidewire.gateway;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.net.InetSocketAddress;
import java.net.URI;

/** A listening socket, with its host as the operator has spelled it. */
record Listener(Channel channel, String host) {
  static Listener bind(ServerBootstrap bootstrap, InetSocketAddress address) {
    String host = address.getHostString();
    ChannelFuture bound = bootstrap.bind(address).awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IllegalStateException(
          "Cannot listen for clients on " + host + ":" + address.getPort() + ": " + bound.cause());
    }
    return new Listener(bound.channel(), host);
  }

  URI uri(String scheme, String path) {
    int port = ((InetSocketAddress) channel.localAddress()).getPort();
    return URI.create(
        scheme + "://" + (host.contains(":") ? "[" + host + "]" : host) + ":" + port + path);
  }
}
