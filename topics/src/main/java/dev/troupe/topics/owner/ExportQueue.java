package dev.troupe.topics.owner;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which topics go into an exporter's next batch. Not thread-safe.
 *
 * <p>A failed batch does not tell whose fault it was. So its topics are <em>doubted</em>, and tried
 * in ever smaller batches. One that fails alone is <em>stuck</em>: it rests, and is then tried only
 * with other stuck ones, in batches that take turns with the others'.
 *
 * <p>Invariant: a stuck topic shares no batch with one that is not.
 */
final class ExportQueue<T> {
  static final int MOST_TOPICS = 1024;

  private static final Duration FIRST_REST = Duration.ofMillis(100);
  private static final int MOST_DOUBLINGS = 6;

  /** Each hang costs all topics half a minute, so two are enough to single out the one at fault. */
  private static final int PARTS_AFTER_A_HANG = 32;

  /** Topics in turn. Its batches shrink by half at each failure, and double at each success. */
  private static final class Line<T> {
    final SequencedSet<T> topics = new LinkedHashSet<>();
    int most = MOST_TOPICS;

    /** Its batches do not grow until it is empty, since one of its topics hangs. */
    boolean isWary;
  }

  private final Line<T> due = new Line<>();
  private final Line<T> doubted = new Line<>();
  private final Line<T> rested = new Line<>();

  /** How often each stuck topic has failed alone since it last got on. */
  private final Map<T, Integer> stuck = new HashMap<>();

  private Line<T> last = due;

  /** The topic may have something to export. A stuck one has its turn once it has rested. */
  void add(T topic) {
    if (!stuck.containsKey(topic) && !doubted.topics.contains(topic)) {
      due.topics.add(topic);
    }
  }

  void remove(T topic) {
    List.of(due, doubted, rested).forEach(line -> line.topics.remove(topic));
    stuck.remove(topic);
  }

  boolean hasAnyBut(@Nullable T topic) {
    return Stream.of(due, doubted, rested)
        .anyMatch(line -> line.topics.size() > (line.topics.contains(topic) ? 1 : 0));
  }

  /** The next batch, which is empty if nothing is to be done. */
  List<T> take(int atMost) {
    Line<T> others = doubted.topics.isEmpty() ? due : doubted;
    boolean areStuckNext = !rested.topics.isEmpty() && (last != rested || others.topics.isEmpty());
    last = areStuckNext ? rested : others;
    var taken = new ArrayList<T>();
    while (!last.topics.isEmpty() && taken.size() < Math.min(atMost, last.most)) {
      taken.add(last.topics.removeFirst());
    }
    return taken;
  }

  /** A topic of the last batch was left out of it, and has the next turn. */
  void putBack(T topic) {
    due.topics.remove(topic);
    last.topics.addFirst(topic);
  }

  /** The last batch has been exported. */
  void onSuccess() {
    last.isWary &= !last.topics.isEmpty();
    last.most = last.isWary ? last.most : Math.min(2 * last.most, MOST_TOPICS);
  }

  /** The last batch has failed, and had these topics, which are several. */
  void onFailure(List<T> topics, boolean hasHung) {
    Line<T> line = last == rested ? rested : doubted;
    line.most = Math.max(1, topics.size() / (hasHung ? PARTS_AFTER_A_HANG : 2));
    line.isWary |= hasHung;
    for (T topic : topics.reversed()) {
      due.topics.remove(topic);
      line.topics.addFirst(topic);
    }
  }

  /** The topic has failed by itself. Returns after how long to call {@link #onRested}. */
  Duration onStuck(T topic) {
    due.topics.remove(topic);
    int failures = stuck.merge(topic, 1, Integer::sum);
    return FIRST_REST.multipliedBy(1L << Math.min(failures - 1, MOST_DOUBLINGS));
  }

  void onRested(T topic) {
    if (stuck.containsKey(topic)) {
      rested.topics.add(topic);
    }
  }

  /** The topic is stuck, but is to be tried again at once, with other messages. */
  void retry(T topic) {
    due.topics.remove(topic);
    stuck.put(topic, 0);
    rested.topics.add(topic);
  }

  /** The topic has nothing against it, and may have more to export. */
  void onCleared(T topic) {
    stuck.remove(topic);
    add(topic);
  }
}
