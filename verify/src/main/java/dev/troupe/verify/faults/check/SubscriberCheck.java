package dev.troupe.verify.faults.check;

import static dev.troupe.verify.faults.history.RunClock.SECOND;

import dev.troupe.process.Reason;
import dev.troupe.topics.Position;
import dev.troupe.topics.Retention;
import dev.troupe.verify.faults.check.Publications.Publication;
import dev.troupe.verify.faults.history.Entry;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.History;
import dev.troupe.verify.faults.history.Life;
import dev.troupe.verify.faults.history.Span;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One subscriber of a topic gets its posts once and in order, with a gap before every hole. A gap
 * has a cause, and skips nothing that is retained. While the cluster is whole, the subscriber is
 * never 5 s behind; and it hears within 5 s that the owner is out of its reach.
 */
final class SubscriberCheck {
  /** It stands for {@code NORMAL}: a subscriber stops while a cut hides its forwarder. */
  private static final String STOPPED_WITH_A_SEND_WAITING = Reason.SENDS_DROPPED.toString();

  private static final long WITHIN = 5 * SECOND;
  private static final long RETAINED_FOR = Retention.DEFAULT.age().toSeconds() * SECOND - SECOND;

  private final Verdict verdict;
  private final History history;
  private final Circumstances circumstances;
  private final Weather weather;
  private final Losses losses;
  private final Publications publications;
  private final List<Entry<Fact.Subscription>> entries;
  private final Fact.Subscribing subscription;
  private final Life life;
  private final @Nullable Position limit;
  private final Map<Long, Long> highestOffsetHad = new HashMap<>();
  private @Nullable Position position;
  private boolean forged;
  private boolean live;
  private boolean hasBeenLive;
  private long notLiveSince;
  private long nextLookAt;
  private Entry<Fact.Subscription> last;

  /** The first of the entries is the {@link Fact.Subscribing}. */
  SubscriberCheck(
      Verdict verdict,
      History history,
      Circumstances circumstances,
      Weather weather,
      Losses losses,
      Publications publications,
      List<Entry<Fact.Subscription>> entries) {
    this.verdict = verdict;
    this.history = history;
    this.circumstances = circumstances;
    this.weather = weather;
    this.losses = losses;
    this.publications = publications;
    this.entries = entries;
    last = entries.getFirst();
    subscription = (Fact.Subscribing) last.fact();
    life = last.life();
    position = parse(subscription.after());
    limit = parse(subscription.limit());
    forged = subscription.forged();
    notLiveSince = last.time();
    nextLookAt = last.time() + WITHIN;
  }

  void check() {
    for (Entry<Fact.Subscription> entry : entries.subList(1, entries.size())) {
      checkSilenceUntil(entry.time());
      switch (entry.fact()) {
        case Fact.Told told -> onEvent(told, entry);
        case Fact.Unsubscribed(_, String reason) -> {
          verdict.demand(
              reason.equals("NORMAL")
                  || (reason.equals(STOPPED_WITH_A_SEND_WAITING)
                      && subscription.way().equals("forwarded"))
                  || reason.equals("SHUTDOWN")
                  || life.ended() - entry.time() < WITHIN,
              "a subscriber died",
              entries.getFirst(),
              entry);
          return;
        }
        case Fact.Subscribing _ ->
            throw new IllegalArgumentException("two subscribers have one id: " + entry);
      }
      last = entry;
    }
    checkSilenceUntil(life.ended());
  }

  private void onEvent(Fact.Told told, Entry<?> entry) {
    Position at = parse(told.position());
    if (at == null) {
      verdict.count("suspensions");
      leaveLive(entry);
      return;
    }
    switch (told.event()) {
      case "Published" -> onPublished(at, told.post(), entry);
      case "Live" -> {
        demand(
            !forged && (position == null || position.equals(at)),
            "a subscriber's position changed without a gap",
            entry);
        live = true;
        hasBeenLive = true;
      }
      default -> onGap(at, told.event(), entry);
    }
    position = at;
  }

  private void onPublished(Position at, long post, Entry<?> entry) {
    verdict.count(live ? "delivered live" : "delivered in a replay");
    boolean isNext =
        position != null
            && !forged
            && at.equals(new Position(position.epoch(), position.offset() + 1));
    demand(isNext, "a post came after a hole without a gap, or again", entry);
    Long had = highestOffsetHad.put(at.epoch(), at.offset());
    demand(had == null || had < at.offset(), "a post came twice, or out of order", entry);
    Publication publication = publications.of(post);
    demand(
        publication != null && publication.topic().equals(subscription.topic()),
        "a post came from another topic",
        entry);
    demand(
        limit == null || limit.epoch() != at.epoch() || limit.offset() < at.offset(),
        "a post came from before the subscriber's limit",
        entry);
  }

  private void onGap(Position to, String cause, Entry<?> entry) {
    verdict.count("gaps " + cause);
    demand(forged || hasACause(to, cause, entry.time()), "a gap had no cause", entry);
    Publication skipped = publications.at(to);
    if (skipped != null && !to.equals(limit)) {
      var since = new Span(skipped.request().time(), entry.time());
      demand(
          since.length() > RETAINED_FOR || losses.mayHaveHappenedIn(since),
          "a gap skipped a post that was retained",
          entry);
    }
    forged = false;
    leaveLive(entry);
  }

  private boolean hasACause(Position to, String cause, long time) {
    if (position == null) {
      return false;
    }
    if (position.epoch() == to.epoch()) {
      return cause.equals("EVICTED") && to.offset() > position.offset();
    }
    var since = new Span(publications.lastKnownAliveAt(position.epoch()), time);
    return cause.equals("NEW_EPOCH")
        && (losses.mayHaveHappenedIn(since) || (!hasBeenLive && since.length() > RETAINED_FOR));
  }

  private void leaveLive(Entry<?> entry) {
    notLiveSince = live ? entry.time() : notLiveSince;
    live = false;
  }

  /** Nothing has come between the last entry and {@code time}. */
  private void checkSilenceUntil(long time) {
    for (; nextLookAt < time; nextLookAt += SECOND) {
      var calm = new Span(nextLookAt - WITHIN - Circumstances.AFTERMATH, nextLookAt);
      if (!subscription.way().equals("slow")
          && weather.isWhole(calm)
          && weather.stalled(calm) <= Circumstances.HARMLESS_STALL) {
        checkItKeepsUp(nextLookAt);
      }
    }
    if (live && subscription.way().equals("direct") && last.fact() instanceof Fact.Told told) {
      Entry<Fact.Publishing> published = publications.byEntity(told.post());
      if (published != null && published.life() != life && time - last.time() > SECOND) {
        checkItIsSuspended(published, time);
      }
    }
  }

  private void checkItKeepsUp(long time) {
    verdict.count("looks at a subscriber in the calm");
    verdict.demand(
        live || time - notLiveSince <= WITHIN,
        "a subscriber was not live for 5 s in the calm",
        entries.getFirst(),
        last,
        "at " + time / 1e6);
    Publication due = publications.newestAt(subscription.topic(), time - WITHIN);
    if (live && due != null && position != null) {
      verdict.demand(
          publications.order().compare(position, due.position()) >= 0,
          "a live subscriber lacked a post for 5 s in the calm",
          entries.getFirst(),
          last,
          due.evidence());
    }
  }

  /** The entity that published its last post owns the topic, until it stops. */
  private void checkItIsSuspended(Entry<Fact.Publishing> published, long silentUntil) {
    Life owner = published.life();
    boolean hasMoved =
        history
            .during(new Span(published.time(), silentUntil), Fact.StoppedPublishing.class)
            .anyMatch(
                stop -> stop.life() == owner && stop.fact().topic().equals(subscription.topic()));
    if (hasMoved) {
      return;
    }
    Stream.of(
            circumstances.cutsBetween(owner, life),
            owner.stalls().stream(),
            Stream.of(new Span(owner.ended(), Long.MAX_VALUE)))
        .flatMap(spans -> spans)
        .filter(
            outOfReach ->
                outOfReach.length() > WITHIN
                    && outOfReach.meets(new Span(last.time(), silentUntil)))
        .forEach(
            outOfReach -> {
              verdict.count("waits for a suspension");
              long deadline =
                  life.after(Math.max(outOfReach.from(), last.time()), WITHIN)
                      + circumstances.clockError();
              verdict.demand(
                  Math.min(silentUntil, outOfReach.to()) <= deadline,
                  "a subscriber was not suspended within 5 s",
                  entries.getFirst(),
                  last,
                  "out of reach from " + outOfReach.from() / 1e6);
            });
  }

  private void demand(boolean fine, String violation, Entry<?> entry) {
    verdict.demand(fine, violation, entries.getFirst(), last, entry);
  }

  private static @Nullable Position parse(String text) {
    return text.isEmpty() ? null : Position.parse(text);
  }
}
