package dev.troupe.testkit.cluster;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;

/** A node that tells what the network does to its packets. Its argument is its address. */
final class Prober {
  private final AtomicInteger datagrams = new AtomicInteger();
  private final DatagramSocket udp;
  private final ServerSocket server = new ServerSocket();
  private Socket connection = new Socket();

  private Prober(InetSocketAddress own) throws IOException {
    udp = new DatagramSocket(own);
    server.bind(own);
    Thread.ofPlatform().daemon().start(this::countDatagrams);
  }

  /** Never ends by itself, so that only the cluster can be what ends it. */
  public static void main(String[] arguments) throws Exception {
    var prober = new Prober(address(arguments[0]));
    for (String line; (line = IO.readln()) != null; ) {
      try {
        IO.println(prober.obey(line.split(" ")));
      } catch (IOException failure) {
        IO.println(failure.getMessage());
      }
    }
    Thread.currentThread().join();
  }

  private Object obey(String[] words) throws IOException {
    switch (words[0]) {
      case "ping" -> udp.send(new DatagramPacket(new byte[1], 1, address(words[1])));
      case "count" -> {
        return datagrams.get();
      }
      case "connect" -> {
        connection = new Socket();
        connection.bind(new InetSocketAddress(server.getInetAddress(), 0));
        connection.connect(address(words[1]), 1_000);
      }
      case "accept" -> connection = server.accept();
      case "read" -> {
        connection.setSoTimeout(1_000);
        return connection.getInputStream().read();
      }
      case "adopt" -> {
        LocalNode child = LocalCluster.open(Path.of(words[1])).add();
        child.start(JavaCommand.of(Prober.class, child.address()));
        child.ask("count", LocalClusterTest.PATIENCE);
        child.pause();
        return child.jvm().pid();
      }
      default -> throw new IllegalArgumentException("cannot " + words[0]);
    }
    return "done";
  }

  private void countDatagrams() {
    try {
      while (true) {
        udp.receive(new DatagramPacket(new byte[1], 1));
        datagrams.incrementAndGet();
      }
    } catch (IOException failure) {
      throw new IllegalStateException(failure);
    }
  }

  private static InetSocketAddress address(String text) {
    String[] parts = text.split(":");
    return new InetSocketAddress(parts[0], Integer.parseInt(parts[1]));
  }
}
