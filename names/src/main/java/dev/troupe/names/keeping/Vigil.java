package dev.troupe.names.keeping;

import dev.troupe.names.Kept;
import dev.troupe.names.site.Asker;
import dev.troupe.names.site.Site;
import dev.troupe.names.wire.Question;
import dev.troupe.process.time.Clock;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Looks after the senders that wait while a kept process ends, in a move, a stop, a passivation or
 * a crash. Their messages would expire, so their nodes are told every second to keep them, for as
 * long as the process may take to stop.
 *
 * <p>Nor may they wait too long for the last sends of a process that is dead, which can be for a
 * name that is out of reach. Those are then dropped, as in a {@link Shutdown}.
 */
final class Vigil {
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

  private final Ward ward;
  private final Site site;

  /** The sender that has waited longest, and since when. */
  private @Nullable Asker first;

  private long since;
  private boolean wasDead;

  Vigil(Ward ward) {
    this.ward = ward;
    site = ward.keeper.site;
  }

  void start() {
    ward.hasVigil = true;
    follow(ward.waitingSenders());
  }

  private void follow(List<Asker> senders) {
    if (!senders.getFirst().equals(first)) {
      first = senders.getFirst();
      since = site.now();
      wasDead = false;
    }
    site.after(BETWEEN_LOOKS, this::look);
  }

  private void look() {
    List<Asker> senders = ward.waitingSenders();
    if (senders.isEmpty() || !ward.isEnding()) {
      ward.hasVigil = false;
      return;
    }
    follow(senders);
    long waited = site.now() - since;
    if (waited - Shutdown.FOR_STOP_HOOK.toNanos() < Clock.nanos(ward.kind.options.stopTimeout())
        && ward.keeper.directory.holds(ward)) {
      var reprieve = new Question.Reprieve(ward.name());
      senders.stream().map(Asker::node).distinct().forEach(node -> site.tell(node, reprieve));
    }
    if (ward.worker() instanceof Worker last && !(ward.phase instanceof Departure)) {
      if (wasDead && waited >= Shutdown.LONGEST_WAIT) {
        last.evict(Kept.UNFINISHED);
      }
      wasDead = !last.isAlive();
    }
  }
}
