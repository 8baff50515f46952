package dev.troupe.verify.flood;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** Strangers who send without end and read nothing, so that whatever answers them piles up. */
final class DeafStrangers {
  private static final int BYTES_PER_WRITE = 64 << 10;
  private static final int TIMEOUT_MILLIS = 3_000;
  private static final long WRITE_GAP_NANOS = 10_000_000;
  private static final long REDIAL_GAP_NANOS = 100_000_000;

  private static final int WRITES_TO_FILL_A_SOCKET = 4_000;
  private static final String TOO_LARGE =
      "GET / HTTP/1.1\r\nContent-Length: 4097\r\n\r\n" + "x".repeat(4097);
  private static final String ODD = "GET / HTTP/1.1\r\nExpect: x\r\n\r\n";

  /** A server's library may answer each of these by itself, and then read on. */
  static final List<byte[]> REQUESTS =
      Stream.of(
              TOO_LARGE,
              "GET / HTTP/1.1\r\nContent-Length:1\r\n\r\nx",
              ODD,
              "GET / HTTP/1.1\r\nExpect:100-continue\r\nTransfer-Encoding:chunked\r\n\r\n0\r\n\r\n",
              "GET /ready HTTP/1.1\r\n\r\n")
          .map(request -> request.getBytes(US_ASCII))
          .toList();

  private final AtomicLong sentBytes = new AtomicLong();

  /** Starts one stranger for each port and each thing to say. It dials again when it is dropped. */
  void start(List<InetSocketAddress> ports, List<byte[]> sayings) {
    for (InetSocketAddress port : ports) {
      for (byte[] saying : sayings) {
        Thread.ofPlatform().daemon().start(() -> sendForEver(port, new byte[0], repeated(saying)));
      }
    }
  }

  /**
   * Starts one more for each port. A server that would hang up after its reply to the second
   * request cannot, since the replies to the first have filled the socket.
   */
  void startBehindUnreadReplies(List<InetSocketAddress> ports) {
    byte[] first = repeated(TOO_LARGE.getBytes(US_ASCII));
    byte[] second = repeated(ODD.getBytes(US_ASCII));
    ports.forEach(
        port -> Thread.ofPlatform().daemon().start(() -> sendForEver(port, first, second)));
  }

  long sentBytes() {
    return sentBytes.get();
  }

  private void sendForEver(InetSocketAddress port, byte[] opening, byte[] bytes) {
    while (true) {
      try (var socket = new Socket()) {
        socket.setReceiveBufferSize(1024);
        socket.connect(port, TIMEOUT_MILLIS);
        for (int write = 0; write < WRITES_TO_FILL_A_SOCKET; write++) {
          socket.getOutputStream().write(opening);
        }
        while (true) {
          socket.getOutputStream().write(bytes);
          sentBytes.addAndGet(bytes.length);
          LockSupport.parkNanos(WRITE_GAP_NANOS);
        }
      } catch (IOException _) {
        LockSupport.parkNanos(REDIAL_GAP_NANOS);
      }
    }
  }

  private static byte[] repeated(byte[] saying) {
    var bytes = new byte[BYTES_PER_WRITE / saying.length * saying.length];
    for (int at = 0; at < bytes.length; at += saying.length) {
      System.arraycopy(saying, 0, bytes, at, saying.length);
    }
    return bytes;
  }
}
