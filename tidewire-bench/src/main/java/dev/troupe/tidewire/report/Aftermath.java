package dev.troupe.tidewire.report;

import dev.troupe.tidewire.audit.Findings;
import dev.troupe.tidewire.witness.Latencies;
import dev.troupe.tidewire.witness.Latencies.Series;
import dev.troupe.tidewire.workload.Event;
import dev.troupe.tidewire.workload.Impact;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * How a run went on after one fault: until its end, or until a later fault begins when this one is
 * no longer felt. Faults that overlap therefore share their aftermath. A figure is null if there is
 * nothing to take it from.
 */
record Aftermath(Run run, Event fault) {
  private static final double JOINS_SETTLE_WITHIN = 10;
  private static final double POSTS_SETTLE_WITHIN = 15;

  /**
   * The seconds from the fault's start until the bystanders' p99 is back for good, which is within
   * 10 ms or within twice the calm p99. It is null if that never happens.
   */
  @Nullable Double bystandersBack() {
    return backAfter(fault.at(), _ -> true);
  }

  /** The same from its end, until no post is set back either. */
  @Nullable Double calmAfterItsEnd() {
    return backAfter(fault.until(), second -> second.setbacks() == 0);
  }

  private @Nullable Double backAfter(double from, Predicate<Totals> isAlsoCalm) {
    Double calm = Totals.millisOrNull(run.calm.latency(Totals.BYSTANDERS), 99);
    double limit = Math.max(Run.CAPACITY_P99_MILLIS, calm == null ? 0 : 2 * calm);
    int back = end();
    while (back > (int) from
        && isAlsoCalm.test(run.bySecond.getOrDefault(back - 1, new Totals()))
        && p99(IntStream.of(back - 1), Totals.BYSTANDERS) instanceof Double millis
        && millis <= limit) {
      back--;
    }
    return back == end() ? null : Math.max(0, back - from);
  }

  /** The p99 of joins and leaves, but for the 10 s after the start of each fault. */
  @Nullable Double writeP99() {
    return p99(secondsAfter(JOINS_SETTLE_WITHIN), EnumSet.of(Series.WRITE));
  }

  /**
   * The share of the bystanders' posts that were accepted, in the worst second but for the 15 after
   * the start of each fault. A post belongs to the second in which it was due.
   */
  @Nullable Double leastAcceptedShare() {
    return secondsAfter(POSTS_SETTLE_WITHIN)
        .mapToObj(run.findings::bystandersPosts)
        .filter(posts -> posts.made() > 0)
        .map(Findings.Posts::acceptedShare)
        .min(Double::compare)
        .orElse(null);
  }

  /** The whole seconds before which no fault has begun for so long. */
  private IntStream secondsAfter(double grace) {
    return IntStream.range((int) fault.at(), end())
        .filter(
            second ->
                faults().stream()
                    .noneMatch(it -> second + 1 > it.at() && second < it.at() + grace));
  }

  private int end() {
    return (int)
        faults().stream()
            .mapToDouble(Event::at)
            .filter(at -> at >= Impact.feltUntil(fault))
            .min()
            .orElse(run.workload.duration());
  }

  private List<Event.Fault> faults() {
    return run.workload.events(Event.Fault.class);
  }

  private @Nullable Double p99(IntStream seconds, Set<Series> series) {
    Histogram sum = Latencies.histogram();
    seconds.forEach(
        second -> sum.add(run.bySecond.getOrDefault(second, new Totals()).latency(series)));
    return Totals.millisOrNull(sum, 99);
  }
}
