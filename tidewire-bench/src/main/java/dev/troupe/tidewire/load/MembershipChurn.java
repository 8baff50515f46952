package dev.troupe.tidewire.load;

import dev.troupe.tidewire.ledger.Entry.Answer;
import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.random.RandomGenerator;

/**
 * Random members leave their rooms, and join them again about two seconds later. So sizes and rates
 * stay those of the workload however long it runs, and at the end some are out for the audit to
 * see. Users who have gone to other nodes stay in or out, and those who are here keep up the rate.
 */
final class MembershipChurn {
  private static final int DRAWS = 32;

  private final Crowd crowd;
  private final Posters posters;
  private final RandomGenerator random;
  private final double pool;

  /** Memberships that are out, with no request under way. Each is here at most once. */
  private final Queue<Integer> away = new LinkedBlockingQueue<>();

  MembershipChurn(Crowd crowd, Posters posters, double rate, RandomGenerator random) {
    this.crowd = crowd;
    this.posters = posters;
    this.random = random;
    this.pool = Math.min(rate, posters.share().size() / 10.0);
  }

  /** One join or one leave. */
  void step() {
    while (away.peek() instanceof Integer next && hasGone(next)) {
      away.remove();
    }
    if (away.size() > pool) {
      change(away.remove(), true);
    } else if (posters.share().size() > 0) {
      int membership = random.nextInt(posters.share().size());
      for (int draw = 1; draw < DRAWS && hasGone(membership); draw++) {
        membership = random.nextInt(posters.share().size());
      }
      if (!posters.isOut(membership)) {
        change(membership, false);
      }
    }
  }

  private boolean hasGone(int membership) {
    return crowd.wayTo(posters.share().user(membership), 0) != null;
  }

  private void change(int membership, boolean join) {
    posters.setOut(membership, true);
    Recorder member = crowd.sessionOf(posters.share().user(membership), random);
    if (member == null) {
      settle(membership, join, Answer.UNAVAILABLE);
    } else {
      crowd
          .requests()
          .change(member, posters.share().room(membership), join)
          .thenAccept(answer -> settle(membership, join, answer));
    }
  }

  private void settle(int membership, boolean join, Answer answer) {
    if (join ? answer == Answer.ACCEPTED : answer.isRefusal()) {
      posters.setOut(membership, false);
    } else {
      away.add(membership);
    }
  }
}
