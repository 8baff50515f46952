package dev.troupe.tidewire.gateway;

import io.netty.channel.Channel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.List;

/**
 * A client's socket, which any thread may write to without going through the event loop. That takes
 * the JDK's channel, whose lock keeps a write from racing with a close. With epoll or io_uring the
 * write could hit a file that has since been given the same number.
 */
final class DirectChannel extends NioSocketChannel {
  /** Accepts them. */
  static final class Listener extends NioServerSocketChannel {
    @Override
    protected int doReadMessages(List<Object> accepted) throws IOException {
      SocketChannel socket = javaChannel().accept();
      if (socket == null) {
        return 0;
      }
      accepted.add(new DirectChannel(this, socket));
      return 1;
    }
  }

  private DirectChannel(Channel listener, SocketChannel socket) {
    super(listener, socket);
  }

  /** Returns how many bytes the kernel has taken. Netty must have nothing left to write. */
  int writeNow(ByteBuffer bytes) throws IOException {
    return javaChannel().write(bytes);
  }
}
