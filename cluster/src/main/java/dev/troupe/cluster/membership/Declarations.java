package dev.troupe.cluster.membership;

import dev.troupe.cluster.view.View;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The nodes that an operator has told this node are gone for good, until they are removed. */
final class Declarations {
  private final Peers peers;
  private final Ledger ledger;
  private final Map<String, CompletableFuture<Void>> open = new TreeMap<>();

  Declarations(Peers peers, Ledger ledger) {
    this.peers = peers;
    this.ledger = ledger;
  }

  CompletableFuture<Void> declare(String name) {
    View view = ledger.known().view();
    if (!view.members().containsKey(name)) {
      return CompletableFuture.failedFuture(
          new IllegalArgumentException("'" + name + "' is not a member of view " + view.number()));
    }
    CompletableFuture<Void> removed = open.computeIfAbsent(name, _ -> new CompletableFuture<>());
    review();
    return removed;
  }

  List<String> names() {
    return List.copyOf(open.keySet());
  }

  /** Closes the declarations that have been carried out, or have proved wrong. */
  void review() {
    open.entrySet().removeIf(entry -> close(entry.getKey(), entry.getValue()));
  }

  private boolean close(String name, CompletableFuture<Void> removed) {
    View view = ledger.released().view();
    if (view.number() == ledger.known().number() && !view.members().containsKey(name)) {
      removed.complete(null);
    } else if (peers.reaches(name)) {
      removed.completeExceptionally(
          new IllegalStateException("'" + name + "' is running; drain it, or stop it first"));
    }
    return removed.isDone();
  }
}
