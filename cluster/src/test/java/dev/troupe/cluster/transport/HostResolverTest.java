package dev.troupe.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.view.Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class HostResolverTest {
  private static final int HOSTS = 100;

  private final BlockingQueue<Runnable> network = new LinkedBlockingQueue<>();
  private final AtomicInteger threadsMade = new AtomicInteger();
  private final AtomicInteger begun = new AtomicInteger();
  private final CompletableFuture<Boolean> allHaveBegun = new CompletableFuture<>();

  /** C3156. No look-up ends until all have begun, so none may wait for another. */
  @Test
  void theCallerStartsAtMostOneThreadForAHundredLookUps() throws InterruptedException {
    Thread caller = Thread.currentThread();
    var counter =
        new InheritableThreadLocal<Boolean>() {
          @Override
          protected Boolean childValue(Boolean parents) {
            threadsMade.addAndGet(Thread.currentThread().equals(caller) ? 1 : 0);
            return parents;
          }
        };
    counter.set(true);
    var resolver = new HostResolver(this::lookUp, network::add, (_, _) -> {});
    var found = new ArrayList<InetSocketAddress>();

    for (int host = 0; host < HOSTS; host++) {
      resolver.resolve(Address.parse("host" + host + ":7400"), found::add);
    }
    counter.remove();
    while (found.size() < HOSTS) {
      network.take().run();
    }

    assertThat(threadsMade).hasValueLessThanOrEqualTo(1);
  }

  private InetAddress[] lookUp(String host) {
    if (begun.incrementAndGet() == HOSTS) {
      allHaveBegun.complete(true);
    }
    allHaveBegun.join();
    return new InetAddress[] {InetAddress.getLoopbackAddress()};
  }
}
