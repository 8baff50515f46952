package dev.troupe.tidewire.chat.presence;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.troupe.cluster.Factory;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.TypeName;
import dev.troupe.state.Presence;
import dev.troupe.tidewire.chat.SessionMessage;
import dev.troupe.tidewire.membership.Fanout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Tells who is online. Presence names a dead node's sessions for some seconds more, so each one's
 * node must vouch for it. Thread-safe.
 *
 * <p>Invariant: a session is counted only if it was alive after the question was asked.
 */
public final class Witnesses {
  private static final Factory<Boolean, WhichLive> WITNESS =
      new Factory<>("chat/witness", Boolean.class, WhichLive.class);

  /**
   * The sessions of a node that takes longer count as gone, which costs a needless push at most.
   */
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  /** A count is no push, so it waits until a node that is not merely slow is out of reach. */
  private static final Duration FOR_A_COUNT = Duration.ofSeconds(5);

  /** A client that takes longer to answer a ping counts as gone too. */
  private static final Duration FOR_CLIENTS = Duration.ofSeconds(3);

  /**
   * Who has a session.
   *
   * @param answering completes within 5 s with those of whom a client has shown that it is there
   */
  public record Roll(Set<String> connected, CompletableFuture<Set<String>> answering) {}

  @TypeName("dev.troupe.tidewire.chat.Witnesses$Present")
  record Present(String user, Pid<SessionMessage> session) {}

  /** A node of version 0.1.0 asks no client. */
  @TypeName("dev.troupe.tidewire.chat.Witnesses$WhichLive")
  public record WhichLive(List<Present> sessions, Pid<Living> reply, boolean asksClients) {}

  /** A user for each session that lives. */
  @TypeName("dev.troupe.tidewire.chat.Witnesses$Living")
  public record Living(List<String> users) {}

  private record Witness(Function<Pid<SessionMessage>, CompletableFuture<Boolean>> challenge)
      implements Behavior<WhichLive> {
    @Override
    public void onStart(Context<WhichLive> self) {
      self.idleTimeout(FOR_A_COUNT);
    }

    @Override
    public void onMessage(Context<WhichLive> self, WhichLive question) {
      var here = self.processes();
      var living = new ConcurrentLinkedQueue<String>();
      var answers = new ArrayList<CompletableFuture<?>>();
      for (Present it : question.sessions()) {
        if (it.session().node().equals(here.id()) && here.isAlive(it.session())) {
          answers.add(
              (question.asksClients() ? challenge.apply(it.session()) : completedFuture(true))
                  .thenAccept(isThere -> living.addAll(isThere ? List.of(it.user()) : List.of())));
        }
      }
      self.idleTimeout(PATIENCE.plus(FOR_CLIENTS));
      self.onComplete(
          CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
              .orTimeout(FOR_CLIENTS.toMillis(), TimeUnit.MILLISECONDS)
              .handle((_, _) -> new Living(List.copyOf(living))),
          found -> {
            question.reply().send(found);
            self.stop();
          });
    }

    @Override
    public void onIdle(Context<WhichLive> self) {
      self.stop();
    }
  }

  private final Node node;

  /** {@code challenge} says whether the client of one of this node's sessions answers. */
  public Witnesses(Node node, Function<Pid<SessionMessage>, CompletableFuture<Boolean>> challenge) {
    this.node = node;
    node.cluster().define(WITNESS, _ -> new Witness(challenge));
  }

  /** How many sessions each of these users has, if any. It fails if a presence cannot be read. */
  public CompletableFuture<Map<String, Integer>> sessionsOf(Collection<String> users) {
    return presenceOfEach(users).thenCompose(present -> confirm(present, false, FOR_A_COUNT));
  }

  /** The same, but a connection may have broken unnoticed, so it pings their clients too. */
  public CompletableFuture<Roll> callRoll(Collection<String> users) {
    return presenceOfEach(users)
        .thenCompose(
            present -> {
              var answering = confirm(present, true, PATIENCE).thenApply(Map::keySet);
              return confirm(present, false, PATIENCE)
                  .thenApply(it -> new Roll(it.keySet(), answering));
            });
  }

  private CompletableFuture<Map<String, Map<Pid<?>, Boolean>>> presenceOfEach(
      Collection<String> users) {
    return Fanout.readEach(users, user -> presenceOf(user).read());
  }

  private CompletableFuture<Map<String, Integer>> confirm(
      Map<String, Map<Pid<?>, Boolean>> present, boolean asksClients, Duration forNodes) {
    var byNode = new HashMap<NodeId, List<Present>>();
    present.forEach(
        (user, sessions) -> {
          for (Pid<?> session : sessions.keySet()) {
            byNode
                .computeIfAbsent(session.node(), _ -> new ArrayList<>())
                .add(new Present(user, asSession(session)));
          }
        });
    var counts = new ConcurrentHashMap<String, Integer>();
    return CompletableFuture.allOf(
            byNode.entrySet().stream()
                .map(it -> ask(it.getKey(), List.copyOf(it.getValue()), asksClients, forNodes))
                .map(
                    answer ->
                        answer.thenAccept(
                            living ->
                                living
                                    .users()
                                    .forEach(user -> counts.merge(user, 1, Integer::sum))))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> Map.copyOf(counts));
  }

  private CompletableFuture<Living> ask(
      NodeId other, List<Present> sessions, boolean asksClients, Duration forNodes) {
    Duration patience = asksClients ? forNodes.plus(FOR_CLIENTS) : forNodes;
    return node.cluster()
        .launch(other.name(), WITNESS, true, forNodes)
        .thenCompose(
            witness ->
                witness.<Living>ask(reply -> new WhichLive(sessions, reply, asksClients), patience))
        .orTimeout(patience.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(_ -> new Living(List.of()));
  }

  public Presence<Boolean> presenceOf(String user) {
    return node.state().presence("online/" + user, Boolean.class);
  }

  @SuppressWarnings("unchecked") // Only sessions are made present.
  public static Pid<SessionMessage> asSession(Pid<?> present) {
    return (Pid<SessionMessage>) present;
  }
}
