package dev.troupe.tidewire.chat.presence;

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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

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

  @TypeName("dev.troupe.tidewire.chat.Witnesses$Present")
  record Present(String user, Pid<SessionMessage> session) {}

  @TypeName("dev.troupe.tidewire.chat.Witnesses$WhichLive")
  public record WhichLive(List<Present> sessions, Pid<Living> reply) {}

  /** A user for each session that lives. */
  @TypeName("dev.troupe.tidewire.chat.Witnesses$Living")
  public record Living(List<String> users) {}

  private record Witness() implements Behavior<WhichLive> {
    @Override
    public void onStart(Context<WhichLive> self) {
      self.idleTimeout(PATIENCE);
    }

    @Override
    public void onMessage(Context<WhichLive> self, WhichLive question) {
      var here = self.processes();
      List<String> living =
          question.sessions().stream()
              .filter(it -> it.session().node().equals(here.id()) && here.isAlive(it.session()))
              .map(Present::user)
              .toList();
      question.reply().send(new Living(living));
      self.stop();
    }

    @Override
    public void onIdle(Context<WhichLive> self) {
      self.stop();
    }
  }

  private final Node node;

  public Witnesses(Node node) {
    this.node = node;
    node.cluster().define(WITNESS, _ -> new Witness());
  }

  /** How many sessions each of these users has, if any. It fails if a presence cannot be read. */
  public CompletableFuture<Map<String, Integer>> sessionsOf(Collection<String> users) {
    return Fanout.readEach(users, user -> presenceOf(user).read()).thenCompose(this::confirm);
  }

  private CompletableFuture<Map<String, Integer>> confirm(
      Map<String, Map<Pid<?>, Boolean>> present) {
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
                .map(it -> ask(it.getKey(), List.copyOf(it.getValue())))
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

  private CompletableFuture<Living> ask(NodeId other, List<Present> sessions) {
    return node.cluster()
        .launch(other.name(), WITNESS, true, PATIENCE)
        .thenCompose(
            witness -> witness.<Living>ask(reply -> new WhichLive(sessions, reply), PATIENCE))
        .orTimeout(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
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
