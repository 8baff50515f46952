package dev.troupe.tidewire.chat.member;

import dev.troupe.node.Node;
import dev.troupe.tidewire.membership.Reachability;
import dev.troupe.tidewire.stays.Version;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * A new node's own first join. A JVM takes seconds to load and link the code of a join, and in a
 * new cluster that holds for every node on its way. On few cores a client's would run out of time.
 */
public final class Rehearsal {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private Rehearsal() {}

  /** Of its user and its room. No client can use such a name, so none meets them. */
  static String nameOn(Node node) {
    return "rehearsal\t" + node.id().name();
  }

  /**
   * Completes once the join has worked or been given up. A node that comes back makes none, nor
   * does one beside an absent member: they are needed at once, and one shard must not hold them up.
   */
  public static CompletableFuture<?> of(Enrolments enrolments) {
    if (!Reachability.absentFrom(enrolments.node()).isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    String name = nameOn(enrolments.node());
    var done = new CompletableFuture<Version>();
    var join =
        new Enrolment(
            enrolments, name, name, Enrolment.Kind.JOIN, new Enrolment.Sender.Waiting(), done);
    var _ =
        enrolments
            .memberships()
            .membersOf(name)
            .contains(name)
            .exceptionally(_ -> false)
            .thenApply(
                hasJoined ->
                    hasJoined ? done.complete(Version.NONE) : enrolments.node().spawn(join));
    return done.completeOnTimeout(Version.NONE, PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(_ -> Version.NONE);
  }
}
