package dev.troupe.cluster.transport;

import dev.troupe.cluster.view.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** A TCP proxy that can reset its connections, and hold or throttle their bytes. */
final class Relay implements AutoCloseable {
  private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final Queue<Socket> sockets = new ConcurrentLinkedQueue<>();
  private volatile @Nullable Address target;
  private volatile boolean holding;
  private volatile long nanosPerByte;

  Relay() throws IOException {}

  Address address() {
    return new Address("127.0.0.1", server.getLocalPort());
  }

  void forwardTo(Address address) {
    target = address;
    Thread.ofPlatform().daemon().start(this::accept);
  }

  void hold(boolean hold) {
    holding = hold;
  }

  void throttle(long bytesPerSecond) {
    nanosPerByte = 1_000_000_000 / bytesPerSecond;
  }

  void reset() {
    for (Socket socket = sockets.poll(); socket != null; socket = sockets.poll()) {
      try (Socket closing = socket) {
        closing.setSoLinger(true, 0);
      } catch (IOException _) {
        // It was closed already.
      }
    }
  }

  private void accept() {
    while (!server.isClosed()) {
      try {
        Socket near = server.accept();
        sockets.add(near);
        Socket far = new Socket(Objects.requireNonNull(target).host(), target.port());
        sockets.add(far);
        Thread.ofPlatform().daemon().start(() -> pump(near, far));
        Thread.ofPlatform().daemon().start(() -> pump(far, near));
      } catch (IOException _) {
        // The relay or its target has closed.
      }
    }
  }

  private void pump(Socket from, Socket to) {
    byte[] buffer = new byte[8 << 10];
    try (from;
        to) {
      to.setTcpNoDelay(true);
      for (int count; (count = from.getInputStream().read(buffer)) > 0; ) {
        LockSupport.parkNanos(count * nanosPerByte);
        while (holding) {
          LockSupport.parkNanos(1_000_000);
        }
        to.getOutputStream().write(buffer, 0, count);
      }
    } catch (IOException _) {
      // Closing both passes the break on.
    }
  }

  @Override
  public void close() throws IOException {
    holding = false;
    server.close();
    reset();
  }
}
