package dev.troupe.names;

import dev.troupe.cluster.Cluster;
import dev.troupe.process.CallFailedException;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Processes;
import dev.troupe.process.Reason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves kept processes to this node, where their traffic is. One that runs apart from those it
 * talks to costs a frame for each message, and after a fault that is true of very many. Mending it
 * is never urgent, so this goes slowly, and only while all members are in reach and the node has
 * time. Thread-safe.
 *
 * {@snippet :
 * var colocator = new Colocator<>(node, node.cluster(), users, BelongsHere::new, rest, () -> false);
 * colocator.invite("ada");   // in a session that has found its user on another node
 * }
 */
public final class Colocator<M> {
  private static final Logger LOG = LoggerFactory.getLogger(Colocator.class);
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(20);
  private static final Duration BETWEEN_IDLE_ROUNDS = Duration.ofSeconds(1);
  private static final int PER_ROUND = 16;
  private static final int MOST_INVITED = 1_000_000;

  private record Round() {}

  private final Processes processes;
  private final Cluster cluster;
  private final KeepAlive<M> kind;
  private final Function<Pid<Boolean>, M> question;
  private final long rest;
  private final BooleanSupplier isBusy;

  /** By id, oldest first. After a heal all invite at once, which is more than a mailbox holds. */
  private final SequencedMap<String, Long> due = new LinkedHashMap<>();

  private long restUntil;

  /**
   * Starts to move the processes of one kind that are {@linkplain #invite invited}.
   *
   * @param question asks a process, just before its move, whether it belongs on the asker's node.
   *     One with traffic on several nodes says no, so that it does not go back and forth.
   * @param rest how long an invitation must have stood, with no trouble in that time
   * @param isBusy whether this node is overloaded
   */
  public Colocator(
      Processes processes,
      Cluster cluster,
      KeepAlive<M> kind,
      Function<Pid<Boolean>, M> question,
      Duration rest,
      BooleanSupplier isBusy) {
    this.processes = processes;
    this.cluster = cluster;
    this.kind = kind;
    this.question = question;
    this.rest = rest.toNanos();
    this.isBusy = isBusy;
    restUntil = processes.nanoTime();
    processes.<Round>spawn(this::onRound).send(new Round());
  }

  /**
   * Has a process moved here in time, if it runs then. Beyond a million that wait, invitations are
   * dropped.
   *
   * @throws IllegalArgumentException if no kept process can have this id
   */
  public synchronized void invite(String id) {
    var _ = kind.get(id); // So that it fails here, and not in a round.
    if (due.size() < MOST_INVITED) {
      due.putIfAbsent(id, processes.nanoTime() + rest);
    }
  }

  /**
   * Moves a process here at once, if it runs and agrees. The result is that of {@link Kept#moveTo}.
   */
  public CompletableFuture<Boolean> moveHere(String id) {
    Kept<M> process = kind.get(id);
    return process
        .whereIs()
        .thenCompose(pid -> pid.map(this::ask).orElse(CompletableFuture.completedFuture(false)))
        .thenCompose(
            agrees ->
                agrees
                    ? process.moveTo(processes.id().name())
                    : CompletableFuture.completedFuture(false));
  }

  /** By pid, since a question by name would start a process that has been stopped. */
  private CompletableFuture<Boolean> ask(Pid<M> process) {
    return process
        .ask(question, PATIENCE)
        .exceptionallyCompose(
            failure ->
                failure instanceof CallFailedException call
                        && (call.reason() == Reason.NO_PROCESS || call.reason().isOrderly())
                    ? CompletableFuture.completedFuture(false)
                    : CompletableFuture.failedFuture(failure));
  }

  private void onRound(Context<Round> self, Round round) {
    if (!reachesAll() || mayBeBusy()) {
      onTrouble();
    }
    var moves = takeDue().stream().map(this::moveHere).toArray(CompletableFuture<?>[]::new);
    self.onComplete(
        CompletableFuture.allOf(moves),
        _ -> self.sendAfter(moves.length > 0 ? BETWEEN_ROUNDS : BETWEEN_IDLE_ROUNDS, round),
        _ -> {
          onTrouble();
          self.sendAfter(BETWEEN_IDLE_ROUNDS, round);
        });
  }

  /** Nobody would restart the process of the rounds if the application's test ended it. */
  private boolean mayBeBusy() {
    try {
      return isBusy.getAsBoolean();
    } catch (RuntimeException failure) {
      LOG.warn(
          "Could not tell whether this node is busy, so no {} is moved here now",
          kind.kind(),
          failure);
      return true;
    }
  }

  private boolean reachesAll() {
    return cluster.view().stream()
        .anyMatch(view -> cluster.reachable().size() + 1 >= view.members().size());
  }

  private synchronized void onTrouble() {
    restUntil = processes.nanoTime() + rest;
  }

  private synchronized List<String> takeDue() {
    long now = processes.nanoTime();
    var taken = new ArrayList<String>();
    while (taken.size() < PER_ROUND
        && now - restUntil >= 0
        && !due.isEmpty()
        && now - due.firstEntry().getValue() >= 0) {
      taken.add(due.pollFirstEntry().getKey());
    }
    return taken;
  }
}
