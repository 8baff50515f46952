package dev.troupe.topics.simulation;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.topics.Event;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * What one topic of the {@link ExpiryScenario} must show, and what it must never show again.
 *
 * <p>A post may be missing only if, at some moment, it was beyond a limit that may have held then.
 * Limits and edits are numbered as the entity handles them.
 */
final class ExpiringTopic {
  /** The clocks are right, but known only to within a round trip. */
  private static final long SLACK_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long NO_FORM = Long.MAX_VALUE;

  /**
   * A post in one of its forms.
   *
   * @param form 0, or the number of its edit
   * @param count what the entity has saved together with the post
   */
  record Text(long post, long form, long count) {
    static Text of(String text) {
      String[] parts = text.split("[<:>]");
      return new Text(Long.parseLong(parts[1]), Long.parseLong(parts[2]), Long.parseLong(parts[3]));
    }

    static String beginningOf(long post) {
      return "<" + post + ":";
    }

    String written() {
      return beginningOf(post) + form + ":" + count + ">";
    }
  }

  /** One that was accepted. */
  static final class Post {
    final long id;
    final long offset;
    private final long sentAt;
    private boolean mayBeWithdrawn;

    /** Earlier forms are gone for good. */
    private long leastForm;

    Post(long id, long offset, long sentAt) {
      this.id = id;
      this.offset = offset;
      this.sentAt = sentAt;
    }

    void onWithdrawing() {
      mayBeWithdrawn = true;
    }

    void onEdited(long form) {
      leastForm = Math.max(leastForm, form);
    }

    void onErased() {
      leastForm = NO_FORM;
    }
  }

  final String id;
  final List<Post> posts = new ArrayList<>();
  private final Simulation simulation;

  /** The ages that may hold, by their numbers. Each may stand for that of the kind. */
  private final NavigableMap<Long, Supplier<Duration>> ages = new TreeMap<>();

  /** What was sent by then may have expired. */
  private long expiredBy = Long.MIN_VALUE;

  ExpiringTopic(Simulation simulation, String id, Supplier<Duration> ofKind) {
    this.simulation = simulation;
    this.id = id;
    ages.put(0L, ofKind);
  }

  void onLimitHandled(long number, Supplier<Duration> age) {
    ages.put(number, age);
  }

  void onLimitAccepted(long number) {
    noteExpiry();
    ages.headMap(number, false).clear();
  }

  /** Gives what takes it back to now: later posts, edits, erasures and limits count no more. */
  Runnable backUp() {
    List<Post> kept = List.copyOf(posts);
    List<Long> forms = kept.stream().map(it -> it.leastForm).toList();
    var limits = new TreeMap<>(ages);
    return () -> {
      noteExpiry();
      posts.retainAll(kept);
      for (int i = 0; i < kept.size(); i++) {
        kept.get(i).leastForm = forms.get(i);
      }
      ages.clear();
      ages.putAll(limits);
    };
  }

  /** Before any age rises. */
  void noteExpiry() {
    for (Supplier<Duration> age : ages.values()) {
      expiredBy = Math.max(expiredBy, simulation.now() - age.get().toNanos() + SLACK_NANOS);
    }
  }

  /** Those of these that no disk may have deleted. */
  List<Post> owed(List<Post> among) {
    noteExpiry();
    return among.stream().filter(it -> it.sentAt > expiredBy && !it.mayBeWithdrawn).toList();
  }

  /**
   * Gives the check of a read of all that begins now.
   *
   * @param isOfAnErasure whether what it does not find must never come back
   */
  Consumer<List<Event.Published<String>>> beginRead(String reader, boolean isOfAnErasure) {
    List<Post> before = List.copyOf(posts);
    List<Long> leastForms = before.stream().map(it -> it.leastForm).toList();
    return events -> {
      Map<Long, Text> shown = textsIn(events);
      for (Post post : owed(before)) {
        check(
            shown.containsKey(post.offset),
            "%s: %s lacks post %d at %d, and has %s",
            id,
            reader,
            post.id,
            post.offset,
            shown.keySet());
      }
      for (int i = 0; i < before.size(); i++) {
        Post post = before.get(i);
        if (shown.get(post.offset) instanceof Text text) {
          check(
              text.post() == post.id && text.form() >= leastForms.get(i),
              "%s: %s shows %s, which had been edited or erased",
              id,
              reader,
              text);
        } else if (isOfAnErasure && post.leastForm != NO_FORM) {
          simulation.count("posts that an erasure has found gone");
          post.onErased();
        }
      }
    };
  }

  /** By their offsets. Each must follow the save of the one before. */
  private Map<Long, Text> textsIn(List<Event.Published<String>> events) {
    Map<Long, Text> shown = new HashMap<>();
    long lastOffset = 0;
    long lastCount = 0;
    for (Event.Published<String> event : events) {
      if (!event.isNotice()) {
        Text text = Text.of(event.message());
        long offset = event.position().offset();
        shown.put(offset, text);
        if (text.form() == 0) {
          long saves = text.count() - lastCount;
          check(
              lastCount == 0 || (saves > 0 && saves <= offset - lastOffset),
              "%s: %s follows the save of %d",
              id,
              text,
              lastCount);
          lastOffset = offset;
          lastCount = text.count();
        }
      }
    }
    return shown;
  }
}
