package dev.troupe.verify.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;

/** One real connection. A node that neither answers nor closes in time makes it throw. */
final class Client implements AutoCloseable {
  private static final int PATIENCE_MILLIS = 60_000;

  /** A WebSocket ping of eight bytes, for whose pong a join or a leave may wait. */
  private static final String CHALLENGE = "\211\10";

  /** With a mask of zeroes. */
  private static final String PONG = "\212\210\0\0\0\0";

  private final Socket socket;
  private final StringBuilder heard = new StringBuilder();
  private final byte[] buffer = new byte[8 << 10];
  private int answeredUpTo;

  Client(String host, int port) throws IOException {
    socket = new Socket(host, port);
    socket.setSoTimeout(PATIENCE_MILLIS);
    socket.setTcpNoDelay(true);
  }

  static byte[] bytes(String text) {
    return text.getBytes(ISO_8859_1);
  }

  Client send(byte[] bytes) throws IOException {
    try {
      socket.getOutputStream().write(bytes);
    } catch (SocketException _) {
      // The node has closed the connection, as it may.
    }
    return this;
  }

  /** Reads until one of the texts has come, and says whether that was before the end. */
  boolean awaitAny(String... texts) throws IOException {
    do {
      for (String text : texts) {
        if (heard.indexOf(text) >= 0) {
          return true;
        }
      }
    } while (readMore());
    return false;
  }

  /**
   * Closes this side, and returns all that the node has sent once it has closed too, or said that
   * it will.
   */
  String finish(String... farewells) throws IOException {
    try {
      socket.shutdownOutput();
    } catch (SocketException _) {
      // It was reset.
    }
    awaitAny(farewells);
    return heard.toString();
  }

  private void answerChallenges() throws IOException {
    for (int at;
        (at = heard.indexOf(CHALLENGE, answeredUpTo)) >= 0 && at + 10 <= heard.length(); ) {
      answeredUpTo = at + 10;
      send(bytes(PONG + heard.substring(at + 2, answeredUpTo)));
    }
  }

  private boolean readMore() throws IOException {
    try {
      int count = socket.getInputStream().read(buffer);
      heard.append(new String(buffer, 0, Math.max(0, count), ISO_8859_1));
      answerChallenges();
      return count >= 0;
    } catch (SocketException _) {
      return false;
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
