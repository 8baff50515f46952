package dev.troupe.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import org.junit.jupiter.api.Test;

/** D275. */
class RefusalTest {
  @Test
  void aRefusalIsKnownInAnyLanguage() throws Exception {
    assumeTrue(Epoll.isAvailable(), "needs epoll");
    var loop = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    try (var notListening = new Socket()) {
      notListening.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      Throwable refusal =
          new Bootstrap()
              .group(loop)
              .channel(EpollSocketChannel.class)
              .handler(new ChannelInboundHandlerAdapter())
              .connect(notListening.getLocalSocketAddress())
              .await()
              .cause();
      String german =
          String.valueOf(refusal.getMessage())
              .replace("Connection refused", "Verbindungsaufbau abgelehnt");

      assertThat(SocketNetwork.isRefusal(new ConnectException(german))).isTrue();
      assertThat(SocketNetwork.isRefusal(new ConnectException(german.replace("-111", "-110"))))
          .isFalse();
    } finally {
      loop.shutdownGracefully();
    }
  }
}
