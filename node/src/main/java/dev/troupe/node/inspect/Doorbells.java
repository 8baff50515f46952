package dev.troupe.node.inspect;

import dev.troupe.cluster.view.Member;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.util.Collection;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Tells a silent member that is running from one that may be gone. A node accepts connections
 * although it is paused, runs another release or has a certificate that is refused.
 */
final class Doorbells {
  private static final int PATIENCE_MILLIS = 500;

  private Doorbells() {}

  /**
   * The names of those whose addresses accept a connection. It blocks for half a second at most.
   */
  static Set<String> answered(Collection<Member> silent) {
    var rung = silent.stream().collect(Collectors.toMap(Member::name, Doorbells::ring));
    var answered = new TreeSet<>(rung.keySet());
    answered.removeIf(name -> !Objects.requireNonNull(rung.get(name)).join());
    return answered;
  }

  private static CompletableFuture<Boolean> ring(Member member) {
    return CompletableFuture.supplyAsync(() -> accepts(member), Thread.ofPlatform().daemon()::start)
        .completeOnTimeout(false, PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
  }

  private static boolean accepts(Member member) {
    try (var socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(
          new InetSocketAddress(member.address().host(), member.address().port()), PATIENCE_MILLIS);
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
