package dev.troupe.tidewire.gateway;

import java.io.IOException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accepts clients as fast as the {@link Roster} has places for them. The rest of a crowd waits in
 * the kernel, where it takes none of the node's files or memory.
 */
record Acceptor(ServerSocketChannel listener, Roster roster, List<Loop> loops) {
  private static final Logger LOG = LoggerFactory.getLogger(Acceptor.class);
  private static final int RETRY_MILLIS = 1000;

  /** Returns when the listener is closed, or the thread is interrupted. */
  void run() {
    try {
      for (int turn = 0; listener.isOpen(); turn = (turn + 1) % loops.size()) {
        try {
          admit(listener.accept(), loops.get(turn));
        } catch (IOException failure) {
          if (listener.isOpen()) {
            LOG.warn("Cannot accept a client: {}", failure.toString());
            Thread.sleep(RETRY_MILLIS);
          }
        }
      }
    } catch (InterruptedException _) {
      // The gateway is closing.
    }
  }

  private void admit(SocketChannel channel, Loop loop) throws IOException, InterruptedException {
    try {
      roster.admit(channel, () -> loop.hurry(channel));
    } catch (InterruptedException closing) {
      channel.close();
      throw closing;
    }
    loop.adopt(channel);
  }
}
