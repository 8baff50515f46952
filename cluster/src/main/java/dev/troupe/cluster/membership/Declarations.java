package dev.troupe.cluster.membership;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.view.View;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The nodes that an operator has told this node are gone for good, until they are removed. */
final class Declarations {
  private record Declaration(String name, long madeAt, CompletableFuture<Void> removed) {}

  private final Host<?> host;
  private final ConnectedPeers peers;
  private final Agreements agreements;
  private final Map<String, Declaration> open = new TreeMap<>();

  Declarations(Host<?> host, ConnectedPeers peers, Agreements agreements) {
    this.host = host;
    this.peers = peers;
    this.agreements = agreements;
  }

  CompletableFuture<Void> declare(String name) {
    View view = agreements.known().view();
    if (!isKnown(name, agreements.known())) {
      return CompletableFuture.failedFuture(
          new IllegalArgumentException("'" + name + "' is not a member of view " + view.number()));
    }
    return open.computeIfAbsent(
            name, _ -> new Declaration(name, host.nanoTime(), new CompletableFuture<>()))
        .removed();
  }

  /** Those to act on. A node in reach is never among them. */
  List<String> names() {
    return open.keySet().stream().filter(name -> !peers.reaches(name)).toList();
  }

  /** Closes the declarations that have been carried out, or have proved wrong. */
  void review() {
    open.values().removeIf(this::close);
  }

  private boolean close(Declaration declaration) {
    String name = declaration.name();
    CompletableFuture<Void> removed = declaration.removed();
    Agreement released = agreements.released();
    if (released.number() == agreements.known().number() && !isKnown(name, released)) {
      removed.complete(null);
    } else if (peers.reaches(name)
        && host.nanoTime() - declaration.madeAt() > MembershipTiming.DOUBT.toNanos()) {
      removed.completeExceptionally(
          new IllegalStateException("'" + name + "' is running; drain it, or stop it first"));
    }
    return removed.isDone();
  }

  /** Whether it is a member, or a removed node that has not handed over or still has a limit. */
  private static boolean isKnown(String name, Agreement agreement) {
    View view = agreement.view();
    return view.members().containsKey(name)
        || view.logs().limits().containsKey(name)
        || agreement.removed().stream().anyMatch(node -> Removals.isMeant(name, node, view));
  }
}
