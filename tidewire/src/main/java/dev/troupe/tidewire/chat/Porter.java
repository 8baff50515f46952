package dev.troupe.tidewire.chat;

import dev.troupe.cluster.Cluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Outcome;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.tidewire.chat.UserMessage.Excuse;
import dev.troupe.tidewire.chat.UserMessage.Invite;
import java.time.Duration;

/**
 * Invites {@link Strays} to this node. A user apart from its sessions costs a frame for each post
 * that it gets, and after a fault that is true of all users of the nodes that it hit. It is never
 * urgent, so this goes slowly, and only while the cluster is whole and this node has time.
 */
final class Porter implements Behavior<Porter.Round> {
  /** Long enough for a recovery to end, and for a client that only looks in to leave. */
  static final Duration REST = Duration.ofSeconds(15);

  private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(20);
  private static final Duration BETWEEN_IDLE_ROUNDS = Duration.ofSeconds(1);
  private static final int PER_ROUND = 10;
  private static final int AT_ONCE = 32;

  record Round() {}

  private final Cluster cluster;
  private final Admission admission;
  private final Strays strays;
  private int moving;

  Porter(Cluster cluster, Admission admission, Strays strays) {
    this.cluster = cluster;
    this.admission = admission;
    this.strays = strays;
  }

  @Override
  public void onStart(Context<Round> self) {
    self.sendAfter(BETWEEN_IDLE_ROUNDS, new Round());
  }

  @Override
  public void onMessage(Context<Round> self, Round round) {
    long now = self.processes().nanoTime();
    if (!isWhole() || admission.isStrained(now)) {
      strays.onTrouble(now);
    }
    int most = Math.min(AT_ONCE, moving + PER_ROUND);
    for (Pid<UserMessage> user; moving < most && (user = strays.takeDue(now)) != null; ) {
      invite(self, user);
    }
    self.sendAfter(moving > 0 ? BETWEEN_ROUNDS : BETWEEN_IDLE_ROUNDS, round);
  }

  private boolean isWhole() {
    return cluster.view().stream()
        .anyMatch(view -> cluster.reachable().size() + 1 >= view.members().size());
  }

  private void invite(Context<Round> self, Pid<UserMessage> user) {
    moving++;
    self.<UserMessage, Excuse>ask(
        user,
        Invite::new,
        Chat.PATIENCE,
        outcome -> {
          moving--;
          long now = self.processes().nanoTime();
          switch (outcome) {
            case Outcome.Replied<Excuse>(var excuse) when excuse == Excuse.BUSY ->
                strays.add(user, now);
            case Outcome.Failed<Excuse>(var reason)
                when !reason.isOrderly() && reason != Reason.NO_PROCESS ->
                strays.onTrouble(now);
            default -> {}
          }
        });
  }
}
