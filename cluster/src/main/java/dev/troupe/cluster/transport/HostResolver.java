package dev.troupe.cluster.transport;

import dev.troupe.cluster.view.Address;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Looks up hosts without holding up the network's thread, which calls it and is called back. */
final class HostResolver {
  /** Asks DNS, and may block. */
  interface Lookup {
    InetAddress[] all(String host) throws UnknownHostException;
  }

  private static final long IDLE_SECONDS = 5;

  /** Not virtual threads: a look-up blocks in native code, and would take a carrier with it. */
  private static final Executor LOOK_UPS = pool(Integer.MAX_VALUE, new SynchronousQueue<>());

  /** To start a thread is to wait until it has had a core, and a cut has a hundred dialed. */
  private static final Executor STARTER = pool(1, new LinkedBlockingQueue<>());

  private final Lookup lookup;
  private final Executor networkThread;
  private final BiConsumer<String, String> complain;
  private final Set<Address> underWay = new HashSet<>();

  HostResolver(Lookup lookup, Executor networkThread, BiConsumer<String, String> complain) {
    this.lookup = lookup;
    this.networkThread = networkThread;
    this.complain = complain;
  }

  /** Calls back for each of the host's addresses, unless an earlier call is still waiting. */
  void resolve(Address address, Consumer<InetSocketAddress> found) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(address.host());
    if (literal != null) {
      found.accept(new InetSocketAddress(literal, address.port()));
    } else if (underWay.add(address)) {
      Runnable lookUp =
          () -> {
            List<InetAddress> hosts = lookUp(address.host());
            networkThread.execute(() -> finish(address, hosts, found));
          };
      STARTER.execute(() -> LOOK_UPS.execute(lookUp));
    }
  }

  private static Executor pool(int most, BlockingQueue<Runnable> queue) {
    ThreadFactory threads = Thread.ofPlatform().daemon().name("troupe-dns").factory();
    return new ThreadPoolExecutor(0, most, IDLE_SECONDS, TimeUnit.SECONDS, queue, threads);
  }

  private List<InetAddress> lookUp(String host) {
    try {
      return List.of(lookup.all(host));
    } catch (UnknownHostException | RuntimeException _) {
      return List.of();
    }
  }

  private void finish(Address address, List<InetAddress> hosts, Consumer<InetSocketAddress> found) {
    underWay.remove(address);
    if (hosts.isEmpty()) {
      complain.accept("Cannot dial " + address, "DNS has no address for " + address.host());
    }
    hosts.forEach(host -> found.accept(new InetSocketAddress(host, address.port())));
  }
}
