package dev.troupe.tidewire.chat.closure;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.troupe.cluster.Factory;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.CallFailedException;
import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import dev.troupe.tidewire.chat.ChatTiming;
import dev.troupe.tidewire.chat.presence.Disconnections;
import dev.troupe.tidewire.chat.presence.Disconnections.Silent;
import dev.troupe.tidewire.chat.presence.Disconnections.WhoIsSilent;
import dev.troupe.tidewire.conversation.ReadMarks;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Has every node close a user: end its connections, void its requests so far, and finish the writes
 * that those have begun. Thread-safe.
 *
 * <p>Invariant: a node does that only for a moment after it was told to stand by. So a request that
 * is held up on its way spares the connections of a later time.
 */
public final class Closers {
  private static final Factory<String, WhoIsSilent> CLOSER =
      new Factory<>("chat/close", String.class, WhoIsSilent.class);
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /** One node that stands by. */
  private interface Ready extends Function<List<String>, CompletableFuture<Silent>> {}

  /** Its answer names the nodes that may still have something of the user. */
  private final class Closer implements Behavior<WhoIsSilent> {
    private final String user;
    private final long since = node.nanoTime();

    Closer(String user) {
      this.user = user;
    }

    @Override
    public void onStart(Context<WhoIsSilent> self) {
      self.idleTimeout(ChatTiming.STANDS_BY_FOR);
    }

    @Override
    public void onMessage(Context<WhoIsSilent> self, WhoIsSilent request) {
      if (node.nanoTime() - since > ChatTiming.STANDS_BY_FOR.toNanos()) {
        self.stop();
        return;
      }
      disconnections.closeHere(user);
      CompletableFuture<Void> ended = closures.close(user);
      var marks = readMarks.unwrittenHere(user).entrySet();
      self.onComplete(
          ended,
          _ -> {
            var open = new TreeSet<>(disconnections.withClientsBeside(request.asked()));
            // A mark outlasts its answer if its write keeps failing.
            if (!Collections.disjoint(marks, readMarks.unwrittenHere(user).entrySet())) {
              open.add(node.id().name());
            }
            request.reply().send(new Silent(List.copyOf(open)));
            self.stop();
          });
    }

    @Override
    public void onIdle(Context<WhoIsSilent> self) {
      self.stop();
    }
  }

  private final Node node;
  private final Closures closures;
  private final Disconnections disconnections;
  private final ReadMarks readMarks;

  public Closers(Node node, Closures closures, Disconnections disconnections, ReadMarks readMarks) {
    this.node = node;
    this.closures = closures;
    this.disconnections = disconnections;
    this.readMarks = readMarks;
    node.cluster().define(CLOSER, Closer::new);
  }

  /**
   * Has the nodes in reach stand by, and gives what has them close the user. Its result fails
   * unless no node has anything left of the user from before.
   */
  public CompletableFuture<Supplier<CompletableFuture<?>>> prepare(String user) {
    var nodes = new HashMap<String, CompletableFuture<Ready>>();
    nodes.put(node.id().name(), standBy(node.id().name(), user));
    node.cluster().reachable().forEach(it -> nodes.put(it.name(), standBy(it.name(), user)));
    if (2 * nodes.size() <= node.cluster().view().map(it -> it.members().size()).orElse(0)) {
      return failedFuture(new TimeoutException("Most nodes are out of reach"));
    }
    return CompletableFuture.allOf(nodes.values().toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> () -> close(nodes));
  }

  private static CompletableFuture<?> close(Map<String, CompletableFuture<Ready>> nodes) {
    List<String> names = List.copyOf(nodes.keySet());
    return CompletableFuture.allOf(
        nodes.values().stream()
            .map(it -> it.resultNow().apply(names).thenCompose(Closers::unlessAnyIsOpen))
            .toArray(CompletableFuture<?>[]::new));
  }

  private static CompletableFuture<Silent> unlessAnyIsOpen(Silent open) {
    return open.nodes().isEmpty()
        ? completedFuture(open)
        : failedFuture(new TimeoutException("The user is not closed yet on " + open.nodes()));
  }

  private CompletableFuture<Ready> standBy(String name, String user) {
    return node.cluster()
        .launch(name, CLOSER, user, PATIENCE)
        .<Ready>thenApply(
            closer -> all -> closer.ask(reply -> new WhoIsSilent(all, reply), PATIENCE))
        .exceptionallyCompose(
            failure ->
                lacksTheFactory(failure)
                    ? completedFuture(_ -> disconnections.closeOn(name, user))
                    : failedFuture(failure));
  }

  /** A node of 0.1.0 does, and can only end the connections. */
  private static boolean lacksTheFactory(Throwable failure) {
    return failure.getCause() instanceof CallFailedException refusal
        && refusal.reason() instanceof Reason.Failed(var why)
        && why.contains(CLOSER.name());
  }
}
